#include "control/commit/outcome_lookup.h"

#include "control/commit/log_recovery.h"

namespace hulmesh {
namespace {

// The indexes in one request grow from the first number to the second.
constexpr std::uint64_t kFirstPageLength = 16;
constexpr std::uint64_t kMaxPageLength = 1024;

}  // namespace

void OutcomeLookup::FindOutcome(const CallId& call, Handler handler) {
  const Registry& registry = replica_.GetRegistry();
  if (!registry.jobs.IsDecided(call)) return handler(nullptr);
  const std::deque<Outcome>& recent = replica_.GetRecentOutcomes();
  // A job's calls are decided in order.
  const auto found = std::find_if(recent.rbegin(), recent.rend(), [&](const Outcome& outcome) {
    return outcome.call.job == call.job && outcome.call.index <= call.index;
  });
  if (found != recent.rend()) return handler(found->call == call ? &*found : nullptr);
  const StepId first_recent_step = registry.decided_step_count - recent.size();
  if (first_recent_step == registry.format1_step_count) return handler(nullptr);
  SelectIndexPage(lookups_.emplace_back(Lookup{std::move(handler), call}),
                  (first_recent_step - 1) / limits_.archive_chunk_length + 1, kFirstPageLength);
  StartNextRequest();
}

void OutcomeLookup::FindOutcome(StepId step, Handler handler) {
  const Registry& registry = replica_.GetRegistry();
  const Outcome* outcome = replica_.FindRecentOutcome(step);
  if (outcome != nullptr || step >= registry.decided_step_count ||
      step < registry.format1_step_count) {
    return handler(outcome);
  }
  lookups_.push_back({std::move(handler), std::nullopt, step, step / limits_.archive_chunk_length});
  StartNextRequest();
}

void OutcomeLookup::SelectIndexPage(Lookup& lookup, std::uint64_t end_chunk,
                                    std::uint64_t chunk_count) const {
  const Registry& registry = replica_.GetRegistry();
  // Only pinned chunks precede this one, so the page that reaches it takes them too.
  const std::uint64_t first_retained_chunk =
      std::max(registry.retention.GetExpiredStepCount(), registry.format1_step_count) /
      limits_.archive_chunk_length;
  lookup.end_chunk = end_chunk;
  lookup.begin_chunk = end_chunk > first_retained_chunk + chunk_count ? end_chunk - chunk_count : 0;
}

RangeSet OutcomeLookup::ListRetainedChunks() const {
  const Registry& registry = replica_.GetRegistry();
  const auto& skipped_ranges = registry.results.skipped_steps.GetRanges();
  // Before a recovery's first step, even pinned outcomes may be lost.
  const StepId first_step = std::max<StepId>(
      registry.format1_step_count, skipped_ranges.empty() ? 0 : skipped_ranges.back().end);
  const std::uint64_t chunk_length = limits_.archive_chunk_length;
  const RangeSet steps = registry.retention.GetRetainedSteps(registry.decided_step_count);
  RangeSet chunks;
  for (const auto& [begin, end] : steps.GetRanges()) {
    // A recovery by version 0.3.0 has not recorded its skipped steps.
    if (end <= first_step || end - std::max(begin, first_step) > kStepGap) continue;
    const RangeSet::Range range{
        std::max(begin, first_step) / chunk_length,
        std::min(end + chunk_length - 1, registry.decided_step_count) / chunk_length};
    chunks.InsertRange(range);
  }
  return chunks;
}

void OutcomeLookup::DeferFirstLookup() {
  lookups_.splice(lookups_.end(), lookups_, lookups_.begin());
  retry_time_ = now_ + EtcdCall::kRetryInterval;
}

void OutcomeLookup::Poll() {
  etcd_call_.Poll(now_);
  if (now_ < retry_time_) return;
  retry_time_ = kNever;
  StartNextRequest();
}

void OutcomeLookup::StartNextRequest() {
  if (etcd_call_.IsBusy() || lookups_.empty() || retry_time_ != kNever) return;
  const Lookup& lookup = lookups_.front();
  etcd_call_.Start({.reads = {lookup.chunk ? KeyRange{MakeKey(KeySpace::kArchive, *lookup.chunk)}
                                           : MakeKeyRange(KeySpace::kIndex, lookup.begin_chunk,
                                                          lookup.end_chunk)}},
                   now_);
}

void OutcomeLookup::HandleEtcdResponse(const EtcdResponse& response) {
  if (!etcd_call_.AcceptResponse(response)) return;
  if (const std::optional<std::uint64_t> chunk = lookups_.front().chunk) {
    if (response.values.empty() && ListRetainedChunks().Contains(*chunk)) return DeferFirstLookup();
    HandleChunk(*chunk, response.values.empty()
                            ? std::vector<Outcome>{}
                            : Decode<std::vector<Outcome>>(response.values[0].value));
  } else {
    HandleIndexPage(response.values);
  }
  StartNextRequest();
}

void OutcomeLookup::HandleIndexPage(const std::vector<KeyValue>& indexes) {
  Lookup& first = lookups_.front();
  bool has_passed_first_call = first.begin_chunk == 0;
  for (const auto& [key, value] : indexes) {
    for (const CallRange& range : Decode<std::vector<CallRange>>(value)) {
      for (Lookup& lookup : lookups_) {
        if (!lookup.call || lookup.call->job != range.job) continue;
        if (lookup.call->index < range.begin_index) continue;
        if (lookup.call->index < range.end_index) lookup.chunk = ParseKeyNumber(key);
        has_passed_first_call |= &lookup == &first;
      }
    }
  }
  if (first.chunk) return;
  RangeSet found_chunks;
  for (const KeyValue& index : indexes) found_chunks.Insert(ParseKeyNumber(index.key));
  const RangeSet retained_chunks = ListRetainedChunks();
  for (const auto& [begin, end] : retained_chunks.GetRanges()) {
    for (auto chunk = std::max(begin, first.begin_chunk); chunk < std::min(end, first.end_chunk);
         ++chunk) {
      if (!found_chunks.Contains(chunk)) return DeferFirstLookup();
    }
  }
  if (!has_passed_first_call) {
    SelectIndexPage(first, first.begin_chunk,
                    std::min(kMaxPageLength, 4 * (first.end_chunk - first.begin_chunk)));
    return;
  }
  const Handler handler = std::move(first.handler);
  lookups_.pop_front();
  handler(nullptr);
}

void OutcomeLookup::HandleChunk(std::uint64_t chunk, const std::vector<Outcome>& outcomes) {
  // A handler may begin another lookup.
  std::list<Lookup> answered;
  for (auto next = lookups_.begin(); next != lookups_.end();) {
    const auto lookup = next++;
    if (lookup->chunk == chunk) answered.splice(answered.end(), lookups_, lookup);
  }
  for (const Lookup& lookup : answered) {
    const auto found = std::ranges::find_if(outcomes, [&](const Outcome& outcome) {
      return lookup.call ? outcome.call == *lookup.call : outcome.step == lookup.step;
    });
    lookup.handler(found == outcomes.end() ? nullptr : &*found);
  }
}

}  // namespace hulmesh
