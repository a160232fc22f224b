#pragma once

#include <functional>
#include <list>

#include "net/link/direct_stream.h"
#include "net/link/link_connector.h"

namespace hulmesh {

// Sends requests to the DirectServer of any machine, at its host's address. Each request has its
// own connection.
class DirectClient {
 public:
  // `message` is empty if the request has failed. The handler may call SendRequest.
  using ResponseHandler = std::function<void(std::uint64_t request_id, ByteView message)>;

  // `config` must outlive the object.
  DirectClient(const ClusterConfig& config, Deployment deployment,
               LinkConnector::KeyLoader load_keys)
      : config_(config), deployment_(std::move(deployment)), load_keys_(std::move(load_keys)) {}

  void SetDeployment(const Deployment& deployment) { deployment_ = deployment; }
  // Leads to one call of the handler of a later HandleEvents. The request fails if the connection
  // is refused, after kHandshakeTimeout without a handshake, or after DirectStream::kIdleTimeout.
  void SendRequest(std::uint64_t request_id, MachineId destination, ByteView message, Time now);

  void AddTo(PollSet& poll_set) const;
  [[nodiscard]] Time GetNextDeadline() const;
  void HandleEvents(const PollSet& poll_set, Time now, const ResponseHandler& handle_response);

 private:
  // The state of a connection until it is authenticated.
  struct Attempt {
    BufferedSocket socket;
    std::unique_ptr<const ClusterIdentity> identity;
    LinkHandshake handshake;
  };
  struct Request {
    std::uint64_t id = 0;
    MachineId destination = 0;
    Bytes message;
    Time last_dial_time{};  // No connection is opened after it.
    Time wake_time{};       // Without `stream`: the timeout of `attempt`, or else the next dial.
    std::optional<Attempt> attempt;
    std::optional<DirectStream> stream;
  };

  // Returns the response once the request has ended. Throws Error if it has failed.
  [[nodiscard]] std::optional<Bytes> AdvanceRequest(Request& request, const PollSet& poll_set,
                                                    Time now) const;
  void Dial(Request& request, Time now) const;
  static void AdvanceHandshake(Request& request, const PollSet& poll_set, Time now);
  static void ScheduleRedial(Request& request, Time now);

  const ClusterConfig& config_;
  Deployment deployment_;
  const LinkConnector::KeyLoader load_keys_;
  std::list<Request> requests_;
};

}  // namespace hulmesh
