#pragma once

#include "dataplane/transport/frame.h"
#include "io/buffered_socket.h"

namespace hulmesh {

// The present connection of a port, which its Link and its channels share.
struct LinkConnection {
  BufferedSocket socket;
  bool has_sent_control_message = false;  // Since the Link last cleared it.
};

// The sending side of one port: what may be written to its connection, how, and how fast it leaves.
// A channel outlasts the connections of its port.
class LinkChannel {
 public:
  // Larger writes are no faster and no longer fit the L2 cache.
  static constexpr std::size_t kMaxFrameBudget = 256 << 10;

  virtual ~LinkChannel() = default;

  // Takes bytes per second, or 0 for unlimited. The connection stays.
  virtual void SetNominalRate(double nominal_rate, Time now) = 0;
  // Called before the connection is closed.
  virtual void HandleDisconnection() = 0;
  // Called in each round of the event loop, before anything is written.
  virtual void Update(Time now) = 0;

  // Returns the budget of the next frame, or 0 if the link should wait. Called whenever
  // `queued_bytes` may have changed, also to 0.
  [[nodiscard]] virtual std::size_t GetBudget(std::size_t queued_bytes, Time now) = 0;
  // Returns whether the frame was sent without a copy.
  virtual bool Send(const Frame& frame, Time now) = 0;
  // Returns the time of the next round that the channel needs, apart from its socket's events.
  [[nodiscard]] virtual Time GetNextDeadline(std::size_t queued_bytes) const = 0;

  // Returns how long `byte_count` bytes keep the interface busy; zero without a nominal rate.
  [[nodiscard]] virtual Duration GetBusyTime(std::size_t byte_count) const = 0;
  // Returns how long the network has held back an unlimited link's bytes since the previous call.
  [[nodiscard]] virtual Duration TakeBacklogTime() { return {}; }
  // Returns the bytes of padding that the channel needs now to measure its rate.
  [[nodiscard]] virtual std::size_t TakeProbeBytes(Time /*now*/) { return 0; }
  // False once the channel no longer needs the padding that has not been sent.
  [[nodiscard]] virtual bool IsProbing(Time /*now*/) const { return false; }
  // Returns the bytes of the present connection that have left this host's kernel.
  [[nodiscard]] virtual std::uint64_t ReadSentBytes() const = 0;
};

// Returns the time of `byte_count` bytes at `bytes_per_second`, or zero if that is 0 (unlimited).
[[nodiscard]] inline Duration ComputeTransmitTime(std::size_t byte_count, double bytes_per_second) {
  if (bytes_per_second == 0) return {};
  return std::chrono::round<Duration>(
      std::chrono::duration<double>(static_cast<double>(byte_count) / bytes_per_second));
}

}  // namespace hulmesh
