#include "topology/fault.h"

#include "base/check.h"
#include "topology/text_parsing.h"

namespace hulmesh {
namespace {

constexpr std::array<std::string_view, 7> kKindNames = {
    "kill", "pause", "resume", "restart", "slow_link", "cut_link", "restore_link"};
constexpr std::array<std::string_view, 2> kBooleanNames = {"false", "true"};
constexpr double kMinFraction = 1e-4;

template <typename Number>
Number ParseField(std::string_view key, std::string_view text) {
  const std::optional<Number> value = ParseNumber<Number>(text);
  Require(value.has_value(), "fault field {}='{}' is not a valid number", key, text);
  return *value;
}

void ApplyField(std::string_view key, std::string_view value, Fault& fault) {
  if (key == "machine") {
    fault.machine = ParseField<MachineId>(key, value);
  } else if (key == "etcd_member" && !fault.IsLinkFault()) {
    fault.etcd_member = ParseField<int>(key, value);
  } else if (key == "direction" && fault.IsLinkFault()) {
    fault.port = ParseDirection(value);
  } else if (key == "fraction" && fault.kind == FaultKind::kSlowLink) {
    fault.fraction = ParseField<double>(key, value);
  } else if (key == "one_way" && fault.IsLinkFault()) {
    fault.is_one_way = ParseChoice<bool>(key, value, kBooleanNames);
  } else if (key == "wipe" && fault.kind == FaultKind::kRestart) {
    fault.wipes_disk = ParseChoice<bool>(key, value, kBooleanNames);
  } else {
    Require(key == "kind", "fault {} does not take '{}'", FormatFaultKind(fault.kind), key);
  }
}

}  // namespace

double Fault::GetLinkFraction() const {
  if (kind == FaultKind::kSlowLink) return fraction;
  return kind == FaultKind::kCutLink ? 0 : 1;
}

std::vector<LinkId> Fault::ListLinks(const Topology& topology) const {
  const LinkId link = MakeLinkId(machine, port);
  if (is_one_way) return {link};
  return {link, topology.GetReverseLink(link)};
}

FaultKind ParseFaultKind(std::string_view text) {
  return ParseChoice<FaultKind>("kind", text, kKindNames);
}

std::string_view FormatFaultKind(FaultKind kind) {
  return kKindNames.at(static_cast<std::size_t>(kind));
}

FaultFields SplitFaultFields(std::string_view text) {
  FaultFields fields;
  for (std::size_t start = 0; start <= text.size();) {
    const std::string_view field = text.substr(start, text.find(',', start) - start);
    start += field.size() + 1;
    const std::size_t separator = field.find('=');
    std::string key(field.substr(0, separator));
    std::erase(key, ' ');
    std::ranges::replace(key, '-', '_');
    const std::string_view value = separator == field.npos ? "true" : field.substr(separator + 1);
    Require(!key.empty() && fields.emplace(key, value).second,
            "fault '{}' has an empty or repeated field '{}'", text, key);
  }
  return fields;
}

Fault ParseFault(const FaultFields& fields) {
  Require(fields.contains("kind"), "a fault needs a kind: {}", fmt::join(kKindNames, ", "));
  Fault fault{.kind = ParseFaultKind(fields.at("kind"))};
  for (const auto& [key, value] : fields) ApplyField(key, value, fault);
  Require(fields.contains("machine") != fields.contains("etcd_member"), "fault {} needs {}",
          fields.at("kind"),
          fault.IsLinkFault() ? "a machine" : "either a machine or an etcd member");
  Require(!fault.IsLinkFault() || fields.contains("direction"), "fault {} needs a direction",
          fields.at("kind"));
  return fault;
}

std::string FormatFault(const Fault& fault) {
  std::string text = fmt::format("kind={}", FormatFaultKind(fault.kind));
  text += fault.etcd_member ? fmt::format(",etcd_member={}", *fault.etcd_member)
                            : fmt::format(",machine={}", fault.machine);
  if (fault.IsLinkFault()) text += fmt::format(",direction={}", FormatDirection(fault.port));
  if (fault.kind == FaultKind::kSlowLink) text += fmt::format(",fraction={}", fault.fraction);
  if (fault.is_one_way) text += ",one_way=true";
  if (fault.wipes_disk) text += ",wipe=true";
  return text;
}

void ValidateFault(const Fault& fault, const ClusterConfig& config) {
  if (fault.etcd_member) {
    Require(*fault.etcd_member >= 0 && *fault.etcd_member < kEtcdMemberCount,
            "etcd_member={} is outside [0, {})", *fault.etcd_member, kEtcdMemberCount);
    return;
  }
  Require(fault.machine < config.GetMachineCount(), "machine={} is outside [0, machine_count={})",
          fault.machine, config.GetMachineCount());
  if (!fault.IsLinkFault()) return;
  Require(config.topology.HasLink(MakeLinkId(fault.machine, fault.port)),
          "machine {} of {} has no link in direction {}", fault.machine, config.topology.GetName(),
          FormatDirection(fault.port));
  if (fault.kind != FaultKind::kSlowLink) return;
  Require(fault.fraction >= kMinFraction && fault.fraction <= 1, "fraction={} is outside [{}, 1]",
          fault.fraction, kMinFraction);
  Require(config.link_bytes_per_second > 0,
          "slow_link needs a finite --link-rate, and the links are unlimited");
}

}  // namespace hulmesh
