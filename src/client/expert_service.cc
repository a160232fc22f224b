#include "client/expert_service.h"

#include <algorithm>
#include <tuple>

#include "numeric/partial_sum.h"

namespace hulmesh::internal {
namespace {

// Bounds a thread's memory and the delay of the first reply.
constexpr std::size_t kMaxBatchBytes = 8 << 20;
constexpr std::size_t kReplyBatchBytes = 128 << 10;  // Read while it is still in the cache.

struct SlotTask {
  std::uint16_t layer;
  DispatchDtype dtype;
  ExpertId expert;
  const std::uint8_t* row;
  std::size_t slot_index;  // Counts the slots of all requests, in order.
};

}  // namespace

struct ExpertService::Workspace {
  [[nodiscard]] std::span<const ExpertRequest> GetRequests() const {
    return {requests.data(), request_count};
  }

  std::vector<ExpertRequest> requests;  // Never shrinks, so that their slots are not reallocated.
  std::size_t request_count = 0;
  std::vector<SlotTask> tasks;
  std::vector<std::int32_t> experts;
  std::vector<std::int32_t> row_counts;
  std::vector<std::uint16_t> outputs;
  std::vector<const std::uint8_t*> slot_outputs;  // By slot_index; null if the expert failed.
};

ExpertService::ExpertService(const GroupDescription& group, const ClientOptions& options,
                             ConnectionPool& connections, WorkerCalls& calls)
    : group_(group),
      expert_function_(options.expert_function),
      grouped_function_(options.grouped_expert_function),
      connections_(connections),
      calls_(calls),
      requests_(group.ranks.size()),
      leases_(group.ranks.size()),
      free_call_count_(SelectConcurrency(group, options)) {
  if (!group.session.client.serves_experts) return;
  connections.SetTask(std::bind_front(&ExpertService::ServeRequests, this), free_call_count_);
}

void ExpertService::AddRequests(std::size_t rank_index, RequestBuffer requests) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  Lease& lease = leases_[rank_index];
  if (!lease) lease = std::make_shared<std::promise<void>>();
  requests_[rank_index].push_back({std::move(requests), lease});
  if (requests_[rank_index].size() == 1) waiting_ranks_.push_back(rank_index);
}

std::future<void> ExpertService::AddBarrier(std::size_t rank_index) {
  const std::lock_guard lock(mutex_);
  const Lease lease = std::exchange(leases_[rank_index], nullptr);
  return lease ? lease->get_future() : std::promise<void>().get_future();
}

