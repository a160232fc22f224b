#include "client/library/weight_loader.h"

#include <algorithm>

#include "base/text.h"
#include "client/library/thread_start.h"
#include "io/retry.h"
#include "protocol/limits.h"
#include "topology/expert_sets.h"

namespace hulmesh::internal {
namespace {

PlacementMap ExpandRows(PlacementMap rows, std::size_t layer_count) {
  rows.resize(layer_count, rows.size() == 1 ? rows.front() : PlacementMap::value_type());
  return rows;
}

bool HasExperts(const PlacementMap& experts) {
  return !std::ranges::all_of(experts, [](const auto& row) { return row.empty(); });
}

}  // namespace

WeightLoader::WeightLoader(const GroupDescription& group, const ClientOptions& options,
                           ConnectionPool& connections, ExpertService& experts, WorkerCalls& calls)
    : group_(group),
      placement_callback_(options.placement_callback),
      load_experts_(options.load_experts),
      drop_experts_(options.drop_experts),
      // Each rank stands for an accelerator, which loads independently of the others.
      max_thread_count_(load_experts_ ? group.ranks.size() : SelectConcurrency(group, options)),
      connections_(connections),
      experts_(experts),
      calls_(calls),
      ranks_(group.ranks.size()) {
  if (placement_callback_ || load_experts_)
    threads_.push_back(StartThread("loading experts", [this] { RunThread(); }));
}

void WeightLoader::AddRequest(std::size_t rank_index, std::uint64_t generation,
                              LoadExperts request) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  Rank& rank = ranks_[rank_index];
  if (!std::exchange(rank.has_had_request, true)) ++asked_rank_count_;
  if (!placement_callback_ && !load_experts_) {
    SendReply(rank_index, {generation, std::move(request)}, {});
    return has_progress_.notify_all();
  }
  rank.requests.push_back({generation, std::move(request)});
  if (rank.requests.size() > 1) return;
  waiting_ranks_.push_back(rank_index);
  if (++busy_rank_count_ > threads_.size() && threads_.size() < max_thread_count_) {
    try {
      threads_.emplace_back([this] { RunThread(); });
    } catch (const std::system_error&) {
      // The rank waits for one of the present threads.
    }
  }
  has_work_.notify_one();
}

void WeightLoader::RunThread() {
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [&] { return is_stopped_ || !waiting_ranks_.empty(); });
    if (is_stopped_) return;
    const std::size_t rank_index = waiting_ranks_.front();
    waiting_ranks_.pop_front();
    for (std::deque<Request>& requests = ranks_[rank_index].requests; !requests.empty();
         requests.pop_front()) {
      const Request& request = requests.front();
      lock.unlock();
      SendReply(rank_index, request, ProcessRequest(rank_index, request.message));
      lock.lock();
    }
    --busy_rank_count_;
    has_progress_.notify_all();
  }
}

std::string WeightLoader::ProcessRequest(std::size_t rank_index, const LoadExperts& request) {
  const ModelGate::LoadScope scope(calls_.GetModelGate());
  experts_.RestrictExperts(rank_index, request.experts);
  const std::size_t layer_count = group_.settings.layer_count;
  PlacementMap experts = ExpandRows(request.experts, layer_count);
  PlacementMap& held = ranks_[rank_index].held_experts;
  held.resize(layer_count);
  const PlacementMap added = SubtractExperts(experts, held);
  const PlacementMap current_additions =
      SubtractExperts(added, ExpandRows(request.transient_experts, layer_count));
  // A failure that costs only a change of the placement goes to its requester, and not to Serve.
  const bool is_failure_reported = HasExperts(added) && added == current_additions;
  if (load_experts_) {
    std::string error = ReplaceExperts(rank_index, experts, is_failure_reported);
    if (!error.empty() || !placement_callback_ || request.prepared_experts.empty()) return error;
    return RunPlacementCallback(rank_index, request.prepared_experts, false);
  }

  // Such a worker has loaded the initial placement by itself.
  if (!request.is_initial_placement && (HasExperts(added) || !request.prepared_experts.empty())) {
    // The callback may free all but these and the current experts, and an open handle may use the
    // other transient ones.
    const PlacementMap needed = CombineExperts(
        added, ExpandRows(request.transient_experts, layer_count), std::ranges::set_union);
    const bool needs_further_experts =
        !IncludesExperts(ExpandRows(request.prepared_experts, layer_count), needed);
    std::string error = RunPlacementCallback(
        rank_index, needs_further_experts ? request.experts : request.prepared_experts,
        is_failure_reported);
    if (!error.empty()) return error;
  }
  held = std::move(experts);
  return {};
}

