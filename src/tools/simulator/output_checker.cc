#include "tools/simulator/output_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "hulmesh/types.h"
#include "tools/workload/reference_sum.h"

namespace hulmesh {
namespace {

// From a worker's message to its effect at the node.
constexpr Duration kMaxDeliveryDelay = std::chrono::milliseconds(20);

std::string DescribeCall(const SimulatedCall& call) {
  const CallId id = call.id.value_or(CallId());
  return fmt::format("job={} index={} of {}", id.job, id.index, call.client->GetName());
}

}  // namespace

std::string OutputChecker::Token::Describe() const {
  return fmt::format("{}, rank={} token={} experts=[{}]", DescribeCall(call), rank, index,
                     fmt::join(experts, ", "));
}

OutputChecker::OutputChecker(const RunHistory& history)
    : history_(history), config_(history.GetCluster().GetConfig()) {}

void OutputChecker::CheckCall(const SimulatedCall& call) {
  const bool is_durable = call.client->GetOptions().is_durable;
  if (call.outcome && is_durable) {
    const RecordedStep* step = history_.FindStep(call.outcome->call);
    Require<Error>(
        step != nullptr && step->outcome == *call.outcome && call.id == step->outcome.call,
        "P2: {} has an outcome that etcd has not recorded for it", DescribeCall(call));
    announced_step_count_ = std::max(announced_step_count_, step->outcome.step + 1);
  }
  if (call.error) return CheckError(call);
  if (!call.has_outputs || call.is_discarded || !call.description.rejection.empty()) return;
  if (!call.is_complete) ++early_output_count_;
  for (std::size_t index = 0; index < call.rank_data.size(); ++index) {
    if (call.HasRows(index)) CheckRows(call, index, call.rank_data[index].output);
  }
  if (call.is_complete && is_durable) CheckAcknowledgement(call);
}

void OutputChecker::CheckOutcome(const Outcome& outcome) const {
  const auto violation = pending_violations_.find(outcome.call);
  if (violation != pending_violations_.end() && outcome.IsCommitted())
    throw Error(violation->second);
  for (const auto& [rank, call] : history_.GetSteps()[outcome.step].calls) {
    const auto stale_rows = stale_run_violations_.find({call.get(), rank});
    if (stale_rows != stale_run_violations_.end()) throw Error(stale_rows->second);
  }
}

void OutputChecker::CheckAcknowledgement(const SimulatedCall& call) {
  Require<Error>(call.outcome && call.outcome->IsCommitted(),
                 "P1: {} is acknowledged without a commit", DescribeCall(call));
  const RecordedStep& step = history_.GetSteps()[call.outcome->step];
  const std::vector<MachineId>& ranks = call.client->GetOptions().ranks;
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    const auto committed = step.calls.find(ranks[index]);
    const bool is_committed = committed != step.calls.end() && committed->second.get() == &call;
    Require<Error>(call.HasRows(index) == is_committed,
                   "P1: {} has rows={} for rank={}, but step={} has them={}", DescribeCall(call),
                   call.HasRows(index), ranks[index], step.outcome.step, is_committed);
  }
  const SimulatedCall*& latest = latest_acknowledgements_[call.client];
  Require<Error>(
      latest == nullptr || latest == &call ||
          (latest->serial < call.serial && latest->outcome.value().step < step.outcome.step),
      "P2: {} is acknowledged out of order", DescribeCall(call));
  latest = &call;
}

void OutputChecker::CheckError(const SimulatedCall& call) const {
  const RecordedStep* step = call.id ? history_.FindStep(*call.id) : nullptr;
  const bool is_committed =
      step != nullptr && std::ranges::any_of(step->calls, [&](const auto& entry) {
        return entry.second.get() == &call;
      });
  const std::string message = call.FindError<Error>().value().what();
  if (const std::optional<StepFailed> failure = call.FindError<StepFailed>()) {
    const std::vector<RecordedStep>& steps = history_.GetSteps();
    const std::uint64_t number = failure->GetStep();
    Require<Error>(
        !is_committed &&
            (number == kNoStep || (number < steps.size() && steps[number].outcome.failure)),
        "P2: {} is told of a failure that etcd has not recorded: {}", DescribeCall(call), message);
  } else if (call.FindError<RankLost>()) {
    Require<Error>(!is_committed, "P1: {} is committed, but raises RankLost: {}",
                   DescribeCall(call), message);
  } else if (call.FindError<OutcomeUnknown>()) {
    Require<Error>(call.is_cancelled || call.client->IsLeaving() ||
                       history_.GetTime() >= call.start_time + call.description.timeout,
                   "availability: {} ends before its timeout: {}", DescribeCall(call), message);
  } else if (call.FindError<ResultExpired>()) {
    Require<Error>(step != nullptr
                       ? history_.IsOutcomeExpired(step->outcome.step)
                       : history_.GetRegistry().jobs.FindJob(call.id.value().job) == nullptr,
                   "P2: the outcome of {} expires too early: {}", DescribeCall(call), message);
  } else {
    // The storage checker judges the fetch behind a ResultLost.
    Require<Error>(call.FindError<ResultLost>() || call.client->GetSession().GetFatalError() ||
                       !call.description.rejection.empty(),
                   "availability: {} has an unexpected exception: {}", DescribeCall(call), message);
  }
}

