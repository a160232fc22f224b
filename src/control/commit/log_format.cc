#include "control/commit/log_format.h"

#include <array>

namespace hulmesh {
namespace {

const char* GetPrefix(KeySpace space) {
  constexpr std::array kPrefixes{"log/", "snapshot/", "archive/", "index/", "events/", "slow/"};
  return kPrefixes[static_cast<std::size_t>(space)];
}

// The fields that follow the outcomes. A snapshot may end before any of them, so new ones go last.
template <typename Snapshot>
auto TieTrailingFields(Snapshot& snapshot) {
  auto& registry = snapshot.registry;
  return std::tie(
      snapshot.step_times,  // The last one in format version 2.
      registry.results.job_absences, registry.results.forgotten_release_end,
      registry.jobs.abandoned_calls, registry.retention.member_pins, registry.jobs.two_call_jobs,
      registry.results.skipped_steps, snapshot.unused_weight_states,
      registry.placements.drained_machines, registry.placements.last_computed_request,
      registry.placements.has_only_drain_changes, registry.static_experts, registry.repairs,
      registry.setting_overrides, registry.joined_machines, registry.jobs.first_starts,
      registry.jobs.iterations, registry.recovery_position, registry.jobs.recovered_jobs,
      registry.placements.stoppable_machines, registry.placements.pinned_experts);
}

}  // namespace

std::string MakeKey(KeySpace space, std::uint64_t number) {
  return fmt::format("{}{:020}", GetPrefix(space), number);
}

std::string MakeSnapshotKey(LogPosition position, std::uint64_t offset) {
  return fmt::format("{}/{:020}", MakeKey(KeySpace::kSnapshot, position), offset);
}

KeyRange MakeKeyRange(KeySpace space, std::uint64_t begin, std::uint64_t end) {
  return {MakeKey(space, begin), MakeKey(space, end)};
}

std::uint64_t ParseKeyNumber(const std::string& key) {
  return std::stoull(key.substr(key.find('/') + 1));
}

Bytes EncodeHead(const LogHead& head) {
  return head.cursor.position == 0 ? Bytes{} : Encode(kLogFormatVersion, head);
}

std::uint32_t ReadFormatVersion(ByteView value) { return Reader(value).Take<std::uint32_t>(); }

LogHead DecodeHead(ByteView value) {
  const std::uint32_t version = ReadFormatVersion(value);
  Require<Error>(version >= 2 && version <= kLogFormatVersion,
                 "etcd holds format version={}; this program reads 1 to {}", version,
                 kLogFormatVersion);
  return Decode<LogHead>(value.subspan(sizeof(version)));
}

void StepDurations::CountPending(Microseconds commit_microseconds) {
  for (const std::uint64_t microseconds : pending) {
    histogram.AddStep(microseconds + commit_microseconds);
  }
  pending.clear();
}

Bytes EncodeSnapshot(const LogSnapshot& snapshot) {
  return std::apply(
      [&](const auto&... fields) {
        return Encode(snapshot.log_hash, snapshot.registry, snapshot.outcomes, fields...);
      },
      TieTrailingFields(snapshot));
}

LogSnapshot DecodeSnapshot(ByteView value) {
  Reader reader(value);
  LogSnapshot snapshot{reader.Take<std::uint64_t>(), reader.Take<Registry>(),
                       reader.Take<std::vector<Outcome>>()};
  const auto read_if_present = [&](auto& field) {
    if (!reader.GetRemainingBytes().empty()) reader.Read(field);
  };
  std::apply([&](auto&... fields) { (read_if_present(fields), ...); }, TieTrailingFields(snapshot));
  Require<CorruptData>(reader.GetRemainingBytes().empty(), "a snapshot has {} trailing bytes",
                       reader.GetRemainingBytes().size());
  return snapshot;
}

LogCursor ComputeEndCursor(const LogBatch& batch, ByteView encoded_batch) {
  LogCursor cursor{batch.base.position + batch.entries.size(), batch.base.decided_step_count,
                   HashBytes(encoded_batch)};
  for (const LogEntry& entry : batch.entries) {
    if (std::holds_alternative<CallDecided>(entry)) ++cursor.decided_step_count;
    if (const auto* upgrade = std::get_if<FormatUpgraded>(&entry)) {
      cursor.decided_step_count = upgrade->decided_step_count;
    }
  }
  return cursor;
}

std::optional<LogBatch> FindProposedBatch(const EtcdRequest& request) {
  for (const KeyValue& put : request.puts) {
    if (put.key.starts_with(GetPrefix(KeySpace::kLog))) return Decode<LogBatch>(put.value);
  }
  return std::nullopt;
}

}  // namespace hulmesh
