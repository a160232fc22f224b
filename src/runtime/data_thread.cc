#include "runtime/data_thread.h"

#include <pthread.h>

#include <climits>
#include <set>

#include "io/memory_usage.h"
#include "io/splice_sender.h"
#include "net/link/heartbeat_channel.h"
#include "runtime/memory_trimmer.h"

namespace hulmesh {
namespace {

// A data thread's small frames are in its cache, and a spliced one makes the next bypass that
// cache. Measurements: journal/decode-handoffs.md.
constexpr std::size_t kMinSplicedBytes = 36 << 10;

// Spares the first step, and the first one after a pause, its page faults. The data threads of a
// host take at most a sixteenth of its available memory. Measurements: journal/first-step.md.
void ReservePoolMemory(const std::stop_token& stop_token, const ClusterConfig& config,
                       MachineId machine, const DataThreadPlan& plan) {
  if (!plan.reserves_memory) return;
  constexpr std::size_t kReservedRowCount = 2048;
  const int node_count = CountHostNodes(config, machine);
  try {
    ChunkPool::ReserveMemory(
        std::min(kReservedRowCount * config.GetResultRowBytes(),
                 MeasureAvailableMemory() / 16 / node_count / plan.thread_count),
        stop_token);
  } catch (const std::bad_alloc&) {
    // The reserve affects only speed.
  }
}

}  // namespace

struct DataThread::Plane {
  Plane(const DataThread& thread, int index, ShardPlane::ClientWriter write_to_client)
      : shard_index(index),
        state(thread.config_, thread.machine_, index, thread.memory_, ReadClock(),
              std::move(write_to_client)),
        links(thread.config_, thread.node_links_, state) {}

  const int shard_index;
  ShardPlane state;
  PlaneLinks links;
};

DataThreadPlan PlanDataThreads(const ClusterConfig& config, int local_node_count, int cpu_count) {
  const int node_cpu_count = std::max(cpu_count / std::max(local_node_count, 1), 1);
  const int max_count = local_node_count < config.GetMachineCount() ? node_cpu_count : INT_MAX;
  return {.thread_count = std::min(config.GetPlaneCount(), max_count),
          .reserves_memory = node_cpu_count > 1};
}

DataThread::DataThread(const ClusterConfig& config, MachineId machine, const DataThreadPlan& plan,
                       int index, Node& node, const LinkSet& node_links, ClientServer& clients,
                       PollingPolicy& polling, CpuContention& contention, YieldingPoller poller)
    : config_(config),
      machine_(machine),
      index_(index),
      thread_count_(plan.thread_count),
      node_(node),
      memory_(node.GetMemoryAdmission()),
      node_links_(node_links),
      clients_(clients),
      polling_(polling),
      contention_(contention),
      poller_(std::move(poller)),
      reserve_thread_(ReservePoolMemory, std::cref(config), machine, plan),
      thread_(std::bind_front(&DataThread::Run, this)) {}

DataThread::~DataThread() {
  thread_.request_stop();
  Send({});
}

void DataThread::DeliverOutput(const PollSet& poll_set) {
  if (has_failed_) std::rethrow_exception(failure_);
  for (Batch<PlaneOutput>& batch : output_.Receive(poll_set)) {
    for (PlaneOutput& output : batch.messages)
      node_.HandlePlaneOutput(batch.shard_index, std::move(output), ReadClock());
  }
}

void DataThread::Send(Input input) {
  std::vector<Input> batch;
  batch.push_back(std::move(input));
  input_.Send(std::move(batch));
}

void DataThread::SendConnection(PlaneConnection connection) { Send(std::move(connection)); }

// An idle thread also gets input, so that its stall shows and it checks its connections' progress.
void DataThread::SendInput(Time now) {
  constexpr Duration kMaxInputInterval = std::chrono::milliseconds(500);
  const Time stall_time = now - kMaxInputInterval;
  input_.WaitUntilReceived(stall_time);
  std::vector<Input> input;
  for (int shard_index = index_; shard_index < config_.GetPlaneCount();
       shard_index += thread_count_) {
    Batch<PlaneInput> batch{shard_index, node_.TakePlaneInput(shard_index)};
    if (!batch.messages.empty() || send_time_ <= stall_time) input.emplace_back(std::move(batch));
  }
  if (input.empty()) return;
  send_time_ = now;
  input_.Send(std::move(input));
}

void DataThread::RunTask(const std::function<void(PlaneLinks&)>& task) {
  Task packaged_task([&task](std::deque<Plane>& planes) {
    for (Plane& plane : planes) task(plane.links);
  });
  std::future<void> result = packaged_task.get_future();
  Send(std::move(packaged_task));
  result.wait();
  if (has_failed_) std::rethrow_exception(failure_);
  result.get();
}

void DataThread::Run(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), fmt::format("data-{}", index_).c_str());
  ChunkPool::PreferHugePagesOnThisThread();
  SpliceSender::EnlargeThreadPipe();
  SpliceSender::SetThreadThreshold(kMinSplicedBytes);
  try {
    RunPlanes(stop_token);
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    has_failed_ = true;
  }
  // The node's thread may wait for this one until it has seen the failure.
  PollSet poll_set;
  input_.AddTo(poll_set);
  while (!stop_token.stop_requested()) {
    poll_set.WaitUntil(input_.PrepareToWait() ? kNever : Time{});
    std::ignore = input_.Receive(poll_set);
  }
}