void OutputChecker::CheckRows(const SimulatedCall& call, std::size_t rank_index,
                              const ReceivedRows& rows) {
  const MachineId rank = call.client->GetOptions().ranks[rank_index];
  const RankInput& input = call.rank_data[rank_index].input;
  const auto [digest, is_new] = digests_.try_emplace({&call, rank_index}, rows.GetDigest());
  Require<Error>(digest->second == rows.GetDigest() && rows.GetTokenCount() == input.token_count,
                 "early outputs: the rows of {} have changed for rank={}", DescribeCall(call),
                 rank);
  if (!is_new) return;
  if (call.client->GetOptions().is_durable) {
    CheckTokens(call, rank_index, rows, call.id ? history_.FindRun(*call.id) : nullptr);
  } else {
    CheckNonDurableTokens(call, rank_index, rows);
  }
  for (const SlotMask slots : rows.GetRefusedSlots())
    ++(slots == 0 ? counts_.verified_count : counts_.refused_count);
}

void OutputChecker::CheckNonDurableTokens(const SimulatedCall& call, std::size_t rank_index,
                                          const ReceivedRows& rows) {
  const JobId job = call.id.value().job;
  const std::span<const JobRun> runs = history_.GetRuns(job);
  const auto [entry, is_new] =
      possible_runs_.try_emplace({job, call.previous_error_count, call.model_change_time});
  std::vector<std::size_t>& indexes = entry->second;
  for (std::size_t index = 0; is_new && index < runs.size(); ++index) indexes.push_back(index);
  std::string violation = fmt::format("P2: {} runs before its job", DescribeCall(call));
  std::erase_if(indexes, [&](std::size_t index) {
    try {
      CheckTokens(call, rank_index, rows, &runs[index]);
      return false;
    } catch (const Error& error) {
      violation = error.what();
      return true;
    }
  });
  if (indexes.empty()) throw Error(violation);
}

void OutputChecker::CheckTokens(const SimulatedCall& call, std::size_t rank_index,
                                const ReceivedRows& rows, const JobRun* run) {
  const MachineId rank = call.client->GetOptions().ranks[rank_index];
  const RankInput& input = call.rank_data[rank_index].input;
  const MemberBounds members = history_.GetMemberBounds(call.first_epoch);
  for (std::uint32_t index = 0; index < input.token_count; ++index) {
    const Token token{call,    rank, index, input, input.GetExperts(index, config_.top_k),
                      members, run};
    Require<Error>(rows.HasRow(index) != input.IsPadding(index, config_.top_k),
                   "P1: a row is missing, or padding has one: {}", token.Describe());
    const SlotMask refused_slots = rows.GetRefusedSlots()[index];
    if (refused_slots != 0) {
      CheckRefusal(token, refused_slots);
    } else if (rows.HasRow(index)) {
      CheckSum(token, rows.GetRow(index));
    }
  }
}

void OutputChecker::CheckRefusal(const Token& token, SlotMask refused_slots) {
  const SimulatedCall& call = token.call;
  SlotMask refusable_slots = 0;
  SlotMask stale_slots = 0;  // Without the entries that were recorded while the source was evicted.
  Token stale_token = token;
  stale_token.ignores_missed_returns = true;
  for (const PlacementPeriod& period : history_.GetPlacements()) {
    const bool is_in_use = period.retire_time >= call.start_time;
    if (is_in_use) refusable_slots |= FindRefusableSlots(token, *period.placement);
    if (is_in_use || HasSourceMissedEpoch(token, period.retire_epoch))
      stale_slots |= FindRefusableSlots(stale_token, *period.placement);
  }
  if ((refused_slots & ~refusable_slots) == 0) return;
  const std::string violation =
      fmt::format("P3: needless refusal: {} refused_slots={:#b}", token.Describe(), refused_slots);
  if (call.client->GetOptions().is_durable &&
      (refused_slots & ~(refusable_slots | stale_slots)) == 0)
    return ForbidCommit(token, violation);
  const RecordedStep* step = history_.FindStep(call.id.value());
  if (!call.description.is_two_call || (step != nullptr && step->outcome.IsCommitted())) {
    throw Error(violation);
  }
  pending_violations_.emplace(call.id.value(), violation);
}

