#include "runtime/data_thread.h"

#include <pthread.h>

#include <set>

#include "io/memory_usage.h"
#include "io/splice_sender.h"
#include "net/link/heartbeat_channel.h"
#include "runtime/memory_trimmer.h"

namespace hulmesh {
namespace {

// Spares the first step, and the first one after a pause, its page faults. The data threads of a
// host take at most a sixteenth of its available memory. Measurements: journal/first-step.md.
void ReservePoolMemory(const std::stop_token& stop_token, const ClusterConfig& config,
                       MachineId machine) {
  constexpr std::size_t kReservedRowCount = 2048;
  const int node_count = CountHostNodes(config, machine);
  try {
    ChunkPool::ReserveMemory(
        std::min(kReservedRowCount * config.GetResultRowBytes(),
                 MeasureAvailableMemory() / 16 / node_count / config.data_thread_count),
        stop_token);
  } catch (const std::bad_alloc&) {
    // The reserve affects only speed.
  }
}

}  // namespace

DataThread::DataThread(const ClusterConfig& config, MachineId machine, int shard_index, Node& node,
                       const LinkSet& node_links, ClientServer& clients, PollingPolicy& polling,
                       CpuContention& contention, YieldingPoller poller)
    : config_(config),
      machine_(machine),
      shard_index_(shard_index),
      node_(node),
      memory_(node.GetMemoryAdmission()),
      node_links_(node_links),
      clients_(clients),
      polling_(polling),
      contention_(contention),
      poller_(std::move(poller)),
      reserve_thread_(ReservePoolMemory, std::cref(config), machine),
      thread_(std::bind_front(&DataThread::Run, this)) {}

DataThread::~DataThread() {
  thread_.request_stop();
  Send({});
}

void DataThread::DeliverOutput(const PollSet& poll_set) {
  if (has_failed_) std::rethrow_exception(failure_);
  for (PlaneOutput& output : output_.Receive(poll_set))
    node_.HandlePlaneOutput(shard_index_, std::move(output), ReadClock());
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
  std::vector<PlaneInput> input = node_.TakePlaneInput(shard_index_);
  if (input.empty() && send_time_ > stall_time) return;
  send_time_ = now;
  Send(std::move(input));
}

void DataThread::RunTask(std::function<void(PlaneLinks&)> task) {
  Task packaged_task(std::move(task));
  std::future<void> result = packaged_task.get_future();
  Send(std::move(packaged_task));
  result.wait();
  if (has_failed_) std::rethrow_exception(failure_);
  result.get();
}

void DataThread::Run(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), fmt::format("data-{}", shard_index_).c_str());
  ChunkPool::PreferHugePagesOnThisThread();
  SpliceSender::EnlargeThreadPipe();
  try {
    RunPlane(stop_token);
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

void DataThread::RunPlane(const std::stop_token& stop_token) {
  std::set<ConnectionId> unflushed_clients;
  const auto write_to_client = [&](ConnectionId client, ByteView messages, ByteView row) {
    const bool is_written = clients_.WriteToSharedMemory(client, messages, row);
    if (is_written) unflushed_clients.insert(client);
    return is_written;
  };
  ShardPlane plane(config_, machine_, shard_index_, memory_, ReadClock(), write_to_client);
  const auto send_output = [&] {
    for (const ConnectionId client : std::exchange(unflushed_clients, {}))
      clients_.FlushSharedMemory(client);
    output_.Send(plane.TakeOutput());
  };
  PlaneLinks links(config_, node_links_, plane);
  PollSet poll_set;
  const BatchingPolicy batching(config_.link_bytes_per_second / config_.GetPlaneCount(),
                                config_.emulates_links, /*nodes_per_cpu=*/0);
  MemoryTrimmer trimmer(MemoryTrimmer::Scope::kThread);
  // The first frame faults in the huge page of this thread's pool, which takes milliseconds.
  std::ignore = plane.FillFrame(0, 0, ReadClock());
  const auto handle_input = [&](Input& input) {
    if (auto* batch = std::get_if<std::vector<PlaneInput>>(&input)) {
      const Time now = ReadClock();
      for (PlaneInput& message : *batch) plane.ApplyInput(std::move(message), now);
    } else if (auto* connection = std::get_if<PlaneConnection>(&input)) {
      links.AddConnection(std::move(*connection));
    } else if (auto* task = std::get_if<Task>(&input)) {
      (*task)(links);
    }
  };
  while (!stop_token.stop_requested()) {
    poll_set.Clear();
    input_.AddTo(poll_set);
    links.AddTo(poll_set);
    const Time deadline =
        std::min({plane.GetNextDeadline(), links.GetNextDeadline(), trimmer.GetNextDeadline()});
    const auto is_round_due = [&](Time now) {
      return poll_set.CheckEvents() || input_.HasMessages() || contention_.IsContended(now);
    };
    if (contention_.IsContended(ReadClock()) || !poller_.PollUntil(deadline, is_round_due)) {
      poller_.RestoreTimeSlice();
      std::ignore = poll_set.WaitExactlyUntil(input_.PrepareToWait() ? deadline : Time{});
    }
    for (Input& input : input_.Receive(poll_set)) handle_input(input);
    std::size_t link_bytes = links.Receive(poll_set);
    const Time now = ReadClock();
    plane.Poll(now);
    send_output();
    link_bytes += links.Transmit(poll_set);
    send_output();
    contention_.RecordStall(poller_.TakeStallTime(), now);
    const StepProgress progress = plane.GetStepProgress();
    const std::size_t open_bytes =
        plane.GetOpenTokenCount() * config_.GetPlaneCount() * config_.GetResultRowBytes();
    const bool expects_input =
        polling_.ExpectsPlaneInputAfter({now, link_bytes, open_bytes, progress.minimum_duration});
    poller_.FinishRound(link_bytes, expects_input, now);
    trimmer.FinishRound(link_bytes, now);
    const Time round_time = batching.GetPipelinedRoundTime(link_bytes, now, progress, open_bytes);
    // Only a cheap worker answers in many small batches. Measurements: journal/time-fast-links.md.
    if (plane.AreCallsCheap() && round_time > now && plane.GetNextDeadline() > now)
      std::this_thread::sleep_for(round_time - ReadClock());
  }
}

}  // namespace hulmesh
