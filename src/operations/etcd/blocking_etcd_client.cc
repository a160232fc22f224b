#include "operations/etcd/blocking_etcd_client.h"

#include "hulmesh/types.h"
#include "io/clock.h"
#include "io/poll_set.h"

namespace hulmesh {

BlockingEtcdClient::BlockingEtcdClient(const Deployment& deployment,
                                       const StateDirectory& state_directory, Duration timeout)
    : client_(deployment, state_directory),
      call_([this](const EtcdRequest& request) { client_.SendRequest(request); }, 1),
      timeout_(timeout) {}

EtcdResponse BlockingEtcdClient::RunRequest(const EtcdRequest& request) {
  call_.Start(request, ReadClock());
  const Time deadline = ReadClock() + timeout_;
  PollSet poll_set;
  poll_set.Add(client_.GetEventDescriptor());
  while (ReadClock() < deadline) {
    poll_set.WaitUntil(std::min(deadline, call_.GetNextDeadline()));
    for (EtcdResponse& response : client_.TakeResponses()) {
      if (call_.AcceptResponse(response)) return std::move(response);
    }
    call_.Poll(ReadClock());
  }
  throw Unavailable(
      fmt::format("etcd, which holds the history, has not answered within {} s; it runs while "
                  "the cluster is up",
                  ConvertToSeconds(timeout_)));
}

}  // namespace hulmesh
