#pragma once

#include "control/commit/store_call.h"
#include "operations/etcd/etcd_client.h"

namespace hulmesh {

// Runs etcd transactions one at a time, and waits for each. The process must ignore SIGPIPE.
class BlockingStore {
 public:
  BlockingStore(const Deployment& deployment, const StateDirectory& state_directory,
                Duration timeout);

  // Throws Unavailable after `timeout`.
  StoreResponse RunRequest(const StoreRequest& request);

 private:
  EtcdClient client_;
  StoreCall call_;
  Duration timeout_;
};

}  // namespace hulmesh
