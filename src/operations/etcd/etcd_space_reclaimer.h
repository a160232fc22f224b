#pragma once

#include <filesystem>
#include <future>
#include <string_view>

#include "operations/deployment/deployment.h"

namespace hulmesh {

// Recovers etcd from its space quota. Once a member's database exceeds the quota, etcd raises the
// alarm NOSPACE and refuses all writes until a client compacts the revisions, defragments the
// members and clears the alarm.
class EtcdSpaceReclaimer {
 public:
  explicit EtcdSpaceReclaimer(std::filesystem::path credentials_directory)
      : credentials_directory_(std::move(credentials_directory)) {}

  // If `message` is etcd's error for the alarm, starts a recovery on a background thread, unless
  // one is running. A recovery that fails is logged; the next error starts another.
  void HandleEtcdError(std::string_view message, const Deployment& deployment);

 private:
  void ReclaimSpace(const Deployment& deployment) const;

  const std::filesystem::path credentials_directory_;
  std::future<void> recovery_;  // Last, because its destructor waits for the thread.
};

}  // namespace hulmesh
