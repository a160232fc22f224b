#include "tools/bench/bench_step.h"

#include "base/parallel.h"

namespace hulmesh {
namespace {

using Json = nlohmann::ordered_json;

double GetSeconds(StepTimes::TimePoint start, StepTimes::TimePoint end) {
  return ConvertToSeconds(end - start);
}

// All parts but the upload are consecutive and add up to the step's time.
Json MakeTimeBreakdown(const StepTimes& times) {
  return {{"upload_seconds", GetSeconds(times.submitted, times.upload_end)},
          {"first_result_seconds", GetSeconds(times.submitted, times.first_result_row)},
          {"transfer_seconds", GetSeconds(times.first_result_row, times.last_result_row)},
          {"backup_and_commit_seconds", GetSeconds(times.last_result_row, times.first_notice)},
          {"announcement_seconds", GetSeconds(times.first_notice, times.acknowledged)}};
}

// Adds the result of a job with higher ranks. The number and the times are those of the slowest
// job, from the first submission on.
void MergeResult(StepResult other, StepResult& result) {
  std::ranges::move(other.outputs, std::back_inserter(result.outputs));
  std::ranges::copy(other.lost_ranks, std::back_inserter(result.lost_ranks));
  if (other.times.acknowledged <= result.times.acknowledged) return;
  other.times.submitted = result.times.submitted;
  result.times = other.times;
  result.step = other.step;
}

}  // namespace

BenchStep::BenchStep(const ClusterConfig& config, const std::vector<MachineId>& ranks)
    : config_(config), ranks_(ranks), buffers_(ranks.size()) {}

void BenchStep::Prepare(std::uint64_t step, StepTokens tokens,
                        const TokenValueGenerator& generator) {
  step_ = step;
  tokens_ = std::move(tokens);
  result_.reset();
  injected_faults_.clear();
  RunInParallel(ranks_.size(), [&](std::size_t index) {
    const std::size_t token_count = tokens_.GetTokenCount(ranks_[index]);
    RankBuffers& buffers = buffers_[index];
    // Batch sizes may vary widely, and keeping the largest of each rank would exceed the budget.
    if (buffers.output.capacity() > token_count * config_.hidden_size) buffers = {};
    generator.GenerateValues(step, ranks_[index], token_count, buffers.values);
    buffers.output.resize(token_count * config_.hidden_size);
  });
}

void BenchStep::Submit(BenchClients& clients, const MachineSet& sources, Timeout timeout,
                       std::unique_ptr<FaultInjector> injector) {
  RemoveTokensOfDeadMachines(sources, tokens_);
  std::vector<TokenBatch> batches;
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    const MachineId rank = ranks_[index];
    if (tokens_.GetTokenCount(rank) == 0) continue;
    batches.push_back({.rank = rank,
                       .token_count = tokens_.GetTokenCount(rank),
                       .rows = std::as_bytes(std::span(buffers_[index].values.rows)),
                       .expert_ids = std::span<const ExpertId>(tokens_.expert_ids[rank]),
                       .weights = buffers_[index].values.weights,
                       .output = buffers_[index].output});
  }
  StepOptions options{.layer = tokens_.layer, .timeout = timeout, .allow_refused = true};
  injector_ = std::move(injector);
  if (injector_) {
    options.on_progress = std::bind_front(&FaultInjector::ReportProgress, injector_.get());
  }
  times_.submitted = std::chrono::steady_clock::now();
  std::span<const TokenBatch> remaining = batches;
  for (BenchClients::Job& job : clients.GetJobs()) {
    const std::size_t count =
        std::ranges::upper_bound(remaining, job.ranks.back(), {}, &TokenBatch::rank) -
        remaining.begin();
    pending_steps_.push_back(job.client.Submit(remaining.first(count), options));
    remaining = remaining.subspan(count);
  }
}

void BenchStep::WaitForOutputs() {
  try {
    for (PendingStep& step : pending_steps_) step.GetOutputs();
  } catch (const Error&) {
    // Having thrown lets the following steps succeed.
  }
}

