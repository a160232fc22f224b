// Frames and client messages: edits the traffic of a simulated cluster of production nodes, so that
// Node::HandleLinkBytes and Node::HandleClientBytes get the input in the middle of real steps.
#include "base/hash.h"
#include "protocol/link_records.h"
#include "tools/fuzz/fuzz_input.h"
#include "tools/simulator/job_launcher.h"
#include "tools/simulator/random_requests.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// No target may cause undefined behavior, a failed check or an allocation without bound.
enum class Target {
  kDamagedFrame,   // The checksum is stale. All promises must still hold.
  kForgedFrame,    // The checksum is valid. Results may be wrong, and a node may stop itself.
  kClientMessage,  // The client's step may fail, but no node may stop.
  kMaxValue = kClientMessage,
};

constexpr std::uint64_t kSetupCount = 32;
constexpr int kMaxEditCount = 4;
constexpr Duration kStageTimeout = 700ms;  // A stage without edits takes about 50 ms.

// Selects the messages to edit: each edit follows a number of unchanged messages.
class EditSchedule {
 public:
  explicit EditSchedule(FuzzedDataProvider& input)
      : input_(input), remaining_edit_count_(input.ConsumeIntegralInRange(1, kMaxEditCount)) {
    DrawSkipCount();
  }

  bool TakeEdit() {
    if (skip_count_-- > 0 || remaining_edit_count_ == 0 || input_.remaining_bytes() == 0) {
      return false;
    }
    --remaining_edit_count_;
    DrawSkipCount();
    return true;
  }

 private:
  void DrawSkipCount() {
    const int maximum = input_.PickValueInArray({3, 25, 200});
    skip_count_ = input_.ConsumeIntegralInRange(0, maximum);
  }

  FuzzedDataProvider& input_;
  int remaining_edit_count_;
  int skip_count_ = 0;
};

// Edits single records, and repairs their sizes and the frame's size and checksum.
void ForgeFrame(FuzzedDataProvider& input, EditSchedule& schedule, Bytes& frame) {
  Bytes forged(frame.begin(), frame.begin() + sizeof(FrameHeader));
  for (ByteView records = ByteView(frame).subspan(sizeof(FrameHeader)); !records.empty();) {
    const ByteView record = TakeRecord(records);
    RecordType type = LoadUnaligned<RecordHeader>(record.data()).GetType();
    Bytes body(record.begin() + sizeof(RecordHeader), record.end());
    if (type != RecordType::kPadding && schedule.TakeEdit()) {
      if (input.ConsumeIntegralInRange(0, 15) == 15) {
        type = static_cast<RecordType>(input.ConsumeIntegralInRange(0, 15));
      } else {
        ApplyEdit(input, body);
      }
    }
    const RecordHeader header(type, sizeof(RecordHeader) + body.size());
    Writer(forged).Write(std::bit_cast<std::uint32_t>(header));
    forged.insert(forged.end(), body.begin(), body.end());
  }
  auto header = LoadUnaligned<FrameHeader>(forged.data());
  header.size = static_cast<std::uint32_t>(forged.size());
  StoreUnaligned(forged.data(), header);
  StoreUnaligned(forged.data(), ComputeFrameChecksum(forged));
  frame = std::move(forged);
}

// Edits the type and fields of single messages, and repairs their sizes.
void ForgeClientMessages(FuzzedDataProvider& input, EditSchedule& schedule, Bytes& bytes) {
  Bytes forged;
  ByteView remaining = bytes;
  while (const auto message = TakeClientMessage(remaining)) {
    Bytes content(message->body.data() - 1, message->body.data() + message->body.size());
    if (schedule.TakeEdit()) ApplyEdit(input, content);
    Writer(forged).Write(content);
  }
  forged.insert(forged.end(), remaining.begin(), remaining.end());
  bytes = std::move(forged);
}

RandomSetup MakeSetup(Scheduler& scheduler) {
  RandomSetup setup = DrawSetup(scheduler, std::array{4, 1, 1});
  for (ProcessSetup& process : setup.processes) {
    process.caller.pass_length = 2;
    process.caller.max_think_time = 50ms;
  }
  setup.config.hidden_size = std::min(setup.config.hidden_size, 160);
  setup.max_token_count = 3;
  setup.max_load_time = 1ms;
  setup.caller_fault_probability = 0;
  return setup;
}

void RunSteps(SimulatedCluster& cluster, SimulatedRequester& requester, const RandomSetup& setup,
              PromiseChecker& checker) {
  Scheduler& scheduler = cluster.GetScheduler();
  JobLauncher launcher(cluster, requester, setup, checker);
  RandomRequests requests(cluster, requester, checker);
  for (std::size_t slot = 0; slot < setup.processes.size(); ++slot) launcher.StartProcess(slot);
  scheduler.RunUntil([&] { return launcher.HasProgress({}); }, 2 * kStageTimeout);
  requests.AuditResults();
  scheduler.RunUntil([&] { return requester.GetAnsweredCount() == requester.GetRequestCount(); },
                     kStageTimeout);
  // A new epoch and the repair of copies consume the state that the edits have left.
  cluster.KillMachine(0);
  scheduler.RunFor(200ms);
}

void FuzzNodes(FuzzedDataProvider& input) {
  const auto target = input.ConsumeEnum<Target>();
  Scheduler scheduler(input.ConsumeIntegralInRange<std::uint64_t>(1, kSetupCount), nullptr);
  const RandomSetup setup = MakeSetup(scheduler);
  SimulatedCluster cluster(scheduler, setup.config, setup.options);
  SimulatedRequester requester(cluster);
  PromiseChecker checker(cluster, requester);
  cluster.on_process_error = [&](MachineId machine, const Error& error) {
    HULMESH_CHECK(target == Target::kForgedFrame, "machine {} stopped: {}", machine, error.what());
  };

  EditSchedule schedule(input);
  if (target == Target::kClientMessage) {
    cluster.edit_client_bytes = [&](Bytes& bytes) { ForgeClientMessages(input, schedule, bytes); };
  } else if (target == Target::kForgedFrame) {
    cluster.edit_frame = [&](Bytes& frame) { ForgeFrame(input, schedule, frame); };
  } else {
    cluster.edit_frame = [&](Bytes& frame) {
      if (schedule.TakeEdit()) ApplyEdit(input, frame);
      if (frame.empty()) frame.push_back(0);
    };
  }

  try {
    RunSteps(cluster, requester, setup, checker);
  } catch (const Error& error) {
    // The simulated clients and the checker throw when they see the effect of an edit.
    HULMESH_CHECK(target != Target::kDamagedFrame, "a damaged frame had an effect: {}",
                  error.what());
  }
}

}  // namespace
}  // namespace hulmesh

HULMESH_DEFINE_FUZZER(hulmesh::FuzzNodes)
