#include "operations/etcd/host_fence.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "operations/etcd/host_records.h"

namespace hulmesh {
namespace {

constexpr std::int64_t kImpossibleVersion = -1;

std::vector<HostAddress> ParseHostRecords(const std::vector<KeyValue>& records, int host_count) {
  std::map<std::string, std::string> values;
  for (const auto& [key, value] : records) values[key].assign(value.begin(), value.end());
  std::vector<HostAddress> hosts;
  try {
    const auto first_addresses = ParseRecord<FirstAddressesRecord>(values[kFirstAddressesKey]);
    for (int host = 0; host < host_count; ++host) {
      const HostRecord record = first_addresses.ResolveRecord(
          host, ParseRecord<HostRecord>(values[MakeHostRecordKey(host)]));
      hosts.push_back({static_cast<std::uint32_t>(host), record.ip, record.generation});
    }
  } catch (const nlohmann::json::exception& error) {
    throw CorruptData(fmt::format("its record of a host is corrupt: {}", error.what()));
  }
  return hosts;
}

}  // namespace

void HostFence::SetMemberHosts(const std::vector<HostAddress>& hosts) {
  member_hosts_ = hosts;
  UpdateReplacedHosts();
}

void HostFence::SetDeployment(const Deployment& deployment) {
  if (deployment.host_ips.size() == 1) return;
  local_host_ = deployment.GetHostAddress(deployment.local_host_index);
  host_names_ = deployment.host_names.empty() ? deployment.host_ips : deployment.host_names;
  UpdateReplacedHosts();
}

std::optional<RecordCheck> HostFence::GetRecordCheck() const {
  if (!local_host_) return std::nullopt;
  return RecordCheck{
      .version = replaced_hosts_.empty() ? record_version_.value_or(0) : kImpossibleVersion,
      .always_reads_records = !record_version_};
}

void HostFence::HandleResult(const RecordCheck& check, EtcdTransactionResult& result) {
  EtcdResponse& response = result.response;
  const bool has_failed = response.status == EtcdStatus::kConditionFailed;
  if (!has_failed && !check.always_reads_records) return;
  recorded_hosts_ = ParseHostRecords(result.records, static_cast<int>(host_names_.size()));
  record_version_ = result.record_version;
  UpdateReplacedHosts();
  if (!has_failed) return;
  response.replaced_hosts = replaced_hosts_;
  if (replaced_hosts_.empty() && check.version != record_version_)
    response.status = EtcdStatus::kUnknown;
}

void HostFence::UpdateReplacedHosts() {
  if (!local_host_ || !record_version_) return;
  const std::vector<HostAddress> previous_hosts = std::exchange(replaced_hosts_, {});
  const auto check_host = [&](const HostAddress& host) {
    if (host.host_index >= recorded_hosts_.size()) return;
    const HostAddress& record = recorded_hosts_[host.host_index];
    if (!host.IsReplacedBy(record) || std::ranges::count(replaced_hosts_, host) != 0) return;
    replaced_hosts_.push_back(host);
    if (std::ranges::count(previous_hosts, host) != 0) return;
    spdlog::warn(
        "host {} at {} cannot be a member while etcd records {} for it; see that host's log",
        host_names_[host.host_index], host.ip, record.ip);
  };
  check_host(*local_host_);
  std::ranges::for_each(member_hosts_, check_host);
}

}  // namespace hulmesh
