#include "client/expert_service.h"

#include <algorithm>
#include <tuple>

#include "base/parallel.h"
#include "numeric/partial_sum.h"

namespace hulmesh::internal {
namespace {

// Bounds a thread's memory and the delay of the first reply.
constexpr std::size_t kMaxBatchBytes = 8 << 20;
constexpr std::size_t kReplyBatchBytes = 64 << 10;  // Written while it is still in the cache.

struct SlotTask {
  std::uint16_t layer;
  ExpertId expert;
  const std::uint8_t* row;
  std::size_t slot_index;  // Counts the slots of all requests, in order.
};

std::string DescribeCurrentException() {
  try {
    throw;
  } catch (const std::exception& error) {
    return error.what();
  } catch (...) {
    return "an exception that is no std::exception";
  }
}

}  // namespace

struct ExpertService::Workspace {
  [[nodiscard]] std::span<const ExpertRequest> GetRequests() const {
    return {requests.data(), request_count};
  }

  std::vector<ExpertRequest> requests;  // Never shrinks, so that their slots are not reallocated.
  std::size_t request_count = 0;
  std::vector<SlotTask> tasks;
  std::vector<std::uint16_t> outputs;
  std::vector<const std::uint8_t*> slot_outputs;  // By slot_index; null if the expert failed.
  Bytes replies;
};

ExpertService::ExpertService(const GroupDescription& group, const ClientOptions& options,
                             ConnectionPool& connections)
    : group_(group),
      expert_function_(options.expert_function),
      placement_callback_(options.placement_callback),
      connections_(connections) {
  if (!expert_function_) return;
  requests_.resize(group.ranks.size());
  free_call_count_ = options.expert_concurrency > 0
                         ? options.expert_concurrency
                         : std::min<std::size_t>(group.ranks.size(), GetAvailableCpuCount());
  connections.SetTask(std::bind_front(&ExpertService::ServeRequests, this), free_call_count_);
}

void ExpertService::AddRequests(std::size_t rank_index, RequestBuffer requests) {
  const std::lock_guard lock(mutex_);
  requests_[rank_index].push_back(std::move(requests));
  if (requests_[rank_index].size() == 1) waiting_ranks_.push_back(rank_index);
}

void ExpertService::ServeRequests(const std::stop_token& stop) {
  thread_local Workspace workspace;
  const auto can_run = [&] { return !waiting_ranks_.empty() && free_call_count_ > 0; };
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!can_run()) return;
    --free_call_count_;
    const std::size_t rank_index = waiting_ranks_.front();
    waiting_ranks_.pop_front();
    std::deque<RequestBuffer>& queue = requests_[rank_index];
    const std::uint64_t generation = queue.front().connection_generation;
    std::vector<RequestBuffer> buffers;
    for (std::size_t byte_count = 0; !queue.empty() && byte_count < kMaxBatchBytes &&
                                     queue.front().connection_generation == generation;
         queue.pop_front()) {
      byte_count += queue.front().messages.GetByteCount();
      buffers.push_back(std::move(queue.front()));
    }
    if (!queue.empty()) waiting_ranks_.push_back(rank_index);
    const bool needs_thread = can_run();
    lock.unlock();
    if (needs_thread) connections_.RequestTaskCall();
    ProcessRequests(rank_index, buffers, workspace);
  }
}

void ExpertService::ProcessRequests(std::size_t rank_index,
                                    const std::vector<RequestBuffer>& buffers,
                                    Workspace& workspace) {
  const int rank = group_.ranks[rank_index];
  RankConnection& connection = connections_[rank_index];
  const std::uint64_t generation = buffers.front().connection_generation;
  workspace.request_count = 0;
  for (const RequestBuffer& buffer : buffers) {
    buffer.messages.ForEach([&](const ClientMessageView& message) {
      if (message.type == ClientMessageType::kExpertRequest) {
        if (workspace.request_count == workspace.requests.size()) workspace.requests.emplace_back();
        DecodeInto(message.body, workspace.requests[workspace.request_count++]);
      } else {
        const auto request = Decode<PreparePlacement>(message.body);
        connection.SendReplies(generation, EncodeClientMessage(PrepareExperts(rank, request)));
      }
    });
  }
  RunExperts(rank, workspace);
  std::unique_lock lock(mutex_);
  // The next call overlaps with the weighting and sending of this one's outputs.
  const bool needs_thread = free_call_count_++ == 0 && !waiting_ranks_.empty();
  lock.unlock();
  if (needs_thread) connections_.RequestTaskCall();
  SendTerms(connection, generation, workspace);
}

