#include "tools/bench/timeline_recorder.h"

#include "base/check.h"
#include "io/clock.h"
#include "operations/cluster/process.h"

namespace hulmesh {
namespace {

using Json = nlohmann::json;

// A sample of a machine takes about 0.1 ms of CPU time.
constexpr std::size_t kMaxSampledMachineCount = 32;

// Returns, by thread id: the name, the state, and the nanoseconds on a CPU and in a run queue.
Json ReadThreads(pid_t pid) {
  Json threads = Json::object();
  std::error_code error;  // The process may have ended.
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
    std::string id, name, state;
    std::uint64_t run_time = 0, queue_time = 0;
    if (std::ifstream(task.path() / "stat") >> id >> name >> state &&
        std::ifstream(task.path() / "schedstat") >> run_time >> queue_time) {
      threads[id] = {name, state, run_time, queue_time};
    }
  }
  return threads;
}

Json ListSentBytes(const NodeReport& report) {
  Json bytes = Json::array();
  for (const PortReport& port : report.ports) bytes.push_back(port.socket_bytes);
  return bytes;
}

}  // namespace

TimelineRecorder::TimelineRecorder(const StateDirectory& state_directory,
                                   const std::filesystem::path& path, Duration sample_interval)
    : state_directory_(state_directory),
      local_machines_(ListLocalMachines(state_directory)),
      sample_interval_(sample_interval),
      file_(path),
      probe_(state_directory) {
  Require(file_.is_open(), "--timeline {} cannot be written", path.string());
}

void TimelineRecorder::StartSampling() {
  // An odd stride spreads the machines over all axes of a torus with even sizes.
  const std::size_t stride = local_machines_.size() / kMaxSampledMachineCount | 1U;
  std::vector<MachineId> machines;
  for (std::size_t index = step_count_++ % stride; index < local_machines_.size(); index += stride)
    machines.push_back(local_machines_[index]);
  samples_ = Json::array();
  TakeSample(machines);
  thread_ = std::jthread([this, machines](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(sample_interval_);
      TakeSample(machines);
    }
  });
}

void TimelineRecorder::TakeSample(std::span<const MachineId> machines) {
  const auto reports = probe_.SendCommand(AdminCommand::kReport, machines);
  for (const MachineId machine : machines) {
    const std::optional<NodeReport>& report = reports[machine];
    const auto process = FindProcess(state_directory_.GetNodePidPath(machine));
    if (!report || !process) continue;
    samples_.push_back(
        {{"machine", machine},
         {"time", ConvertToSeconds(ReadClock())},
         {"pid", process->pid},
         {"threads", ReadThreads(process->pid)},
         {"sent_bytes", ListSentBytes(*report)},
         {"queued_bytes",
          std::ranges::max(report->ports, {}, &PortReport::queued_bytes).queued_bytes}});
  }
}

void TimelineRecorder::WriteStep(std::uint64_t step, Time submission_time,
                                 Time acknowledgement_time, const CounterSample& first,
                                 const CounterSample& last) {
  thread_ = {};
  Json machines = Json::array();
  for (const MachineId machine : local_machines_) {
    const std::optional<NodeReport>& earlier = first.reports[machine];
    const std::optional<NodeReport>& later = last.reports[machine];
    if (!earlier || !later) continue;
    const CallTimes& times = later->status.latest_call_times;
    if (times.start < submission_time) continue;  // It was not in the step.
    machines.push_back({{"machine", machine},
                        {"start", ConvertToSeconds(times.start)},
                        {"tokens", ConvertToSeconds(times.tokens)},
                        {"confirmation", ConvertToSeconds(times.confirmation)},
                        {"initial_sent_bytes", ListSentBytes(*earlier)},
                        {"sent_bytes", ListSentBytes(*later)}});
  }
  file_ << Json{{"step", step},
                {"submission", ConvertToSeconds(submission_time)},
                {"acknowledgement", ConvertToSeconds(acknowledgement_time)},
                {"machines", machines},
                {"samples", samples_}}
        << std::endl;  // NOLINT(performance-avoid-endl): a failed run keeps its lines.
}

}  // namespace hulmesh
