#pragma once

#include <map>

#include "control/plane/control_channel.h"
#include "control/plane/control_environment.h"

namespace hulmesh {

// Sends its clients' requests to the root, in each epoch until they are answered.
class RequestForwarder {
 public:
  // The references must outlive the forwarder.
  RequestForwarder(const ClusterState& state, ControlChannel& channel,
                   ControlEnvironment& environment)
      : state_(state), channel_(channel), environment_(environment) {}

  void AddRequest(ConnectionId connection, Bytes client_message);
  void HandleReply(const RootReply& reply);
  void HandleConnectionClosed(ConnectionId connection);
  void HandleEpochBegin();

 private:
  struct Request {
    ConnectionId connection = 0;
    Bytes client_message;
  };

  void SendRequest(std::uint64_t request_id, const Request& request);

  const ClusterState& state_;
  ControlChannel& channel_;
  ControlEnvironment& environment_;
  std::map<std::uint64_t, Request> requests_;
  std::uint64_t next_request_id_ = 0;
};

}  // namespace hulmesh