void ExpertService::Stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  waiting_ranks_.clear();
  for (auto& queue : requests_) queue.clear();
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
    std::deque<QueuedRequests>& queue = requests_[rank_index];
    const std::uint64_t generation = queue.front().connection_generation;
    std::vector<QueuedRequests> buffers;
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
                                    const std::vector<QueuedRequests>& buffers,
                                    Workspace& workspace) {
  const int rank = group_.ranks[rank_index];
  RankConnection& connection = connections_[rank_index];
  const std::uint64_t generation = buffers.front().connection_generation;
  workspace.request_count = 0;
  for (const RequestBuffer& buffer : buffers) {
    if (generation != connection.GetGeneration()) break;  // Nobody waits for the replies.
    buffer.messages.ForEach([&](const ClientMessageView& message) {
      if (workspace.request_count == workspace.requests.size()) workspace.requests.emplace_back();
      DecodeInto(message.body, workspace.requests[workspace.request_count++]);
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
  std::vector<SlotTask>& tasks = workspace.tasks;
  tasks.clear();
  for (const ExpertRequest& request : workspace.GetRequests()) {
    for (const SlotAssignment& slot : request.slots) {
      tasks.push_back(
          {request.layer, request.dtype, slot.expert, request.row.data(), tasks.size()});
    }
  }
  std::ranges::sort(tasks, {}, [](const SlotTask& task) {
    return std::tuple(task.layer, task.dtype, task.expert, task.slot_index);
  });
  const std::size_t element_count = tasks.size() * group_.settings.hidden_size;
  workspace.outputs.resize(std::max(workspace.outputs.size(), element_count));
  workspace.slot_outputs.assign(tasks.size(), nullptr);
  for (std::size_t begin = 0, end = 0; begin < tasks.size(); begin = end) {
    while (end < tasks.size() && tasks[end].layer == tasks[begin].layer &&
           tasks[end].dtype == tasks[begin].dtype) {
      ++end;
    }
    RunLayer(rank, begin, end, workspace);
  }
}

void ExpertService::RunLayer(int rank, std::size_t begin, std::size_t end, Workspace& workspace) {
  const auto tasks = std::span(workspace.tasks).subspan(begin, end - begin);
  const int layer = tasks.front().layer;
  const Dtype dtype = ConvertDtype(tasks.front().dtype);
  const int hidden_size = group_.settings.hidden_size;
  const std::size_t row_bytes = group_.settings.GetRowBytes(dtype);
  const auto storage = group_.memory_pool->Allocate(tasks.size() * row_bytes);
  const std::span rows(static_cast<std::byte*>(storage.get()), tasks.size() * row_bytes);
  const std::span output(&workspace.outputs[begin * hidden_size], tasks.size() * hidden_size);
  workspace.experts.clear();
  workspace.row_counts.clear();
  for (std::size_t row = 0; row < tasks.size(); ++row) {
    std::memcpy(&rows[row * row_bytes], tasks[row].row, row_bytes);
    if (row == 0 || tasks[row].expert != workspace.experts.back()) {
      workspace.experts.push_back(tasks[row].expert);
      workspace.row_counts.push_back(0);
    }
    ++workspace.row_counts.back();
  }
  const auto accept_rows = [&](std::size_t first_row, std::size_t row_count) {
    for (std::size_t row = first_row; row < first_row + row_count; ++row) {
      workspace.slot_outputs[tasks[row].slot_index] =
          reinterpret_cast<const std::uint8_t*>(&output[row * hidden_size]);
    }
  };
  if (grouped_function_) {
    const GroupedExpertBatch batch{
        rank,    layer, workspace.experts, workspace.row_counts, tasks.size(), rows, output,
        storage, dtype, hidden_size};
    const auto describe = [&] {
      return fmt::format("the experts of layer {} failed on rank {}", layer, rank);
    };
    if (calls_.Run([&] { grouped_function_(batch); }, describe).empty())
      accept_rows(0, tasks.size());
    return;
  }
  std::size_t first_row = 0;
  for (std::size_t index = 0; index < workspace.experts.size(); ++index) {
    const std::size_t row_count = workspace.row_counts[index];
    const ExpertBatch batch{rank,
                            layer,
                            workspace.experts[index],
                            row_count,
                            rows.subspan(first_row * row_bytes, row_count * row_bytes),
                            output.subspan(first_row * hidden_size, row_count * hidden_size),
                            storage,
                            dtype,
                            hidden_size};
    const auto describe = [&] {
      return fmt::format("expert {} of layer {} failed on rank {}", batch.expert, layer, rank);
    };
    if (calls_.Run([&] { expert_function_(batch); }, describe).empty())
      accept_rows(first_row, row_count);
    first_row += row_count;
  }
}

void ExpertService::SendTerms(RankConnection& connection, std::uint64_t generation,
                              Workspace& workspace) const {
  const int hidden_size = group_.settings.hidden_size;
  const std::size_t term_bytes = std::size_t{2} * hidden_size;
  std::span<const std::uint8_t* const> outputs = workspace.slot_outputs;
  std::span<const ExpertRequest> requests = workspace.GetRequests();
  const auto append_replies = [&](MessageStream& stream) {
    for (std::size_t byte_count = 0; !requests.empty() && byte_count < kReplyBatchBytes;
         requests = requests.subspan(1)) {
      const std::vector<SlotAssignment>& slots = requests.front().slots;
      ExpertReply reply{.request_id = requests.front().request_id};
      for (std::size_t slot = 0; slot < slots.size(); ++slot) {
        if (outputs[slot] == nullptr) reply.failed_slots |= SlotMask{1} << slots[slot].slot;
      }
      const std::size_t term_count = reply.failed_slots != 0 ? 0 : slots.size();
      stream.AppendHeader(reply, term_count * term_bytes);
      for (std::size_t slot = 0; slot < term_count; ++slot) {
        ComputeTerm(slots[slot].weight, outputs[slot], hidden_size, stream.AppendSpace(term_bytes));
      }
      outputs = outputs.subspan(slots.size());
      byte_count += term_count * term_bytes;
    }
  };
  while (!requests.empty() && connection.WriteReplies(generation, append_replies)) {
  }
}

}  // namespace hulmesh::internal
