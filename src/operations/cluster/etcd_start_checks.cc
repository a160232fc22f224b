#include "operations/cluster/etcd_start_checks.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "base/backoff.h"
#include "io/retry.h"
#include "operations/etcd/etcd_connection.h"
#include "operations/etcd/etcd_integrity.h"
#include "operations/etcd/etcd_membership.h"

namespace hulmesh {
namespace {

// An alarm is stored, and refuses all writes also on members without a quota.
void ClearSpaceAlarms(const StateDirectory& state_directory, int member) {
  EtcdConnection connection(LoadDeployment(state_directory).GetEtcdClientAddress(member),
                            state_directory.GetCredentialsDirectory());
  const nlohmann::json response = connection.Post("/v3/maintenance/alarm", R"({"action": "GET"})");
  for (nlohmann::json alarm : response.value("alarms", nlohmann::json::array())) {
    if (alarm.at("alarm") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    connection.Post("/v3/maintenance/alarm", alarm.dump());
  }
}

void RunChecksUntilVerdict(const std::stop_token& stop_token, const StateDirectory& state_directory,
                           int member) {
  for (Duration interval = ComputeBackoff({}); !stop_token.stop_requested();) {
    std::this_thread::sleep_for(interval);
    try {
      ClearSpaceAlarms(state_directory, member);
      return VerifyEtcdDatabase(state_directory, member);
    } catch (const CorruptData& error) {
      spdlog::warn("{}", error.what());
      // The attempt has computed hashes, which delays the members' writes.
      interval = kEtcdQuarantineDuration;
    } catch (const std::exception&) {
      interval = ComputeBackoff(interval);  // `status` reports absent members.
    }
  }
}

// etcd renames a snapshot from the leader over its database. Returns 0 without one.
ino_t ReadDatabaseInode(const StateDirectory& state_directory, int member) {
  struct stat status {};
  stat((GetEtcdContentPath(state_directory, member) / "snap/db").c_str(), &status);
  return status.st_ino;
}

void RunChecks(const std::stop_token& stop_token, const StateDirectory& state_directory,
               int member) {
  while (!stop_token.stop_requested()) {
    const ino_t inode = ReadDatabaseInode(state_directory, member);
    RunChecksUntilVerdict(stop_token, state_directory, member);
    RetryUntil(kNever, [&] {
      return stop_token.stop_requested() || ReadDatabaseInode(state_directory, member) != inode;
    });
  }
}

}  // namespace

std::jthread StartEtcdMemberChecks(const StateDirectory& state_directory, int member) {
  return std::jthread(RunChecks, state_directory, member);
}

}  // namespace hulmesh