void DataThread::HandleInput(Input& input, std::deque<Plane>& planes) {
  if (auto* batch = std::get_if<Batch<PlaneInput>>(&input)) {
    const Time now = ReadClock();
    for (PlaneInput& message : batch->messages)
      planes[batch->shard_index / thread_count_].state.ApplyInput(std::move(message), now);
  } else if (auto* connection = std::get_if<PlaneConnection>(&input)) {
    PlaneLinks& links = planes[connection->shard_index / thread_count_].links;
    links.AddConnection(std::move(*connection));
  } else if (const auto* layout = std::get_if<PollingLayout>(&input)) {
    poller_.SetLayout(*layout);
  } else if (auto* task = std::get_if<Task>(&input)) {
    (*task)(planes);
  }
}

void DataThread::RunPlanes(const std::stop_token& stop_token) {
  std::set<ConnectionId> unflushed_clients;
  const auto write_to_client = [&](ConnectionId client, ByteView messages, ByteView row) {
    const bool is_written = clients_.WriteToSharedMemory(client, messages, row);
    if (is_written) unflushed_clients.insert(client);
    return is_written;
  };
  std::deque<Plane> planes;
  for (int shard_index = index_; shard_index < config_.GetPlaneCount();
       shard_index += thread_count_) {
    planes.emplace_back(*this, shard_index, write_to_client);
  }
  const auto send_output = [&](Plane& plane) {
    for (const ConnectionId client : std::exchange(unflushed_clients, {}))
      clients_.FlushSharedMemory(client);
    std::vector<PlaneOutput> messages = plane.state.TakeOutput();
    if (messages.empty()) return;
    std::vector<Batch<PlaneOutput>> batches;
    batches.push_back({plane.shard_index, std::move(messages)});
    output_.Send(std::move(batches));
  };
  PollSet poll_set;
  BatchingPolicy batching(/*link_bytes_per_second=*/0, config_.emulates_links, /*nodes_per_cpu=*/0);
  MemoryTrimmer trimmer(MemoryTrimmer::Scope::kThread);
  // The first frame faults in the huge page of this thread's pool, which takes milliseconds.
  std::ignore = planes.front().state.FillFrame(0, 0, ReadClock());
  while (!stop_token.stop_requested()) {
    poll_set.Clear();
    input_.AddTo(poll_set);
    Time deadline = trimmer.GetNextDeadline();
    for (Plane& plane : planes) {
      plane.links.AddTo(poll_set);
      deadline = std::min({deadline, plane.state.GetNextDeadline(), plane.links.GetNextDeadline()});
    }
    const auto is_round_due = [&](Time now) {
      return poll_set.CheckEvents() || input_.HasMessages() || contention_.IsContended(now);
    };
    if (contention_.IsContended(ReadClock()) || !poller_.PollUntil(deadline, is_round_due)) {
      poller_.RestoreTimeSlice();
      std::ignore = poll_set.WaitExactlyUntil(input_.PrepareToWait() ? deadline : Time{});
    }
    for (Input& input : input_.Receive(poll_set)) HandleInput(input, planes);
    Time next_round_time = kNever;
    for (Plane& plane : planes) {
      std::size_t link_bytes = plane.links.Receive(poll_set);
      const Time now = ReadClock();
      plane.state.Poll(now);
      send_output(plane);
      link_bytes += plane.links.Transmit(poll_set);
      send_output(plane);
      contention_.RecordStall(poller_.TakeStallTime(), now);
      const StepProgress progress = plane.state.GetStepProgress();
      const std::size_t open_bytes =
          plane.state.GetOpenTokenCount() * config_.GetPlaneCount() * config_.GetResultRowBytes();
      const bool expects_input =
          polling_.ExpectsPlaneInputAfter({now, link_bytes, open_bytes, progress.minimum_duration});
      poller_.FinishRound(link_bytes, expects_input, now);
      trimmer.FinishRound(link_bytes, now);
      batching.SetLinkRate(plane.links.GetNominalRate() / config_.GetPlaneCount());
      const Time round_time = batching.GetPipelinedRoundTime(link_bytes, now, progress, open_bytes);
      // Only a cheap worker answers in many small batches. Measurements:
      // journal/time-fast-links.md.
      const bool may_wait =
          plane.state.AreCallsCheap() && round_time > now && plane.state.GetNextDeadline() > now;
      next_round_time = std::min(next_round_time, may_wait ? round_time : Time{});
    }
    if (next_round_time != Time{}) std::this_thread::sleep_for(next_round_time - ReadClock());
  }
}

}  // namespace hulmesh
