#include "exchange/replica_balancer.h"

#include <cmath>
#include <map>

#include "base/hash.h"

namespace hulmesh {
namespace {

// A time per row includes the fixed cost of a call, so it rises when the load falls. Hosts within
// this ratio of the fastest therefore count as equal.
constexpr double kEqualRatio = 1.5;
// A host beyond this ratio gets no share: a single call there can take longer than the whole step.
constexpr double kExcludedRatio = 4;
// A published time is replaced when it is off by this ratio, at most once in the interval.
constexpr double kUpdateRatio = 1.25;
constexpr Duration kUpdateInterval = std::chrono::seconds(1);
// Its multiples, modulo 1, cover [0, 1) evenly after any number of tokens.
constexpr double kGoldenRatio = 0.6180339887498949;

}  // namespace

void ReplicaBalancer::SetLoads(std::vector<ComputeLoad> loads) {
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
  const auto [shorter, longer] = std::minmax(measured.row_nanoseconds, published_.row_nanoseconds);
  if (longer > (now < next_update_time_ ? kExcludedRatio : kUpdateRatio) * shorter) {
    published_.row_nanoseconds = measured.row_nanoseconds;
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
  std::uint32_t shortest_time = UINT32_MAX;
  for (const MachineId host : hosts) {
    const std::uint32_t time = loads_[host].row_nanoseconds;
    if (time != 0) shortest_time = std::min(shortest_time, time);
  }
  std::vector<Share> shares;
  double total_weight = 0;
  for (const MachineId host : hosts) {
    const double ratio = static_cast<double>(loads_[host].row_nanoseconds) / shortest_time;
    // The time of a host that limits nothing may be that of calls with few rows.
    const bool is_slower = loads_[host].is_bound && ratio >= kEqualRatio;
    if (is_slower && ratio >= kExcludedRatio) continue;
    total_weight += shares.emplace_back(Share{host, is_slower ? 1 / ratio : 1}).weight;
  }
  for (Share& share : shares) share.weight /= total_weight;
  return shares;
}

std::vector<MachineId> ReplicaBalancer::PinSlots(const BatchRequest& request,
                                                 const MachineSet& members,
                                                 std::uint64_t seed) const {
  if (bound_hosts_.empty()) return {};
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
