#include "control/commit/placement_coordinator.h"

#include <utility>

#include "control/commit/placement_staging.h"
#include "control/registry/attached_hosts.h"
#include "protocol/limits.h"
#include "topology/expert_sets.h"

namespace hulmesh {
namespace {

// How long a Switch waits for the worker of a new host to attach again. A computed placement gets
// only kReconnectTimeout, since it is better computed anew. An explicit one waits until its
// deadline, if its requester has repeated it to this root.
constexpr Duration kUnknownRequestTimeout = std::chrono::seconds(15);

bool AttachesWorkerWithoutCallback(const LogEntry& entry) {
  const auto* attachment = std::get_if<ClientAttached>(&entry);
  return attachment != nullptr && attachment->client.IsWorkerWithoutCallback();
}

std::string DescribeFixedPlacement(const ClientDescription& client) {
  return fmt::format("the placement cannot change while {} is connected: it assumes a fixed one",
                     client.process);
}

}  // namespace

const ClientDescription* FindFixedPlacementClient(const Registry& registry,
                                                  const std::vector<LogEntry>& entries) {
  for (const LogEntry& entry : entries) {
    const auto* attachment = std::get_if<ClientAttached>(&entry);
    if (attachment != nullptr && attachment->client.has_fixed_placement) return &attachment->client;
  }
  return registry.jobs.FindFixedPlacementClient();
}

void PlacementCoordinator::AddRequest(const Requester& requester, ApplyPlacementRequest request,
                                      Time now) {
  deadlines_.try_emplace(request.request_id,
                         now + std::chrono::milliseconds(request.timeout_milliseconds));
  requests_.push_back({requester, std::move(request)});
}

void PlacementCoordinator::AddConfirmation(const Requester& requester, std::uint64_t request_id,
                                           EntryProposer propose_entries) {
  requests_.push_back({requester, {.request_id = request_id}});
  const auto has_id = [&](const auto& entry) { return entry.first == request_id; };
  if (registry_.placements.FindResult(request_id) == nullptr &&
      std::ranges::none_of(unproposed_confirmations_, has_id)) {
    unproposed_confirmations_.emplace_back(request_id, std::move(propose_entries));
  }
}

void PlacementCoordinator::AppendEntries(const SubtreeReport* progress, Time now,
                                         std::vector<LogEntry>& entries) {
  for (const auto& [request_id, propose_entries] : std::exchange(unproposed_confirmations_, {})) {
    // A repetition may have arrived while the first attempt's transaction was in flight.
    if (registry_.placements.FindResult(request_id) != nullptr) continue;
    try {
      if (propose_entries) propose_entries(entries);
      entries.emplace_back(PlacementAbandoned{request_id});
    } catch (const InvalidArgument& error) {
      entries.emplace_back(PlacementAbandoned{request_id, error.what()});
    }
  }
  const PlacementTable& table = registry_.placements;
  const bool is_preparing = table.FindPrepared() != nullptr;
  const bool is_stable = !is_preparing && table.FindRetiring() == nullptr;
  if (!is_preparing) lost_host_time_ = kNever;
  if (is_stable && deadlines_.empty()) return;
  // A copy, since `entries` grows.
  std::optional<ClientDescription> fixed_client;
  if (const auto* client = FindFixedPlacementClient(registry_, entries)) fixed_client = *client;

  std::erase_if(deadlines_, [&](const auto& entry) {
    const auto& [request_id, deadline] = entry;
    if (table.FindResult(request_id) != nullptr) return true;
    if (now < deadline || (is_preparing && request_id == table.GetPreparation().request_id)) {
      return false;
    }
    entries.emplace_back(PlacementAbandoned{
        request_id, is_stable ? "timeout: the change of the placement has not begun"
                              : "timeout: an earlier change of the placement has not ended"});
    return true;
  });

  AbandonOutdatedRequests(entries);

  const ClientDescription* const client = fixed_client ? &*fixed_client : nullptr;
  if (is_preparing) {
    ContinuePreparation(progress, client, now, entries);
  } else if (!is_stable) {
    ContinueRetirement(progress, client, entries);
  } else if (const Request* next = FindNextRequest()) {
    BeginChange(next->message, client, entries);
  }
}

PlacementCoordinator::Request* PlacementCoordinator::FindNextRequest() {
  Request* next = nullptr;
  for (Request& request : requests_) {
    if (deadlines_.contains(request.message.request_id) &&
        (next == nullptr || (request.message.is_repair && !next->message.is_repair))) {
      next = &request;
    }
  }
  return next;
}

void PlacementCoordinator::ContinueRetirement(const SubtreeReport* progress,
                                              const ClientDescription* fixed_client,
                                              std::vector<LogEntry>& entries) {
  if (progress == nullptr) return;
  if (progress->pending_machines == MachineRanges()) {
    entries.emplace_back(PlacementRetired{});
    return;
  }
  Request* const next = FindNextRequest();
  if (next == nullptr || !next->message.is_repair) return;
  try {
    CheckSpareSlots(Placement(next->message.rows, config_.GetMachineCount(), config_.expert_count,
                              config_.layer_count));
  } catch (const InvalidArgument&) {
    next->message.is_repair = false;  // The retirement frees slots.
    return;
  }
  BeginChange(next->message, fixed_client, entries);
}

void PlacementCoordinator::AbandonOutdatedRequests(std::vector<LogEntry>& entries) {
  const PlacementTable& table = registry_.placements;
  const MachineSet& drained = registry_.epochs.GetLatestRecord().drained;
  for (const Request& request : requests_) {
    const ApplyPlacementRequest& message = request.message;
    if (!message.basis || *message.basis == PlacementBasis{table.GetCurrent().version, drained} ||
        (table.FindPrepared() != nullptr &&
         table.GetPreparation().request_id == message.request_id) ||
        deadlines_.erase(message.request_id) == 0) {
      continue;
    }
    entries.emplace_back(PlacementAbandoned{message.request_id, kOutdatedBasisError});
  }
}

void PlacementCoordinator::RecordFailedHosts(const MachineRanges& hosts) {
  for (Request& request : requests_) {
    if (request.message.request_id != registry_.placements.GetPreparation().request_id) continue;
    request.failed_hosts = hosts.ToSet();
  }
}

void PlacementCoordinator::ContinuePreparation(const SubtreeReport* progress,
                                               const ClientDescription* fixed_client, Time now,
                                               std::vector<LogEntry>& entries) {
  const auto& [request_id, timeout_milliseconds] = registry_.placements.GetPreparation();
  const Time deadline =
      deadlines_.try_emplace(request_id, now + std::chrono::milliseconds(timeout_milliseconds))
          .first->second;
  const bool is_prepared = progress != nullptr && progress->pending_machines == MachineRanges();
  if (!is_prepared) lost_host_time_ = kNever;
  const auto preempts_preparation = [&](const Request& request) {
    return request.message.preempted_request_id ==
               registry_.placements.GetPreparation().request_id &&
           deadlines_.contains(request.message.request_id);
  };
  if (fixed_client != nullptr) {
    entries.emplace_back(PlacementAbandoned{request_id, DescribeFixedPlacement(*fixed_client)});
  } else if (progress != nullptr && !progress->error.empty()) {
    RecordFailedHosts(progress->failed_machines);
    entries.emplace_back(PlacementAbandoned{request_id, progress->error});
  } else if (is_prepared) {
    FinishPreparation(deadline, now, entries);
  } else if (std::ranges::any_of(requests_, preempts_preparation)) {
    entries.emplace_back(PlacementAbandoned{request_id, kOutdatedBasisError});
  } else if (now >= deadline) {
    if (progress != nullptr) RecordFailedHosts(progress->pending_machines);
    entries.emplace_back(PlacementAbandoned{
        request_id,
        progress == nullptr
            ? "timeout: the new placement has not reached all machines"
            : fmt::format("timeout: the workers of ranks {} have not prepared the placement",
                          progress->pending_machines.ToSet().ToString())});
  }
}

void PlacementCoordinator::FinishPreparation(Time deadline, Time now,
                                             std::vector<LogEntry>& entries) {
  const PlacementTable& table = registry_.placements;
  const std::uint64_t request_id = table.GetPreparation().request_id;
  const auto request = std::ranges::find(
      requests_, request_id, [](const Request& each) { return each.message.request_id; });
  // The rebalancer's request dies with its root, and no repair begins until the change has ended.
  const bool may_be_rebalancing = request == requests_.end() && config_.rebalance_slot_count > 0;
  const bool is_computed = request != requests_.end() && request->message.basis.has_value();
  std::string error = DescribeLostService(is_computed);
  if (error.empty()) return ProposeSwitch(entries);
  lost_host_time_ = std::min(lost_host_time_, now);
  if (is_computed || may_be_rebalancing)
    deadline = std::min(deadline, lost_host_time_ + kReconnectTimeout);
  if (request == requests_.end())
    deadline = std::min(deadline, lost_host_time_ + kUnknownRequestTimeout);
  if (now >= deadline) entries.emplace_back(PlacementAbandoned{request_id, std::move(error)});
}

void PlacementCoordinator::ProposeSwitch(std::vector<LogEntry>& entries) {
  // The registry has that worker's experts only after this batch.
  if (std::ranges::any_of(entries, AttachesWorkerWithoutCallback)) return;
  if (std::string error = RejectMissingWeights(); !error.empty()) {
    entries.emplace_back(
        PlacementAbandoned{registry_.placements.GetPreparation().request_id, std::move(error)});
    return;
  }
  entries.emplace_back(PlacementSwitched{});
}

std::string PlacementCoordinator::RejectMissingWeights() {
  MachineSet hosts;
  for (const MachineId host : registry_.workers.GetAttachedMachines().ToVector()) {
    if (registry_.static_experts.LacksExpert(registry_.workers.GetWorker(host).client.id, host,
                                             *registry_.placements.FindPrepared()->placement,
                                             config_.GetMachineCount()))
      hosts.Insert(host);
  }
  if (hosts.IsEmpty()) return {};
  RecordFailedHosts(MachineRanges(hosts));
  return fmt::format(
      "the workers of ranks {} cannot load their new experts: they have started with others, and "
      "have no load_fn or placement_fn. A worker with all weights can pass an empty placement_fn",
      hosts.ToString());
}

std::string PlacementCoordinator::DescribeLostService(bool is_computed) const {
  // An explicit placement may take the experts of a model without a job.
  std::vector<MachineSet> groups;
  MachineSet serving_hosts;
  for (const ModelHosts& model : ListRequiredModels(registry_)) {
    if (!is_computed && !model.has_running_job) continue;
    groups.push_back(model.group.serving_hosts);
    serving_hosts = serving_hosts | groups.back();
  }
  if (groups.empty()) {
    serving_hosts = registry_.workers.GetAttachedMachines();
    // No step needs a worker then.
    if (serving_hosts.IsEmpty() || config_.expert_mode == ExpertMode::kBuiltin)
      serving_hosts = registry_.members;
    groups.push_back(serving_hosts);
  }
  const PlacementTable& table = registry_.placements;
  const MachineSet& prepared_hosts = table.FindPrepared()->placement->GetAllHosts();
  MachineSet failed_hosts;
  for (const MachineId host : (prepared_hosts - serving_hosts).ToVector()) {
    // An explicit placement may name a machine that was without a worker from the start.
    const WorkerRecord& worker = registry_.workers.GetWorker(host);
    if (worker.is_attached || worker.detach_position > table.GetChangePosition())
      failed_hosts.Insert(host);
  }
  for (const MachineSet& group : groups) {
    std::string error =
        DescribeLostHost(group, is_computed ? prepared_hosts - group : failed_hosts);
    if (!error.empty()) return error;
  }
  return {};
}

std::string PlacementCoordinator::DescribeLostHost(const MachineSet& serving_hosts,
                                                   const MachineSet& failed_hosts) const {
  if (failed_hosts.IsEmpty()) return {};
  const Placement& current = *registry_.placements.GetCurrent().placement;
  const Placement& prepared = *registry_.placements.FindPrepared()->placement;
  const auto is_serving = [&](MachineId host) { return serving_hosts.Contains(host); };
  const auto has_failed = [&](MachineId host) { return failed_hosts.Contains(host); };
  for (int layer = 0;
       layer < std::max(std::ssize(current.GetRows()), std::ssize(prepared.GetRows())); ++layer) {
    for (int expert = 0; expert < config_.expert_count; ++expert) {
      const std::span<const MachineId> hosts = prepared.GetHosts(layer, expert);
      if (std::ranges::any_of(hosts, has_failed) && std::ranges::none_of(hosts, is_serving) &&
          std::ranges::any_of(current.GetHosts(layer, expert), is_serving)) {
        return fmt::format("expert {} of layer {} would be only on machines {}, {}{}", expert,
                           layer, MachineSet(hosts).ToString(), kLostHostErrorText,
                           HasHostIn(hosts, registry_.workers.GetAttachedMachines())
                               ? fmt::format(" the model of workers {}", serving_hosts.ToString())
                               : "");
      }
    }
  }
  return {};
}

void PlacementCoordinator::BeginChange(const ApplyPlacementRequest& request,
                                       const ClientDescription* fixed_client,
                                       std::vector<LogEntry>& entries) const {
  const VersionedPlacement& current = registry_.placements.GetCurrent();
  if (request.rows == current.placement->GetRows()) {
    entries.emplace_back(PlacementAbandoned{request.request_id});
    return;
  }
  PlacementRows rows;
  try {
    if (!request.refusal.empty()) throw InvalidArgument(request.refusal);
    const Placement placement(request.rows, config_.GetMachineCount(), config_.expert_count,
                              config_.layer_count);
    rows = PadPlacementRows(request.rows, config_.GetMachineCount());
    if (rows == current.placement->GetRows()) {
      entries.emplace_back(PlacementAbandoned{request.request_id});
      return;
    }
    if (fixed_client != nullptr) throw InvalidArgument(DescribeFixedPlacement(*fixed_client));
    CheckSpareSlots(placement);
  } catch (const InvalidArgument& error) {
    entries.emplace_back(PlacementAbandoned{request.request_id, error.what()});
    return;
  }
  for (PlacementStaged& part : StagePlacement(current, rows, limits_.max_batch_bytes / 2)) {
    entries.emplace_back(std::move(part));
  }
  if (request.basis)
    entries.emplace_back(PlacementComputed{request.request_id, request.is_for_drain});
  entries.emplace_back(PlacementPrepared{request.request_id, request.timeout_milliseconds});
}

void PlacementCoordinator::CheckSpareSlots(const Placement& placement) const {
  for (const MachineId machine : registry_.workers.GetAttachedMachines().ToVector()) {
    const std::size_t slot_count = registry_.workers.GetWorker(machine).client.expert_slot_count;
    if (slot_count == 0) continue;
    const PlacementRows rows =
        CombineExperts(registry_.placements.GetUsedExperts(machine),
                       ListHostedExperts({{&placement}}, machine, config_.GetMachineCount()),
                       std::ranges::set_union);
    for (std::size_t layer = 0; layer < rows.size(); ++layer) {
      Require(rows[layer].size() <= slot_count,
              "the worker of rank={} has {} slots, but needs {} in layer={} to load its new "
              "experts before it drops the old ones",
              machine, slot_count, rows[layer].size(), layer);
    }
  }
}

std::vector<PlacementCoordinator::Reply> PlacementCoordinator::TakeReplies(
    const SubtreeReport* progress) {
  std::vector<Reply> replies;
  // The caller's next step must find the new placement on every machine.
  const bool is_switching = registry_.placements.FindRetiring() != nullptr && progress == nullptr;
  std::erase_if(requests_, [&](const Request& request) {
    const PlacementResult* result = registry_.placements.FindResult(request.message.request_id);
    if (result == nullptr || (result->error.empty() && is_switching)) return false;
    replies.push_back(
        {request.requester, {result->request_id, result->error, request.failed_hosts}});
    return true;
  });
  return replies;
}

Time PlacementCoordinator::GetNextDeadline() const {
  Time next_deadline = kNever;
  for (const auto& [request_id, deadline] : deadlines_) {
    next_deadline = std::min(next_deadline, deadline);
  }
  return next_deadline;
}

}  // namespace hulmesh
