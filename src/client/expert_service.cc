#include "client/expert_service.h"

#include <algorithm>
#include <tuple>

#include "numeric/partial_sum.h"

namespace hulmesh::internal {
namespace {

// Bounds a thread's memory and the delay of the first reply.
constexpr std::size_t kMaxBatchBytes = 8 << 20;

struct SlotTask {
  std::uint16_t layer;
  ExpertId expert;
  float weight;
  std::size_t request_index;
  std::size_t term_offset;  // In Workspace::replies.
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
  std::vector<ExpertRequest> requests;
  std::vector<bool> is_refused;  // Per request.
  std::vector<SlotTask> tasks;
  std::vector<std::uint16_t> outputs;
  Bytes replies;  // One ExpertReply per request, in order.
};

ExpertService::ExpertService(const GroupDescription& group, const ClientOptions& options,
                             ConnectionPool& connections)
    : group_(group),
      expert_function_(options.expert_function),
      placement_callback_(options.placement_callback),
      connections_(connections) {
  if (!expert_function_) return;
  requests_.resize(group.ranks.size());
  const std::size_t thread_count = options.expert_thread_count > 0
                                       ? options.expert_thread_count
                                       : std::min(group.ranks.size(), CountAvailableCores());
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this](const std::stop_token& stop) { RunWorker(stop); });
  }
}

void ExpertService::AddRequests(std::size_t rank_index, RequestBuffer requests) {
  std::unique_lock lock(mutex_);
  requests_[rank_index].push_back(std::move(requests));
  if (requests_[rank_index].size() > 1) return;
  waiting_ranks_.push_back(rank_index);
  lock.unlock();
  has_requests_.notify_one();
}

void ExpertService::RunWorker(const std::stop_token& stop) {
  Workspace workspace;
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!has_requests_.wait(lock, stop, [&] { return !waiting_ranks_.empty(); })) return;
    const std::size_t rank_index = waiting_ranks_.front();
    waiting_ranks_.pop_front();
    std::deque<RequestBuffer>& queue = requests_[rank_index];
    const std::uint64_t generation = queue.front().connection_generation;
    std::vector<RequestBuffer> buffers;
    for (std::size_t byte_count = 0; !queue.empty() && byte_count < kMaxBatchBytes &&
                                     queue.front().connection_generation == generation;
         queue.pop_front()) {
      byte_count += queue.front().messages.size();
      buffers.push_back(std::move(queue.front()));
    }
    if (!queue.empty()) {
      waiting_ranks_.push_back(rank_index);
      has_requests_.notify_one();
    }
    lock.unlock();
    ProcessRequests(rank_index, buffers, workspace);
  }
}

void ExpertService::ProcessRequests(std::size_t rank_index,
                                    const std::vector<RequestBuffer>& buffers,
                                    Workspace& workspace) {
  const int rank = group_.ranks[rank_index];
  RankConnection& connection = connections_[rank_index];
  const std::uint64_t generation = buffers.front().connection_generation;
  workspace.requests.clear();
  for (const RequestBuffer& buffer : buffers) {
    ByteView input = buffer.messages;
    while (const auto message = TakeClientMessage(input)) {
      if (message->type == ClientMessageType::kExpertRequest) {
        workspace.requests.push_back(Decode<ExpertRequest>(message->body));
      } else {
        const auto request = Decode<PreparePlacement>(message->body);
        connection.SendReplies(generation, EncodeClientMessage(PrepareExperts(rank, request)));
      }
    }
  }
  RunExperts(rank, workspace);

  const auto& is_refused = workspace.is_refused;
  if (std::find(is_refused.begin(), is_refused.end(), true) != is_refused.end()) {
    const Bytes complete_replies = std::exchange(workspace.replies, {});
    ByteView input = complete_replies;
    for (const bool is_request_refused : is_refused) {
      auto reply = Decode<ExpertReply>(TakeClientMessage(input).value().body);
      if (is_request_refused) reply.terms = {};
      AppendClientMessage(reply, workspace.replies);
    }
  }
  connection.SendReplies(generation, std::exchange(workspace.replies, {}));
}

void ExpertService::RunExperts(int rank, Workspace& workspace) {
  const ClusterSettings& settings = group_.settings;
  const std::size_t hidden_size = settings.hidden_size;
  const std::size_t term_bytes = 2 * hidden_size;
  std::vector<SlotTask>& tasks = workspace.tasks;

  // Lay the replies out first, so that each term is written once, at its final position.
  const std::size_t header_bytes = EncodeClientMessage(ExpertReply{}).size();
  tasks.clear();
  std::size_t reply_bytes = 0;
  for (const ExpertRequest& request : workspace.requests) {
    reply_bytes += header_bytes + request.slots.size() * term_bytes;
  }
  workspace.replies.reserve(reply_bytes);
  for (std::size_t index = 0; index < workspace.requests.size(); ++index) {
    const ExpertRequest& request = workspace.requests[index];
    AppendMessageHeader(ExpertReply{.request_id = request.request_id},
                        request.slots.size() * term_bytes, workspace.replies);
    for (const SlotAssignment& slot : request.slots) {
      tasks.push_back({request.layer, slot.expert, slot.weight, index, workspace.replies.size()});
      workspace.replies.resize(workspace.replies.size() + term_bytes);
    }
  }
  const auto precedes = [](const SlotTask& left, const SlotTask& right) {
    return std::tie(left.layer, left.expert) < std::tie(right.layer, right.expert);
  };
  std::stable_sort(tasks.begin(), tasks.end(), precedes);

  workspace.is_refused.assign(workspace.requests.size(), false);
  for (auto begin = tasks.begin(); begin != tasks.end();) {
    const auto end = std::upper_bound(begin, tasks.end(), *begin, precedes);
    const std::size_t row_count = end - begin;
    const auto storage = group_.memory_pool->Allocate(row_count * settings.row_bytes);
    const std::span rows(static_cast<std::byte*>(storage.get()), row_count * settings.row_bytes);
    workspace.outputs.resize(std::max(workspace.outputs.size(), row_count * hidden_size));
    const std::span<const SlotTask> batch_tasks(begin, end);
    for (std::size_t row = 0; row < row_count; ++row) {
      std::memcpy(&rows[row * settings.row_bytes],
                  workspace.requests[batch_tasks[row].request_index].row.data(),
                  settings.row_bytes);
    }
    const bool has_output =
        RunExpert({.rank = rank,
                   .layer = begin->layer,
                   .expert = begin->expert,
                   .row_count = row_count,
                   .rows = rows,
                   .output = std::span(workspace.outputs).first(row_count * hidden_size),
                   .storage = storage});
    const auto* outputs = reinterpret_cast<const std::uint8_t*>(workspace.outputs.data());
    for (std::size_t row = 0; row < row_count; ++row) {
      const SlotTask& task = batch_tasks[row];
      if (has_output) {
        ComputeTerm(task.weight, outputs + row * term_bytes, settings.hidden_size,
                    &workspace.replies[task.term_offset]);
      } else {
        workspace.is_refused[task.request_index] = true;
      }
    }
    begin = end;
  }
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