std::string WeightLoader::RunPlacementCallback(std::size_t rank_index, const PlacementMap& experts,
                                               bool is_failure_reported) {
  const int rank = group_.ranks[rank_index];
  return calls_.Run([&] { placement_callback_(rank, experts); },
                    [&] { return fmt::format("the placement callback of rank {} failed", rank); },
                    is_failure_reported);
}

std::string WeightLoader::ReplaceExperts(std::size_t rank_index, const PlacementMap& experts,
                                         bool is_failure_reported) {
  const int rank = group_.ranks[rank_index];
  PlacementMap& held = ranks_[rank_index].held_experts;
  PlacementMap& undropped = ranks_[rank_index].undropped_experts;
  const PlacementMap dropped = SubtractExperts(held, experts);
  const PlacementMap added = SubtractExperts(experts, held);
  held = SubtractExperts(held, dropped);
  undropped.resize(held.size());
  if (drop_experts_) undropped = CombineExperts(undropped, dropped, std::ranges::set_union);
  // A failed drop is repeated only with another, or if a load needs its slots.
  if (HasExperts(undropped) && (HasExperts(dropped) || HasExperts(added))) {
    // The node no longer waits for the requests of a worker that it has suspected.
    experts_.AddBarrier(rank_index).wait();
    if (!WaitForLeases(rank_index, undropped)) return "the client is closed";
    std::string error =
        calls_.Run([&] { drop_experts_(rank, undropped); },
                   [&] { return fmt::format("rank {} failed to drop experts", rank); });
    if (!error.empty()) return error;
    undropped.clear();
  }
  if (!HasExperts(added)) return {};
  std::string error = calls_.Run(
      [&] {
        const std::size_t slot_count = group_.session.client.expert_slot_count;
        for (std::size_t layer = 0; layer < experts.size(); ++layer) {
          Require(experts[layer].size() <= slot_count,
                  "layer {} has {} experts, but expert_slot_count={}", layer, experts[layer].size(),
                  slot_count);
        }
        load_experts_(rank, added);
      },
      [&] { return fmt::format("rank {} failed to load experts", rank); }, is_failure_reported);
  if (error.empty()) held = experts;
  return error;
}

bool WeightLoader::WaitForLeases(std::size_t rank_index, const PlacementMap& experts) {
  bool has_lease = false;
  RetryUntil(kNever, [&] {
    has_lease = connections_[rank_index].HasLeasedExpert(experts);
    const std::lock_guard lock(mutex_);
    return !has_lease || is_stopped_;
  });
  return !has_lease;
}

void WeightLoader::SendReply(std::size_t rank_index, const Request& request,
                             const std::string& error) {
  Bytes reply = EncodeClientMessage(
      ExpertsLoaded{request.message.request_id, TruncateText(error, kMaxTextBytes)});
  if (!error.empty()) return connections_[rank_index].SendReplies(request.generation, reply);
  experts_.ConfirmExperts(rank_index, request.generation, request.message, std::move(reply));
}

bool WeightLoader::WaitForFirstLoads(TimePoint quiet_time, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  const auto is_loaded = [&] {
    return busy_rank_count_ == 0 &&
           (asked_rank_count_ == ranks_.size() || Clock::now() >= quiet_time);
  };
  return has_progress_.wait_until(lock, std::min(quiet_time, deadline), is_loaded) ||
         has_progress_.wait_until(lock, deadline, is_loaded);
}

void WeightLoader::Stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  has_work_.notify_all();
  threads_.clear();
}

}  // namespace hulmesh::internal