void BenchStep::Wait() {
  try {
    StepResult result = pending_steps_.front().Wait();
    for (PendingStep& step : std::span(pending_steps_).subspan(1)) MergeResult(step.Wait(), result);
    result_ = std::move(result);
    times_ = result_->times;
  } catch (const Error& error) {
    times_.acknowledged = std::chrono::steady_clock::now();
    failure_reason_ = error.what();
    is_outcome_unknown_ = dynamic_cast<const OutcomeUnknown*>(&error) != nullptr;
  }
  pending_steps_.clear();
  if (injector_) injected_faults_ = injector_->Finish();
}

MachineSet BenchStep::GetLostRanks() const {
  MachineSet ranks;
  if (result_) {
    for (const int rank : result_->lost_ranks) ranks.Insert(rank);
  }
  return ranks;
}

StepRecord BenchStep::MakeRecord() const {
  StepRecord record{.step = step_,
                    .layer = tokens_.layer,
                    .is_acknowledged = IsAcknowledged(),
                    .step_seconds = GetSeconds(times_.submitted, times_.acknowledged)};
  for (const MachineId rank : ranks_) record.token_count += tokens_.GetTokenCount(rank);
  if (result_) {
    record.is_durable = result_->step != kNoStep;
    record.extra_fields = {{"cluster_step", record.is_durable ? Json(result_->step) : Json()},
                           {"lost_ranks", result_->lost_ranks},
                           {"time_breakdown", MakeTimeBreakdown(times_)}};
  } else {
    record.failure_reason = failure_reason_;
  }
  for (const InjectedFault& fault : injected_faults_) {
    record.extra_fields["fault_times"].push_back(
        {{"fault", FormatScheduledFault(fault.scheduled)},
         {"start_seconds", GetSeconds(times_.submitted, fault.start_time)},
         {"end_seconds", GetSeconds(times_.submitted, fault.end_time)},
         {"in_flight", fault.start_time < times_.acknowledged}});
  }
  return record;
}

CheckResult BenchStep::CheckResults(
    const Placement& placement, std::span<const std::shared_ptr<const Placement>> other_placements,
    const MemberBounds& members, const ExpertOracle& oracle) {
  const MachineSet lost_ranks = GetLostRanks();
  // The refusals of other hosts' ranks are not known here, so they are taken from the membership.
  StepTokens served_tokens = tokens_;
  ClearRefusedTokens(placement, MachineSet::MakeFull(config_.GetMachineCount()) - lost_ranks,
                     served_tokens);
  std::vector<CheckResult> rank_results(ranks_.size());
  RunInParallel(ranks_.size(), [&](std::size_t index) {
    const MachineId rank = ranks_[index];
    if (!result_ || lost_ranks.Contains(rank)) {
      rank_results[index].counts.lost_count = tokens_.GetTokenCount(rank);
      return;
    }
    const RankOutput& output = (*result_)[rank];
    rank_results[index] = CheckRankResults(config_, placement, members,
                                           {.rank = rank,
                                            .layer = tokens_.layer,
                                            .rows = buffers_[index].values.rows,
                                            .expert_ids = tokens_.expert_ids[rank],
                                            .weights = buffers_[index].values.weights,
                                            .output = output.output,
                                            .refused_slots = output.refused_slots,
                                            .other_placements = other_placements},
                                           oracle);
    served_tokens.expert_ids[rank] = tokens_.expert_ids[rank];
    for (std::size_t token = 0; token < tokens_.GetTokenCount(rank); ++token) {
      if (token < output.refused_slots.size() && output.refused_slots[token] != 0) {
        served_tokens.ClearToken(rank, token);
      }
    }
  });
  tokens_ = std::move(served_tokens);
  CheckResult total;
  for (const CheckResult& result : rank_results) total += result;
  return total;
}

}  // namespace hulmesh
