#include "routing/batch_planner_base.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "routing/load_model.h"

namespace hulmesh {
namespace {

bool HasLostCapacity(const LinkGraph& before, const LinkGraph& after) {
  for (int link = 0; link < before.GetLinkIdCount(); ++link) {
    if (after.GetCapacity(link) < before.GetCapacity(link)) return true;
  }
  return false;
}

}  // namespace

BatchPlannerBase::BatchPlannerBase(SourceState& state, const BatchRequest& request)
    : state_(state),
      batch_{request, state.source, state.config.top_k},
      latest_graph_(state.graph),
      end_token_(batch_.GetTokenCount()) {
  if (!batch_.request.placement) batch_.request.placement = state.placement;
  HULMESH_CHECK(state.graph && batch_.request.placement, "source={} has no view or no placement",
                state.source);
  HULMESH_CHECK(request.expert_ids.size() % batch_.top_k == 0 &&
                    (request.pinned_hosts.empty() ||
                     request.pinned_hosts.size() == request.expert_ids.size()),
                "batch has {} expert ids and {} pinned hosts for top_k={}",
                request.expert_ids.size(), request.pinned_hosts.size(), batch_.top_k);
  HULMESH_CHECK(
      request.excluded_hosts.empty() || request.excluded_hosts.size() == request.expert_ids.size(),
      "batch has {} expert ids and {} sets of excluded hosts", request.expert_ids.size(),
      request.excluded_hosts.size());
  HULMESH_CHECK(request.backup_holders.size() < kMaxCopyCount, "batch has {} backup holders",
                request.backup_holders.size());
  unpriced_costs_ = state.GetUnpricedCosts(batch_.request);
}

void BatchPlannerBase::ApplyGuidance(ByteView guidance) { AcceptGuidance(guidance); }

void BatchPlannerBase::PlanNextToken(TokenRoute& route) {
  HULMESH_CHECK(CanPlanToken(), "token {} is beyond the round's limit", next_token_);
  if (latest_graph_ != state_.graph) {
    latest_graph_ = state_.graph;
    // A recovered link waits for the next batch. Within this one, the port balance would send it
    // a whole step's share in the time that remains.
    if (HasLostCapacity(GetGraph(), *latest_graph_)) {
      table_.reset();
      unpriced_costs_ = state_.GetUnpricedCosts(batch_.request);
    }
  }
  if (!table_) BuildTable();
  route.token_index = next_token_;
  route.nodes.clear();
  route.refused_slots = table_->GetTerminals(next_token_, terminals_);
  if (route.refused_slots == 0 && !terminals_.empty()) PlanRoutes(terminals_, route);

  const bool is_padding = route.refused_slots == 0 && route.nodes.empty();
  const std::span<const MachineId> holders = batch_.request.backup_holders;
  for (std::size_t index = 0; index < route.backup_paths.size(); ++index) {
    route.backup_paths[index].clear();
    if (!is_padding && index < holders.size() && GetGraph().IsMember(holders[index])) {
      PlanBackupPath(table_->GetBackupDistances(static_cast<int>(index)),
                     route.backup_paths[index]);
    }
  }
  if (++next_token_ == end_token_) table_.reset();
}

void BatchPlannerBase::BuildTable() {
  const HostDistances* known = nullptr;
  if (!guidance_.link_prices.empty()) {
    priced_costs_ =
        AddPrices(GetGraph(), unpriced_costs_->GetCosts().edge_costs, guidance_.link_prices,
                  std::uint64_t{next_token_} * kMaxMachineCount + batch_.source);
  } else if (guidance_.hot_machines.IsEmpty() &&
             std::ranges::all_of(batch_.request.pinned_hosts,
                                 [](MachineId host) { return host == kNoMachine; })) {
    known = unpriced_costs_->GetHostDistances();
  }
  table_ = std::make_unique<RouteTable>(batch_, GetGraph(), GetLinkCosts(), known,
                                        guidance_.hot_machines, next_token_, end_token_);
}

std::vector<std::uint32_t> BatchPlannerBase::CountExperts() const {
  if (batch_.GetTokenCount() == 0) return {};
  std::vector<std::uint32_t> report(kReportHeaderSize + state_.config.expert_count);
  report[0] = batch_.GetTokenCount();
  for (const ExpertId expert : batch_.request.expert_ids) {
    if (expert != kNoExpert) ++report[kReportHeaderSize + expert];
  }
  if (batch_.GetTokenCount() > kSmallBatchTokenCount) AppendSharedCounts(report);
  return report;
}

void BatchPlannerBase::AppendSharedCounts(std::vector<std::uint32_t>& report) const {
  const std::size_t offset = report.size();
  const std::span<const ExpertId> expert_ids = batch_.request.expert_ids;
  // Per machine, the end of the slots of the last token that it serves.
  std::vector<std::size_t> slot_ends(GetGraph().GetMachineCount());
  for (std::size_t end = batch_.top_k; end <= expert_ids.size(); end += batch_.top_k) {
    for (const ExpertId expert : expert_ids.subspan(end - batch_.top_k, batch_.top_k)) {
      if (expert == kNoExpert) continue;
      const auto hosts = batch_.request.placement->GetHosts(batch_.request.layer, expert);
      if (hosts.size() != 1 || std::exchange(slot_ends[hosts[0]], end) != end) continue;
      report.resize(offset + state_.config.expert_count);
      ++report[offset + expert];
    }
  }
}

Guidance BatchPlannerBase::AcceptGuidance(ByteView bytes) {
  auto guidance = Decode<Guidance>(bytes);
  Require<CorruptData>(guidance.link_prices.empty() ||
                           std::ssize(guidance.link_prices) == GetGraph().GetLinkIdCount(),
                       "guidance has {} link prices for {} links", guidance.link_prices.size(),
                       GetGraph().GetLinkIdCount());
  Require<CorruptData>(guidance.reference_load == 0 || guidance.reference_load >= 1,
                       "guidance has reference_load={}", guidance.reference_load);
  needs_guidance_ = guidance.progress != Guidance::kFullProgress;
  return guidance;
}

void BatchPlannerBase::BeginRound(std::uint32_t end_token, Guidance guidance) {
  table_.reset();
  end_token_ = std::clamp(end_token, next_token_, batch_.GetTokenCount());
  guidance_ = std::move(guidance);
}

std::uint64_t BatchPlannerBase::ComputeSeed() const {
  const std::span<const ExpertId> expert_ids = batch_.request.expert_ids;
  return MixBits(batch_.source) ^
         HashBytes(
             {reinterpret_cast<const std::uint8_t*>(expert_ids.data()), expert_ids.size_bytes()});
}

}  // namespace hulmesh
