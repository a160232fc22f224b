#include "operations/cluster/identity_renewal.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "operations/etcd/deployment_watcher.h"
#include "operations/etcd/etcd_membership.h"

namespace hulmesh {
namespace {

void RenewIdentity(const StateDirectory& state_directory, int member,
                   std::vector<std::string>& certified_ips) {
  const auto is_certified = [&](const std::string& ip) {
    return std::ranges::count(certified_ips, ip) != 0;
  };
  if (std::ranges::all_of(ListMemberIps(LoadDeployment(state_directory)), is_certified)) return;
  UpdateDeployment(state_directory, [&](const Deployment& deployment) {
    certified_ips = WriteMemberIdentity(state_directory, deployment, member);
  });
}

void WatchRoutes(const std::stop_token& stop_token, const StateDirectory& state_directory,
                 int member, std::vector<std::string> certified_ips) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any sleeper;
  std::string latest_error;
  while (!sleeper.wait_for(lock, stop_token, DeploymentWatcher::kFileInterval,
                           [&] { return stop_token.stop_requested(); })) {
    try {
      RenewIdentity(state_directory, member, certified_ips);
    } catch (const std::exception& error) {
      if (std::exchange(latest_error, error.what()) != error.what())
        spdlog::warn("cannot renew the certificate of etcd member {}: {}", member, latest_error);
    }
  }
}

}  // namespace

std::jthread StartIdentityRenewal(const StateDirectory& state_directory, int member,
                                  std::vector<std::string> certified_ips) {
  return std::jthread(WatchRoutes, state_directory, member, std::move(certified_ips));
}

}  // namespace hulmesh