bool OutputChecker::HasSourceMissedEpoch(const Token& token, Epoch epoch) const {
  const std::size_t rank_index = token.call.client->FindRankIndex(token.rank).value();
  return epoch > token.call.rank_data[rank_index].first_epoch &&
         !history_.GetEpochs()[epoch - 1].GetMembers().Contains(token.rank);
}

void OutputChecker::CheckSum(const Token& token, std::span<const std::uint16_t> row) {
  const std::string violation = FindSumViolation(token, row);
  if (violation.empty()) return;
  if (!token.call.client->GetOptions().is_durable) throw Error(violation);
  Token stale_token = token;
  stale_token.run = history_.FindRunWithMember(token.call.id.value(), token.rank);
  if (!FindSumViolation(stale_token, row).empty()) throw Error(violation);
  ForbidCommit(token, violation);
}

void OutputChecker::ForbidCommit(const Token& token, const std::string& violation) {
  stale_run_violations_.try_emplace({&token.call, token.rank}, violation);
  if (const RecordedStep* step = history_.FindStep(token.call.id.value()))
    CheckOutcome(step->outcome);
}

std::string OutputChecker::FindSumViolation(const Token& token,
                                            std::span<const std::uint16_t> row) const {
  std::vector<Execution> executions;
  if (config_.expert_mode == ExpertMode::kClient) {
    const auto recorded = history_.GetExecutions({token.call.id.value(), token.rank, token.index});
    executions.assign(recorded.begin(), recorded.end());
  } else {
    for (std::uint8_t slot = 0; slot < token.experts.size(); ++slot) {
      const bool has_host = std::ranges::any_of(history_.GetPlacements(), [&](const auto& period) {
        return token.experts[slot] != kNoExpert &&
               std::ranges::any_of(
                   period.placement->GetHosts(token.call.description.layer, token.experts[slot]),
                   [&](MachineId host) { return token.members.possible.Contains(host); });
      });
      if (has_host) executions.push_back({slot});
    }
  }
  std::vector<Execution> valid_executions = executions;
  std::erase_if(valid_executions,
                [&](const Execution& execution) { return !FindDefect(token, execution).empty(); });
  if (FindTerms(token, valid_executions, row)) return "";
  for (const Execution& term :
       FindTerms(token, executions, row).value_or(std::vector<Execution>())) {
    const std::string defect = FindDefect(token, term);
    if (defect.empty()) continue;
    return fmt::format("P1: a term comes from {}: {} slot={} machine={} of {}", defect,
                       token.Describe(), term.slot, term.machine, term.client.value().process);
  }
  return fmt::format("P1: wrong result: {}", token.Describe());
}

std::string OutputChecker::FindDefect(const Token& token, const Execution& execution) const {
  if (!execution.client) return "";
  if (!execution.has_weights) return "weights that are not loaded";
  if (execution.position) {
    return execution.position == token.call.position ? "" : "a call at another position";
  }
  const JobRun* run = token.run;
  if (run == nullptr) return "a job that has not started";
  const std::string model_id = execution.client->GetModelKey();
  const std::string& caller_model_id = token.call.model_id;
  if (model_id != run->model_id || (!caller_model_id.empty() && model_id != caller_model_id)) {
    return "another model";
  }
  const auto worker = run->workers.find(execution.machine);
  return worker != run->workers.end() && worker->second == GetWorkerIdentity(*execution.client)
             ? ""
             : "a worker that the job has not accepted";
}

