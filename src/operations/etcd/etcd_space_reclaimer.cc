#include "operations/etcd/etcd_space_reclaimer.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "operations/etcd/etcd_connection.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr std::string_view kAlarmMessage = "database space exceeded";
// Compacting a full database can take minutes.
constexpr std::chrono::seconds kMaintenanceTimeout = 10min;
// Limits the rate of recoveries, and of their log lines, if the live keys exceed the quota.
constexpr Duration kRecoveryInterval = 2s;

// Discards the old revisions on the member, and returns their space to the file system.
void ShrinkDatabase(EtcdConnection& connection) {
  const json revision = connection.Post("/v3/maintenance/status", "{}").at("header").at("revision");
  try {
    connection.Post("/v3/kv/compaction", json{{"revision", revision}, {"physical", true}}.dump());
  } catch (const IoError& error) {
    // A compaction is replicated, so the request to an earlier member has covered this one.
    if (std::string_view(error.what()).find("has been compacted") == std::string_view::npos) throw;
  }
  connection.Post("/v3/maintenance/defragment", "{}");
}

void ClearSpaceAlarms(EtcdConnection& connection) {
  const json response = connection.Post("/v3/maintenance/alarm", R"({"action": "GET"})");
  for (json alarm : response.value("alarms", json::array())) {
    if (alarm.at("alarm") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    connection.Post("/v3/maintenance/alarm", alarm.dump());
  }
}

}  // namespace

void EtcdSpaceReclaimer::HandleEtcdError(std::string_view message, const Deployment& deployment) {
  if (message.find(kAlarmMessage) == std::string_view::npos) return;
  if (recovery_.valid() && recovery_.wait_for(0s) != std::future_status::ready) return;
  recovery_ = std::async(std::launch::async, [this, deployment] {
    ReclaimSpace(deployment);
    std::this_thread::sleep_for(kRecoveryInterval);
  });
}

// A member that is down or still too large raises the alarm again, which starts another recovery.
void EtcdSpaceReclaimer::ReclaimSpace(const Deployment& deployment) const {
  spdlog::warn("etcd has exceeded its space quota; compacting and defragmenting its members");
  std::unique_ptr<EtcdConnection> last_connection;
  for (int member = 0; member < kEtcdMemberCount; ++member) {
    try {
      const TcpAddress address = deployment.GetEtcdClientAddress(member);
      // A paused member must fail within the default timeout.
      EtcdConnection(address, credentials_directory_).Post("/v3/maintenance/status", "{}");
      auto connection =
          std::make_unique<EtcdConnection>(address, credentials_directory_, kMaintenanceTimeout);
      ShrinkDatabase(*connection);
      last_connection = std::move(connection);
    } catch (const std::exception& error) {
      spdlog::warn("cannot shrink the database of etcd member {}: {}", member, error.what());
    }
  }
  if (!last_connection) return;
  try {
    ClearSpaceAlarms(*last_connection);
    spdlog::info("the space alarm of etcd is cleared");
  } catch (const std::exception& error) {
    spdlog::warn("cannot clear the space alarm of etcd: {}", error.what());
  }
}

}  // namespace hulmesh
