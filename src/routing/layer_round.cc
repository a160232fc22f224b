#include "routing/layer_round.h"

namespace hulmesh {
namespace {

using namespace std::chrono_literals;

// A source keeps the counts of a short step for that long, in case another source has asked.
constexpr Duration kShortStepLifetime = 500ms;
// A report waits this long for the caller to send the tokens that its price update has released.
constexpr Duration kMaxReportDelay = 2ms;
// The other steps of a round delay a batch by at most this factor.
constexpr double kMaxDelayFactor = 3;

// Returns false if `groups` have no sample of `source` for `token_count` tokens.
bool EraseSample(MachineId source, std::size_t token_count, std::vector<SampleGroup>& groups) {
  for (SampleGroup& group : groups) {
    const auto found = std::ranges::find_if(group.samples, [&](const SourceSample& sample) {
      return sample.source == source && sample.batch_token_count == token_count;
    });
    if (found == group.samples.end()) continue;
    group.samples.erase(found);
    return true;
  }
  return false;
}

}  // namespace

LayerRound::LayerRound(const RoutingContext& context)
    : context_(context), relay_(std::make_shared<StepRelay>(context)) {}

LayerRound::~LayerRound() {
  for (const Batch& batch : batches_) batch.router->SetDestructionCallback({});
}

void LayerRound::AddBatch(Batch batch, Time now) {
  const RoutingStepId step = batch.request.steps.front();
  const auto earlier =
      std::ranges::find(batches_, step, [](const Batch& other) { return other.request.steps[0]; });
  if (earlier != batches_.end()) RemoveBatch(earlier->router);
  if (!relay_->IsActive() && !HasPacedBatch()) {
    ReplaceRelay([](const Batch& /*batch*/) { return false; });
  } else if (batch.request.is_optional && latest_step_ && latest_step_ != step) {
    return;
  }
  latest_step_ = step;
  expiry_time_ = batch.request.is_optional ? now + kShortStepLifetime : now;
  batch.router->SetRelay(relay_);
  batch.router->SetDestructionCallback([this, router = batch.router] { RemoveBatch(router); });
  AnnounceBatch(batches_.emplace_back(std::move(batch)));
}

void LayerRound::Restart() {
  request_.reset();
  steps_.clear();
  ReplaceRelay([](const Batch& batch) { return batch.router->GetUnsentCount() > 0; });
  for (Batch& batch : batches_) AnnounceBatch(batch);
}

void LayerRound::AddRequest(Request request) {
  if (!request_) {
    request_ = std::move(request);
    return;
  }
  request_->source_count = std::max(request_->source_count, request.source_count);
  for (const RoutingStepId& step : request.steps) {
    if (std::ranges::count(request_->steps, step) == 0) request_->steps.push_back(step);
  }
  MergeSampleGroups(std::move(request.sample_groups), request_->sample_groups);
  MergeSampleGroups(std::move(request.short_sample_groups), request_->short_sample_groups);
}

void LayerRound::AddSamples(std::vector<SampleGroup> groups) {
  MergeSampleGroups(std::move(groups), samples_);
}

void LayerRound::HandlePriceUpdate(const PriceUpdate& price_update, Time now) {
  price_update_time_ = now;
  steps_.insert(price_update.new_steps.begin(), price_update.new_steps.end());
  // The traffic of a job's earlier step is over.
  if (!relay_->IsActive() && !HasPacedBatch() && latest_step_ &&
      HasStep(latest_step_->job, latest_step_->index + 1, UINT64_MAX)) {
    ReplaceRelay([](const Batch& /*batch*/) { return false; });
  }
  relay_->HandlePriceUpdate(price_update);
  const auto awaits_later_round = [&](const Batch& batch) {
    return !batch.request.is_optional && !steps_.contains(batch.request.steps.front());
  };
  for (Batch& batch : batches_) {
    if (price_update.schedule && !batch.request.is_optional && !awaits_later_round(batch))
      ApplySchedule(batch, *price_update.schedule, now);
  }
  if (!price_update.is_last) return;
  ReplaceRelay(awaits_later_round);
  for (const Batch& batch : batches_) {
    relay_->WithdrawTokens(
        static_cast<std::int32_t>(batch.announced_count - batch.router->GetUnsentCount()));
  }
  steps_.clear();
  expiry_time_ = now;
}

void LayerRound::SetLinkPenalties(const std::shared_ptr<const Bytes>& link_penalties) {
  for (const Batch& batch : batches_) batch.router->SetLinkPenalties(link_penalties);
}

std::vector<SampleGroup> LayerRound::TakeSamples() { return std::exchange(samples_, {}); }

bool LayerRound::IsActive() const {
  return relay_->IsActive() || std::ranges::any_of(batches_, [](const Batch& batch) {
           return !batch.request.is_optional && batch.router->GetUnsentCount() > 0;
         });
}

bool LayerRound::IsNeeded(Time now) const {
  return !batches_.empty() || relay_->IsActive() || request_ || now < expiry_time_;
}

Time LayerRound::GetReportTime(Time now) const {
  const bool has_due_tokens = std::ranges::any_of(
      batches_, [&](const Batch& batch) { return batch.router->GetNextSendTime() <= now; });
  return has_due_tokens ? std::max(now, price_update_time_ + kMaxReportDelay) : now;
}

bool LayerRound::HasBegun(const RoutingStepId& begun_step) const {
  return latest_step_ || HasStep(begun_step.job, 0, begun_step.index);
}

bool LayerRound::HasPacedBatch() const {
  return std::ranges::any_of(batches_,
                             [](const Batch& batch) { return !batch.request.is_optional; });
}

bool LayerRound::HasStep(std::uint64_t job, std::uint64_t min_index,
                         std::uint64_t max_index) const {
  const auto found = steps_.lower_bound({job, min_index});
  return found != steps_.end() && *found <= RoutingStepId{job, max_index};
}

void LayerRound::ReplaceRelay(const std::function<bool(const Batch&)>& is_kept) {
  relay_ = std::make_shared<StepRelay>(context_);
  samples_.clear();
  latest_step_.reset();
  std::erase_if(batches_, [&](const Batch& batch) {
    if (!is_kept(batch)) {
      batch.router->SetDestructionCallback({});
      return true;
    }
    batch.router->SetRelay(relay_);
    latest_step_ = batch.request.steps.front();
    return false;
  });
}

void LayerRound::AnnounceBatch(Batch& batch) {
  batch.announced_count = batch.router->GetUnsentCount();
  Request request = batch.request;
  SourceSample& sample =
      request.sample_groups
          .emplace_back(batch.router->MakeSample(batch.sample_quota, batch.mean_token_count))
          .samples[0];
  sample.is_remainder = 2 * batch.announced_count < batch.first_token_count;
  if (request.is_optional) {
    AddSamples(std::move(request.sample_groups));
  } else {
    AddRequest(std::move(request));
  }
}

void LayerRound::RemoveBatch(PacedBatch* router) {
  const std::size_t count = router->GetUnsentCount();
  const bool is_unannounced =
      EraseSample(context_.machine, count, samples_) ||
      (request_ && EraseSample(context_.machine, count, request_->sample_groups));
  if (!is_unannounced) relay_->WithdrawTokens(static_cast<std::int32_t>(count));
  std::erase_if(batches_, [&](const Batch& batch) { return batch.router == router; });
  router->SetDestructionCallback({});
}

// All batches of a round end together. A batch leaves that schedule if an equal share of the links
// is much faster for its step, or if later steps keep extending the round.
void LayerRound::ApplySchedule(Batch& batch, const SendSchedule& schedule, Time now) const {
  if (batch.has_own_schedule) return;
  if (batch.first_round_seconds == 0) batch.first_round_seconds = schedule.expected_seconds;
  const double own_seconds =
      std::min(batch.job_seconds * static_cast<double>(steps_.size()), batch.first_round_seconds);
  batch.has_own_schedule =
      steps_.size() > 1 && schedule.expected_seconds > kMaxDelayFactor * own_seconds;
  if (!batch.has_own_schedule) return batch.router->SetSchedule(now, schedule);
  const double unsent_share = static_cast<double>(batch.router->GetUnsentCount()) /
                              static_cast<double>(batch.announced_count);
  batch.router->SetSchedule(now,
                            {.remaining_seconds = static_cast<float>(unsent_share * own_seconds),
                             .expected_seconds = schedule.expected_seconds});
}

}  // namespace hulmesh
