#include "routing/replica_balancer.h"

#include <cmath>
#include <map>

#include "base/hash.h"

namespace hulmesh {
namespace {

// A time per row includes the fixed cost of a call, so it rises when the load falls. Hosts within
// this ratio of the fastest therefore count as equal.
constexpr double kEqualRatio = 1.5;
// Beyond that ratio, a host must also compute for this much longer in a step than the fastest. A
// two-call rank's time includes its caller's other work, which is the same for few rows as for
// many.
constexpr double kLongerStepRatio = 1.2;
// A host beyond this ratio gets no share: a single call there can take longer than the whole step.
constexpr double kExcludedRatio = 4;
// A published time is replaced when it is off by this ratio, at most once in the interval.
constexpr double kUpdateRatio = 1.25;
constexpr Duration kUpdateInterval = std::chrono::seconds(1);
// Its multiples, modulo 1, cover [0, 1) evenly after any number of tokens.
constexpr double kGoldenRatio = 0.6180339887498949;

bool HasSlowerRows(const ComputeLoad& load, const ComputeLoad& other) {
  return other.row_nanoseconds != 0 && load.row_nanoseconds >= kEqualRatio * other.row_nanoseconds;
}

// The time of a host that limits nothing may be that of calls with few rows.
bool IsSlower(const ComputeLoad& load, const ComputeLoad& other) {
  return load.is_bound && HasSlowerRows(load, other) &&
         load.step_microseconds >= kLongerStepRatio * other.step_microseconds;
}

}  // namespace

void ReplicaBalancer::SetLoads(SharedVector<ComputeLoad> loads) {
  loads_ = std::move(loads);
  bound_hosts_.clear();
  for (std::size_t machine = 0; machine < loads_.size(); ++machine) {
    if (loads_[machine].is_bound) bound_hosts_.push_back(machine);
  }
}

void ReplicaBalancer::UpdatePeers(const std::shared_ptr<const Placement>& placement) {
  if (placement == peer_placement_) return;
  peer_placement_ = placement;
  peers_ = {};
  for (int layer = 0; layer < std::ssize(placement->GetRows()); ++layer) {
    for (int expert = 0; expert < placement->GetExpertCount(); ++expert) {
      const std::span<const MachineId> hosts = placement->GetHosts(layer, expert);
      if (std::ranges::binary_search(hosts, machine_)) peers_ = peers_ | MachineSet(hosts);
    }
  }
  peers_.Erase(machine_);
}

ComputeLoad ReplicaBalancer::SelectPublishedLoad(const ComputeLoad& measured,
                                                 const std::shared_ptr<const Placement>& placement,
                                                 Time now) {
  published_.is_bound = false;
  if (!measured.is_bound && bound_hosts_.empty()) return published_;
  UpdatePeers(placement);
  published_.is_bound = measured.is_bound && !peers_.IsEmpty();
  const auto is_peer = [&](MachineId host) { return peers_.Contains(host); };
  if (!published_.is_bound && std::ranges::none_of(bound_hosts_, is_peer)) return published_;
  const auto differs = [&](std::uint32_t left, std::uint32_t right) {
    return std::max(left, right) >
           (now < next_update_time_ ? kExcludedRatio : kUpdateRatio) * std::min(left, right);
  };
  // The time in a step matters only between hosts of unequal speed. A slower host keeps the one
  // that has cost it its load, or it would get that load back.
  bool has_unequal_peer = false;
  bool has_faster_peer = false;
  for (const MachineId peer : loads_.empty() ? std::vector<MachineId>() : peers_.ToVector()) {
    has_unequal_peer |=
        HasSlowerRows(published_, loads_[peer]) || HasSlowerRows(loads_[peer], published_);
    has_faster_peer |= IsSlower(published_, loads_[peer]);
  }
  const std::uint32_t step_time =
      std::max(measured.step_microseconds, has_faster_peer ? published_.step_microseconds : 0);
  if (differs(measured.row_nanoseconds, published_.row_nanoseconds) ||
      (has_unequal_peer && differs(step_time, published_.step_microseconds))) {
    published_.row_nanoseconds = measured.row_nanoseconds;
    published_.step_microseconds = step_time;
    next_update_time_ = now + kUpdateInterval;
  }
  return published_;
}

std::vector<ReplicaBalancer::Share> ReplicaBalancer::ComputeShares(
    std::span<const MachineId> hosts) const {
  if (hosts.size() < 2 ||
      std::ranges::none_of(hosts, [&](MachineId host) { return loads_[host].is_bound; })) {
    return {};
  }
  // A host without a measurement counts as the fastest, and so gets one.
  const ComputeLoad& fastest = loads_[std::ranges::min(hosts, {}, [&](MachineId host) {
    return std::pair(loads_[host].row_nanoseconds == 0, loads_[host].row_nanoseconds);
  })];
  std::vector<Share> shares;
  double total_weight = 0;
  for (const MachineId host : hosts) {
    const double ratio =
        loads_[host].row_nanoseconds / std::max<double>(1, fastest.row_nanoseconds);
    const bool is_slower = IsSlower(loads_[host], fastest);
    if (is_slower && ratio >= kExcludedRatio) continue;
    total_weight += shares.emplace_back(Share{host, is_slower ? 1 / ratio : 1}).weight;
  }
  for (Share& share : shares) share.weight /= total_weight;
  return shares;
}

std::vector<MachineId> ReplicaBalancer::PinSlots(const BatchRequest& request,
                                                 const MachineSet& members,
                                                 std::uint64_t call_index) const {
  if (bound_hosts_.empty()) return {};
  const std::uint64_t seed = MixBits(MixBits(call_index) + machine_);
  struct ExpertState {
    std::vector<Share> shares;
    double position = 0;  // In [0, 1).
  };
  std::map<ExpertId, ExpertState> experts;
  std::vector<MachineId> pinned_hosts;
  for (std::size_t slot = 0; slot < request.expert_ids.size(); ++slot) {
    const ExpertId expert = request.expert_ids[slot];
    if (expert == kNoExpert) continue;
    const auto [entry, is_new] = experts.try_emplace(expert);
    ExpertState& state = entry->second;
    if (is_new) {
      std::vector<MachineId> hosts;
      std::ranges::copy_if(request.placement->GetHosts(request.layer, expert),
                           std::back_inserter(hosts), [&](MachineId host) {
                             return members.Contains(host) && !request.avoided_hosts.Contains(host);
                           });
      state = {ComputeShares(hosts), std::ldexp(MixBits(seed + expert) >> 11U, -53)};
    }
    if (state.shares.empty()) continue;
    pinned_hosts.resize(request.expert_ids.size(), kNoMachine);
    state.position = std::fmod(state.position + kGoldenRatio, 1);
    double remainder = state.position;
    for (const Share& share : state.shares) {
      pinned_hosts[slot] = share.host;
      remainder -= share.weight;
      if (remainder < 0) break;
    }
  }
  return pinned_hosts;
}

}  // namespace hulmesh
