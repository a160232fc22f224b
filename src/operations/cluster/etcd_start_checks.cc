#include "operations/cluster/etcd_start_checks.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/backoff.h"
#include "operations/etcd/etcd_connection.h"
#include "operations/etcd/etcd_integrity.h"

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

void RunChecks(const std::stop_token& stop_token, const StateDirectory& state_directory,
               int member) {
  for (Duration interval = ComputeBackoff({}); !stop_token.stop_requested();) {
    std::this_thread::sleep_for(interval);
    try {
      ClearSpaceAlarms(state_directory, member);
      return CompareEtcdHashes(state_directory, member);
    } catch (const CorruptData& error) {
      spdlog::warn("{}", error.what());
      // The attempt has computed hashes, which delays the members' writes.
      interval = kEtcdQuarantineDuration;
    } catch (const std::exception&) {
      interval = ComputeBackoff(interval);  // `status` reports absent members.
    }
  }
}

}  // namespace

std::jthread StartEtcdMemberChecks(const StateDirectory& state_directory, int member) {
  return std::jthread(RunChecks, state_directory, member);
}

}  // namespace hulmesh