void ExpertService::RunExperts(int rank, Workspace& workspace) {
  const ClusterSettings& settings = group_.settings;
  const std::size_t hidden_size = settings.hidden_size;
  std::vector<SlotTask>& tasks = workspace.tasks;
  tasks.clear();
  for (const ExpertRequest& request : workspace.GetRequests()) {
    for (const SlotAssignment& slot : request.slots) {
      tasks.push_back({request.layer, slot.expert, request.row.data(), tasks.size()});
    }
  }
  const auto precedes = [](const SlotTask& left, const SlotTask& right) {
    return std::tie(left.layer, left.expert) < std::tie(right.layer, right.expert);
  };
  std::stable_sort(tasks.begin(), tasks.end(), precedes);

  workspace.outputs.resize(std::max(workspace.outputs.size(), tasks.size() * hidden_size));
  workspace.slot_outputs.assign(tasks.size(), nullptr);
  for (auto begin = tasks.begin(); begin != tasks.end();) {
    const std::span<const SlotTask> batch(begin,
                                          std::upper_bound(begin, tasks.end(), *begin, precedes));
    const auto storage = group_.memory_pool->Allocate(batch.size() * settings.row_bytes);
    const std::span rows(static_cast<std::byte*>(storage.get()), batch.size() * settings.row_bytes);
    const std::span output(&workspace.outputs[(begin - tasks.begin()) * hidden_size],
                           batch.size() * hidden_size);
    for (std::size_t row = 0; row < batch.size(); ++row) {
      std::memcpy(&rows[row * settings.row_bytes], batch[row].row, settings.row_bytes);
    }
    if (RunExpert({rank, begin->layer, begin->expert, batch.size(), rows, output, storage})) {
      for (std::size_t row = 0; row < batch.size(); ++row) {
        workspace.slot_outputs[batch[row].slot_index] =
            reinterpret_cast<const std::uint8_t*>(&output[row * hidden_size]);
      }
    }
    begin += std::ssize(batch);
  }
}

void ExpertService::SendTerms(RankConnection& connection, std::uint64_t generation,
                              Workspace& workspace) const {
  const int hidden_size = group_.settings.hidden_size;
  const std::size_t term_bytes = std::size_t{2} * hidden_size;
  std::span<const std::uint8_t* const> outputs = workspace.slot_outputs;
  Bytes& replies = workspace.replies;
  const auto send_replies = [&] {
    connection.SendReplies(generation, replies);
    replies.clear();
  };
  for (const ExpertRequest& request : workspace.GetRequests()) {
    if (replies.size() >= kReplyBatchBytes) send_replies();
    const auto slot_outputs = outputs.first(request.slots.size());
    outputs = outputs.subspan(slot_outputs.size());
    const bool is_refused = std::count(slot_outputs.begin(), slot_outputs.end(), nullptr) > 0;
    const std::size_t term_count = is_refused ? 0 : slot_outputs.size();
    AppendMessageHeader(ExpertReply{.request_id = request.request_id}, term_count * term_bytes,
                        replies);
    for (std::size_t slot = 0; slot < term_count; ++slot) {
      replies.resize(replies.size() + term_bytes);
      ComputeTerm(request.slots[slot].weight, slot_outputs[slot], hidden_size,
                  &replies[replies.size() - term_bytes]);
    }
  }
  send_replies();
}

bool ExpertService::RunExpert(const ExpertBatch& batch) {
  try {
    expert_function_(batch);
    return true;
  } catch (...) {
    std::string failure = fmt::format("expert {} of layer {} failed on rank {}: {}", batch.expert,
                                      batch.layer, batch.rank, DescribeCurrentException());
    const std::lock_guard lock(mutex_);
    if (failure_.empty()) failure_ = std::move(failure);
    has_failure_.notify_all();
    return false;
  }
}

PlacementPrepared ExpertService::PrepareExperts(int rank, const PreparePlacement& request) const {
  PlacementPrepared reply{.request_id = request.request_id};
  try {
    if (placement_callback_) placement_callback_(rank, request.hosted_experts);
  } catch (...) {
    reply.error = fmt::format("the placement callback of rank {} failed: {}", rank,
                              DescribeCurrentException());
  }
  return reply;
}

bool ExpertService::WaitForFailure(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  has_failure_.wait_until(lock, deadline, [&] { return is_waiting_stopped_ || !failure_.empty(); });
  if (!failure_.empty()) throw ExpertFailed(std::exchange(failure_, {}));
  return is_waiting_stopped_;
}

void ExpertService::StopWaiting() {
  const std::lock_guard lock(mutex_);
  is_waiting_stopped_ = true;
  has_failure_.notify_all();
}

std::string ExpertService::TakeFailure() {
  const std::lock_guard lock(mutex_);
  return std::exchange(failure_, {});
}

}  // namespace hulmesh::internal