std::optional<std::vector<Execution>> OutputChecker::FindTerms(
    const Token& token, std::span<const Execution> executions,
    std::span<const std::uint16_t> row) const {
  std::vector<std::vector<Execution>> choices;  // Per used slot; the latest first.
  for (std::size_t slot = 0; slot < token.experts.size(); ++slot) {
    if (token.experts[slot] == kNoExpert) continue;
    std::vector<Execution>& slot_choices = choices.emplace_back();
    for (const Execution& execution : executions) {
      if (execution.slot == slot &&
          std::ranges::count(slot_choices, execution.variant, &Execution::variant) == 0) {
        slot_choices.push_back(execution);
      }
    }
    if (slot_choices.empty()) return std::nullopt;
    std::reverse(slot_choices.begin(), slot_choices.end());
  }
  const std::uint8_t* input_row = &token.input.rows[token.index * config_.GetDispatchRowBytes()];
  ReferenceSum sum(config_.hidden_size);
  for (std::size_t combination = 0;; ++combination) {
    std::vector<Execution> terms;
    std::size_t digits = combination;
    for (const std::vector<Execution>& slot_choices : choices) {
      const Execution& term = terms.emplace_back(slot_choices[digits % slot_choices.size()]);
      digits /= slot_choices.size();
      const float weight = token.input.weights[token.index * token.experts.size() + term.slot];
      RunExpertVariant(term.variant, token.call.description.layer, token.experts[term.slot],
                       config_.dispatch_dtype, input_row, config_.hidden_size,
                       reinterpret_cast<std::uint8_t*>(sum.AddTerm(weight).data()));
    }
    if (digits > 0) return std::nullopt;
    if (std::ranges::equal(sum.TakeSum(), row)) return terms;
  }
}

SlotMask OutputChecker::FindRefusableSlots(const Token& token, const Placement& placement) const {
  const auto get_hosts = [&](ExpertId expert) {
    return expert == kNoExpert
               ? MachineSet()
               : MachineSet(placement.GetHosts(token.call.description.layer, expert));
  };
  MachineSet serving_hosts;
  MachineSet failed_hosts;
  if (token.call.description.is_two_call) {
    // After the barrier, no replica can stand in for a host that has the token.
    std::tie(serving_hosts, failed_hosts) = FindTwoCallHosts(token);
  } else {
    serving_hosts = FindServingHosts(token);
  }
  SlotMask slots = 0;
  for (std::size_t slot = 0; slot < token.experts.size(); ++slot) {
    const MachineSet hosts = get_hosts(token.experts[slot]);
    if (!hosts.IsEmpty() &&
        ((hosts & serving_hosts).IsEmpty() || !(hosts & failed_hosts).IsEmpty())) {
      slots |= SlotMask{1} << slot;
    }
  }
  return slots;
}

MachineSet OutputChecker::FindServingHosts(const Token& token) const {
  if (config_.expert_mode == ExpertMode::kBuiltin) return token.members.certain;
  const JobRun* run = token.run;
  MachineSet hosts;
  for (const SimulatedClient* client : history_.GetClients()) {
    const SessionOptions& options = client->GetOptions();
    if (!options.client.serves_experts || run == nullptr ||
        options.client.GetModelKey() != run->model_id) {
      continue;
    }
    for (std::size_t index = 0; index < options.ranks.size(); ++index) {
      if (client->GetServingTime(index) < token.call.start_time - kMaxDeliveryDelay) {
        hosts.Insert(options.ranks[index]);
      }
    }
  }
  return hosts & token.members.certain & history_.GetRegistry().workers.GetAttachedMachines();
}

std::pair<MachineSet, MachineSet> OutputChecker::FindTwoCallHosts(const Token& token) const {
  MachineSet hosts;
  MachineSet failed_hosts;
  const CallId id = token.call.id.value();
  for (const SimulatedCallPointer& call : history_.GetCalls(id)) {
    const std::vector<MachineId>& ranks = call->client->GetOptions().ranks;
    const MachineSet members =
        history_.GetMemberBounds(std::min(call->first_epoch, token.call.first_epoch)).certain;
    for (std::size_t index = 0; index < ranks.size(); ++index) {
      if (!call->rank_data[index].is_sent) continue;
      const bool has_weights =
          !call->client->GetOptions().client.serves_experts ||
          call->client->GetServingTime(index) < token.call.start_time - kMaxDeliveryDelay;
      const RankReturn latest_return = history_.GetLatestReturn(id.job, ranks[index]);
      if (has_weights && latest_return.time < token.call.start_time - kMaxLogDelay &&
          !(token.ignores_missed_returns && HasSourceMissedEpoch(token, latest_return.epoch))) {
        hosts.Insert(ranks[index]);
      }
      // LogChecker judges the loss of a rank.
      if (call->is_discarded || call->error || !members.Contains(ranks[index]) ||
          call->client->GetConnectedTime(index) >= call->start_time ||
          history_.IsRankLost(id, ranks[index])) {
        failed_hosts.Insert(ranks[index]);
      }
    }
  }
  return {hosts, failed_hosts};
}

}  // namespace hulmesh
