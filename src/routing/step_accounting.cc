#include "routing/step_accounting.h"

#include <algorithm>
#include <atomic>
#include <barrier>
#include <ctime>
#include <thread>

#include "protocol/wire_sizes.h"
#include "routing/link_loads.h"
#include "topology/copy_holders.h"

namespace hulmesh {
namespace {

constexpr std::size_t kBackupOverheadBytes = 58;
constexpr std::size_t kControlOverheadBytes = kFrameHeaderBytes + 8;
// From the end of a step to the next. It is long enough that each step updates its layer's prices.
constexpr Duration kStepInterval = std::chrono::seconds(1);
// A hop's time holds too little work for more threads, or for one with fewer machines.
constexpr int kMaxThreadCount = 8;
constexpr int kMinMachinesPerThread = 48;

double GetThreadSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

void AddTraffic(const PlannedTraffic& addend, PlannedTraffic& sum) {
  std::ranges::transform(addend.dispatch_bytes, sum.dispatch_bytes, sum.dispatch_bytes.begin(),
                         std::plus());
  std::ranges::transform(addend.combine_bytes, sum.combine_bytes, sum.combine_bytes.begin(),
                         std::plus());
  sum.token_count += addend.token_count;
  sum.refused_token_count += addend.refused_token_count;
  sum.tree_link_count += addend.tree_link_count;
  sum.tree_depth_sum += addend.tree_depth_sum;
  sum.max_tree_depth = std::max(sum.max_tree_depth, addend.max_tree_depth);
  sum.send_seconds = std::max(sum.send_seconds, addend.send_seconds);
  sum.planner_seconds += addend.planner_seconds;
  sum.controller_seconds += addend.controller_seconds;
}

}  // namespace

StepAccounting::StepAccounting(const ClusterConfig& config, AccountingOptions options)
    : config_(config),
      options_(options),
      dispatch_row_bytes_(static_cast<std::size_t>(EstimateDispatchRowBytes(config))),
      sum_bytes_(config.top_k + 1),
      machines_(config.GetMachineCount()) {
  for (int term_count = 1; term_count <= config.top_k; ++term_count) {
    sum_bytes_[term_count] = static_cast<std::size_t>(EstimateSumBytes(config, term_count));
  }
  options_.hop_latency += config.link_latency;
  Require(options_.hop_latency > Duration{}, "hop_latency={} ns must be positive",
          options_.hop_latency.count());
  options_.thread_count = std::max(1, std::min({options_.thread_count, kMaxThreadCount,
                                                config.GetMachineCount() / kMinMachinesPerThread}));
  for (int machine = 0; machine < config.GetMachineCount(); ++machine) {
    machines_[machine].router = MakeRouter(config, machine, options_.routing);
  }
  SetView(MakeHealthyView(config.topology));
  SetPlacement(std::make_shared<Placement>(config.MakePlacement()));
}

void StepAccounting::SetView(const NetworkView& view, bool is_undetected) {
  Require(!view.members.IsEmpty(), "the view has no members");
  view_ = view;
  if (is_undetected) return;
  const LinkGraph graph(config_.topology, view);
  std::vector<TreePosition> positions(machines_.size());
  for (const LinkId link : graph.BuildSpanningTree()) {
    positions[GetSender(link)].child_ports.push_back(GetPort(link));
    positions[graph.GetReceiver(link)].parent_port = GetPort(graph.GetReverseLink(link));
  }
  root_ = view.members.ToVector().front();
  for (const MachineId machine : view.members.ToVector())
    machines_[machine].router->BeginEpoch(view, positions[machine]);
}

void StepAccounting::SetPlacement(std::shared_ptr<const Placement> placement) {
  placement_ = std::move(placement);
  for (const Machine& machine : machines_) machine.router->SetPlacement(placement_);
}

PlannedTraffic StepAccounting::RunStep(int layer,
                                       std::span<const std::span<const ExpertId>> expert_ids) {
  Require(expert_ids.size() == machines_.size(), "expert_ids has {} batches for {} machines",
          expert_ids.size(), machines_.size());
  const std::size_t link_id_count = config_.topology.GetLinkIdCount();
  ++step_.index;
  queued_step_bytes_.assign(link_id_count, 0);
  const Time start_time = now_;
  std::vector<MachineId> ready_machines = view_.members.ToVector();
  for (const MachineId machine : ready_machines) {
    machines_[machine].start_time = now_ + options_.start_skew * machine / machines_.size();
  }
  std::vector<PlannedTraffic> parts(
      options_.thread_count,
      {std::vector<std::uint64_t>(link_id_count), std::vector<std::uint64_t>(link_id_count)});
  std::atomic<std::size_t> next_index = 0;
  std::barrier barrier(options_.thread_count, [&]() noexcept {
    ready_machines = AdvanceTime(parts);
    next_index = 0;
  });
  const auto run_thread = [&](PlannedTraffic& part) {
    for (; !ready_machines.empty(); barrier.arrive_and_wait()) {
      const double start_seconds = GetThreadSeconds();
      for (std::size_t index = next_index++; index < ready_machines.size(); index = next_index++) {
        const MachineId machine = ready_machines[index];
        const double root_start_seconds = machine == root_ ? GetThreadSeconds() : 0;
        const std::uint64_t token_count = part.token_count;
        PollMachine(machine, {.layer = layer, .expert_ids = expert_ids[machine]}, part);
        if (part.token_count > token_count) part.send_seconds = ConvertToSeconds(now_ - start_time);
        if (machine == root_) part.controller_seconds += GetThreadSeconds() - root_start_seconds;
      }
      part.planner_seconds += GetThreadSeconds() - start_seconds;
    }
  };
  {
    std::vector<std::jthread> threads;
    for (PlannedTraffic& part : std::span(parts).subspan(1))
      threads.emplace_back(run_thread, std::ref(part));
    run_thread(parts.front());
  }
  for (const PlannedTraffic& part : std::span(parts).subspan(1)) AddTraffic(part, parts.front());

  // The step ends when its queues are empty.
  double drain_seconds = 0;
  for (LinkId link = 0; link < link_id_count; ++link) {
    LinkUsage& usage = machines_[GetSender(link)].links[GetPort(link)];
    const double rate = config_.link_bytes_per_second * view_.link_capacities[link];
    if (rate > 0)
      drain_seconds = std::max(drain_seconds, static_cast<double>(usage.queued_bytes) / rate);
    usage.sent_bytes += std::exchange(usage.queued_bytes, 0);
  }
  now_ += std::chrono::duration_cast<Duration>(std::chrono::duration<double>(drain_seconds)) +
          kStepInterval;
  return std::move(parts.front());
}

void StepAccounting::PollMachine(MachineId machine, const BatchRequest& request,
                                 PlannedTraffic& traffic) {
  Machine& state = machines_[machine];
  for (const RouterMessage& message : state.inbox)
    state.router->HandleMessage(message.port, message.content, now_);
  state.inbox.clear();
  if (state.start_time <= now_) {
    state.start_time = kNever;
    state.backup_holders = SelectBackupHolders(machine, request.layer);
    BatchRequest own_request = request;
    own_request.placement = placement_;
    own_request.backup_holders = state.backup_holders;
    own_request.avoided_hosts = options_.avoided_hosts;
    const int member_count = view_.members.GetCount();
    own_request.source_count = std::max(1, member_count / options_.job_count);
    own_request.other_source_count = member_count - own_request.source_count;
    const RoutingStepId step{static_cast<std::uint64_t>(machine % options_.job_count), step_.index};
    state.batch = state.router->BeginBatch(step, own_request, false, now_);
  }
  thread_local TokenRoute route;
  do {
    while (state.batch && state.batch->GetNextSendTime() <= now_) {
      state.batch->RouteNextToken(now_, route);
      if (route.refused_slots != 0 || !route.nodes.empty()) CountRoute(machine, route, traffic);
    }
    if (state.batch && state.batch->GetNextSendTime() == kNever) state.batch.reset();
    state.deadline = std::min(state.start_time, state.router->Poll(now_, state.links));
  } while (state.deadline <= now_);
  if (state.batch) state.deadline = std::min(state.deadline, state.batch->GetNextSendTime());
  state.outbox = state.router->TakeMessages();
}

std::vector<MachineId> StepAccounting::SelectBackupHolders(MachineId machine, int layer) const {
  std::vector<MachineId> holders = ListNearbyHolders(config_, machine);
  std::erase_if(holders, [&](MachineId holder) { return !view_.members.Contains(holder); });
  if (std::ssize(holders) < config_.copy_count - 1) {
    holders = SelectCopyHolders(config_, view_.members, machine);
    std::erase(holders, machine);
    return holders;
  }
  machines_[machine].router->SortBackupHolders(layer, holders);
  holders.resize(config_.copy_count - 1);
  return holders;
}

void StepAccounting::CountRoute(MachineId source, const TokenRoute& route,
                                PlannedTraffic& traffic) {
  const Topology& topology = config_.topology;
  StepTraffic& sizes = machines_[source].router->GetTraffic();
  int depth = 0;
  VisitTreeLinks(topology, source, route, [&](LinkId link, const Subtree& subtree) {
    const int slot_count = std::popcount(subtree.slots);
    const std::size_t dispatch_bytes = kDispatchHeaderBytes + subtree.node_count * kRouteNodeBytes +
                                       slot_count * kRouteSlotBytes + dispatch_row_bytes_;
    const std::size_t combine_bytes = kCombineHeaderBytes + sum_bytes_[slot_count];
    traffic.dispatch_bytes[link] += dispatch_bytes;
    traffic.combine_bytes[topology.GetReverseLink(link)] += combine_bytes;
    sizes.AddDispatch(dispatch_bytes);
    sizes.AddCombine(subtree.slots, combine_bytes);
    ++traffic.tree_link_count;
    depth = std::max(depth, subtree.depth + 1);
  });
  const std::size_t row_bytes = route.refused_slots == 0 ? sum_bytes_[1] : 0;
  VisitBackupLinks(topology, source, route, [&](LinkId link) {
    traffic.combine_bytes[link] += kBackupOverheadBytes + row_bytes;
  });
  ++traffic.token_count;
  if (route.refused_slots != 0) ++traffic.refused_token_count;
  traffic.tree_depth_sum += depth;
  traffic.max_tree_depth = std::max(traffic.max_tree_depth, depth);
}

std::vector<MachineId> StepAccounting::AdvanceTime(std::span<PlannedTraffic> parts) {
  PlannedTraffic& traffic = parts.front();
  const std::vector<RouterMessage>& root_messages = machines_[root_].outbox;
  traffic.price_update_count +=
      static_cast<int>(std::ranges::count_if(root_messages, [&](const RouterMessage& message) {
        return message.port == root_messages.front().port;
      }));
  Time next_time = kNever;
  for (std::size_t machine = 0; machine < machines_.size(); ++machine) {
    for (RouterMessage& message : machines_[machine].outbox) {
      const LinkId link = MakeLinkId(static_cast<int>(machine), message.port);
      traffic.dispatch_bytes[link] += kControlOverheadBytes + message.content.size();
      traffic.control_bytes += kControlOverheadBytes + message.content.size();
      const Endpoint endpoint = config_.topology.GetEndpoint(link);
      machines_[endpoint.machine].inbox.push_back({endpoint.port, std::move(message.content)});
      next_time = now_;
    }
    machines_[machine].outbox.clear();
    next_time = std::min(next_time, machines_[machine].deadline);
  }
  const bool is_over = next_time == kNever;
  const Duration duration = is_over ? Duration{} : std::max(options_.hop_latency, next_time - now_);
  AdvanceQueues(parts, duration);
  now_ += duration;
  std::vector<MachineId> ready_machines;
  for (std::size_t machine = 0; machine < machines_.size(); ++machine) {
    if (!machines_[machine].inbox.empty() || machines_[machine].deadline <= now_)
      ready_machines.push_back(machine);
  }
  return ready_machines;
}

void StepAccounting::AdvanceQueues(std::span<const PlannedTraffic> parts, Duration duration) {
  const double nominal_bytes = config_.link_bytes_per_second * ConvertToSeconds(duration);
  for (LinkId link = 0; link < queued_step_bytes_.size(); ++link) {
    std::uint64_t step_bytes = 0;
    for (const PlannedTraffic& part : parts)
      step_bytes += part.dispatch_bytes[link] + part.combine_bytes[link];
    LinkUsage& usage = machines_[GetSender(link)].links[GetPort(link)];
    usage.queued_bytes += step_bytes - std::exchange(queued_step_bytes_[link], step_bytes);
    // A link with detours sends for both.
    const float capacity =
        view_.link_capacities[link] == 0
            ? 0
            : ComputeDetouredCapacity(view_.link_capacities[link],
                                      view_.link_capacities[config_.topology.GetReverseLink(link)]);
    const std::uint64_t sent_bytes =
        config_.link_bytes_per_second == 0
            ? usage.queued_bytes
            : std::min(usage.queued_bytes, static_cast<std::uint64_t>(nominal_bytes * capacity));
    usage.sent_bytes += sent_bytes;
    usage.queued_bytes -= sent_bytes;
  }
}

}  // namespace hulmesh
