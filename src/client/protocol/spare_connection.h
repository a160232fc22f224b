#pragma once

#include "client/protocol/session_host.h"

namespace hulmesh {

// A connection to any serving node of the host, which is open only while it is needed. It moves on
// regularly, since a paused node looks like one that waits for an outcome.
class SpareConnection {
 public:
  // The references must outlive the object.
  SpareConnection(const SessionOptions& options, SessionHost& host);

  // Returns the time of the next call.
  [[nodiscard]] Time Poll(bool is_needed, ClusterId cluster, Time now);
  void HandleWelcome(Time now);
  void HandleConnectionClosed(Time now);

  [[nodiscard]] std::size_t GetIndex() const { return options_.ranks.size(); }
  [[nodiscard]] bool IsWelcomed() const { return is_welcomed_; }
  // Odd, and different for each connection.
  [[nodiscard]] std::uint64_t GetGeneration() const { return generation_; }
  // Returns when a node first answered since the connection is needed, or kNever.
  [[nodiscard]] Time GetServingTime() const { return serving_time_; }

 private:
  const SessionOptions& options_;
  SessionHost& host_;
  std::size_t machine_index_;  // In `local_machines`.
  bool is_open_ = false;
  bool is_welcomed_ = false;
  std::uint64_t generation_ = 1;
  Time change_time_{};  // At which the next machine is tried.
  Time serving_time_ = kNever;
};

}  // namespace hulmesh
