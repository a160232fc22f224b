#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

// The records in etcd that give each host's current address. deployment_records.h writes them.
namespace hulmesh {

inline constexpr const char* kFirstAddressesKey = "deployment/first_addresses";

[[nodiscard]] inline std::string MakeHostRecordKey(int host_index) {
  return "deployment/host/" + std::to_string(host_index);
}

struct HostRecord {
  std::uint64_t generation = 0;  // 0 if the record is absent.
  std::string ip;
  std::string dns_name;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostRecord, generation, ip, dns_name)

// The addresses of all hosts, as the first one to reach etcd knew them. They stand for the hosts
// without a record. If each host wrote one, each would also read all the others many times, which
// overloads etcd at 1,000 hosts; see journal/many-hosts.md.
struct FirstAddressesRecord {
  std::vector<std::string> ips;  // Empty if the record is absent.
  std::vector<std::string> dns_names;

  // Returns `record`, or if that is absent, the host's first address with generation 1.
  [[nodiscard]] HostRecord ResolveRecord(int host_index, HostRecord record) const {
    if (record.generation != 0 || host_index >= std::ssize(ips)) return record;
    return {1, ips[host_index], dns_names.at(host_index)};
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FirstAddressesRecord, ips, dns_names)

template <typename Record>
[[nodiscard]] Record ParseRecord(const std::string& value) {
  return value.empty() ? Record{} : nlohmann::json::parse(value).get<Record>();
}

}  // namespace hulmesh
