#pragma once

#include "control/commit/etcd_call.h"
#include "operations/etcd/etcd_client.h"

namespace hulmesh {

// Runs etcd transactions one at a time, and waits for each. The process must ignore SIGPIPE.
class BlockingEtcdClient {
 public:
  BlockingEtcdClient(const Deployment& deployment, const StateDirectory& state_directory,
                     Duration timeout);

  // Throws Unavailable after `timeout`.
  EtcdResponse RunRequest(const EtcdRequest& request);
  void DisableFence() { client_.DisableFence(); }

 private:
  EtcdClient client_;
  EtcdCall call_;
  Duration timeout_;
};

}  // namespace hulmesh
