#include "control/commit/log_recovery.h"

#include <algorithm>

#include "control/commit/history_writer.h"
#include "control/commit/outcome_archive.h"

namespace hulmesh {
namespace {

// Each is more than a cluster uses in a year.
constexpr LogPosition kPositionGap = 10 * kStepGap;
constexpr Epoch kEpochGap = 5'000'000;
// A machine never joins a log that has another record for its epoch, so members start apart.
constexpr Epoch kEpochsPerMember = kEpochGap / (1 + kEtcdMemberCount);
// A member that has missed an earlier recovery would skip to the same numbers. So each number also
// has a minimum that grows with the wall clock, faster than a cluster uses it.
constexpr UnixMilliseconds kClockOrigin = 1'735'689'600'000;  // 2025-01-01.
constexpr std::uint64_t kMaxClockSeconds = 3'000'000'000;     // Leaves epochs for 100 recoveries.
constexpr LogPosition kPositionsPerSecond = 2'560'000;
// Steps and jobs are divided into partitions, which belong to the members in turn. Each has room
// for all times, so of two recoveries in one partition the later starts above what the earlier has
// used. Step numbers stay below 2^53, and so exact in JSON, for at least 29 recoveries.
constexpr StepId kStepsPerSecond = 32'000;
constexpr std::uint64_t kPartitionSize = 100'000'000'000'000;
static_assert(kMaxClockSeconds * kStepsPerSecond + 2 * kStepGap + kStepGap <= kPartitionSize);
// A process draws an odd incarnation, so none takes the recovery's epoch for its own.
constexpr std::uint64_t kAbsentIncarnation = 2;

// Returns a number that is more than `gap` above `number`, and at least `minimum`.
template <typename Number>
Number SkipNumbers(Number number, Number gap, std::uint64_t minimum) {
  return std::max<Number>((number / gap + 2) * gap, minimum);
}

// Returns a step or job number that is more than kStepGap above `number`. A recovery from another
// member returns a number of another partition.
std::uint64_t SkipToUnusedNumber(std::uint64_t number, std::uint64_t seconds, int member) {
  std::uint64_t member_number = member * kPartitionSize + 2 * kStepGap + seconds * kStepsPerSecond;
  while (member_number <= number + kStepGap) member_number += kEtcdMemberCount * kPartitionSize;
  return member_number;
}

Registry MakeRecoveredRegistry(Registry registry, UnixMilliseconds now, int member_index) {
  const std::uint64_t seconds = std::max<UnixMilliseconds>(now - kClockOrigin, 0) / 1000;
  Require<Error>(seconds <= kMaxClockSeconds, "this host's clock is past the year 2120; set it");
  EpochRecord record = registry.epochs.GetLatestRecord();
  const std::uint64_t known_step_count = registry.decided_step_count;
  registry.position = SkipNumbers(registry.position, kPositionGap, seconds * kPositionsPerSecond);
  registry.decided_step_count = SkipToUnusedNumber(known_step_count, seconds, member_index);
  registry.jobs.EndAllJobs(SkipToUnusedNumber(registry.jobs.GetNextJobId(), seconds, member_index));
  registry.recovery_position = registry.position;
  registry.workers.DetachWorkers(registry.workers.GetAttachedMachines(), registry.position);
  const auto machine_count = static_cast<int>(record.machines.size());
  registry.results.SkipSteps({known_step_count, registry.decided_step_count}, machine_count);
  registry.repairs.ForgetPeriods(machine_count);
  // Readers of the archive stop at the expired steps, and so never walk through the gap.
  // The pin includes the gap, whose outcomes may be imported later.
  registry.retention.PinOutcomes(registry.members, registry.decided_step_count);
  registry.retention.ApplyEntry(
      {registry.decided_step_count},
      {registry.position, registry.decided_step_count, registry.serving_milliseconds}, {});

  record.epoch = SkipNumbers(record.epoch, kEpochGap, seconds) + member_index * kEpochsPerMember;
  record.base = {registry.position, registry.decided_step_count};
  record.machines.UpdateEach([](MemberRecord& member) {
    if (member.incarnation != 0) member.incarnation = kAbsentIncarnation;
  });
  registry.ApplyEntry(record);
  return registry;
}

}  // namespace

LogRecovery PlanLogRecovery(const LogLimits& limits, const LogReplica& replica, LogHead head,
                            UnixMilliseconds now, int member) {
  Require<Error>(replica.GetRegistry().epochs.GetLatestRecord().epoch != 0,
                 "the member has no epoch of format version 2 or later");
  const std::uint64_t known_step_count = head.cursor.decided_step_count;
  const Registry registry = MakeRecoveredRegistry(replica.GetRegistry(), now, member);
  HULMESH_CHECK(registry.decided_step_count % limits.archive_chunk_length == 0,
                "step={} does not begin a chunk", registry.decided_step_count);
  head.epoch = registry.epoch;
  head.cursor = {registry.position, registry.decided_step_count, HashBytes(Encode(head, now))};
  const Bytes snapshot =
      EncodeSnapshot({head.cursor.hash, registry, {}, replica.GetStepDurations()});
  head.first_position = head.snapshot_position = registry.position;
  head.snapshot_bytes = snapshot.size();
  head.bytes_since_snapshot = 0;

  LogRecovery recovery{.next_step = registry.decided_step_count};
  for (std::size_t offset = 0; offset < snapshot.size(); offset += limits.snapshot_part_bytes) {
    const ByteView part = ByteView(snapshot).subspan(
        offset, std::min(limits.snapshot_part_bytes, snapshot.size() - offset));
    recovery.requests.push_back(
        {.puts = {{MakeSnapshotKey(registry.position, offset), {part.begin(), part.end()}}}});
  }
  EtcdRequest& request = recovery.requests.emplace_back();
  AppendIncompleteChunk(limits, replica, request);
  request.deletions = {MakeKeyRange(KeySpace::kLog, 0, registry.position),
                       MakeKeyRange(KeySpace::kSnapshot, 0, registry.position)};
  HistoryWriter history(limits);
  history.AddEvent(
      {now, EventKind::kRecovery,
       fmt::format("etcd was recovered from one member; the outcomes from step {} on are lost, and "
                   "the next step is {}",
                   known_step_count, recovery.next_step)},
      {});
  history.AppendWrites({}, head, request);
  request.puts.push_back({kHeadKey, EncodeHead(head)});
  return recovery;
}

}  // namespace hulmesh
