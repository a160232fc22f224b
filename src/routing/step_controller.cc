#include "routing/step_controller.h"

#include <cmath>

#include "routing/link_prices.h"

namespace hulmesh {
namespace {

// Tokens that are worth no further price update.
constexpr float kNegligibleShare = 0.01F;
// The price updates end when all tokens are released, and this share is reported.
constexpr float kMinLearnedShare = 0.75F;
// One report moves the levels at most this share of the way, which is stable even if the loads
// respond three times as much as assumed.
constexpr float kMaxReportWeight = 0.6F;
// However long a round trip is, sources take this share of the busiest link's time for feedback.
constexpr double kMinPacedShare = 0.7;
// Price updates carry no prices while sources keep starting, and fewer than this share of them
// have.
constexpr float kMinStartedShare = 0.9F;
// Under half of them, a gap of this length between two starts does not mean that the others are
// idle.
constexpr Duration kMaxStartGap = std::chrono::milliseconds(10);
// A round with this many batches for each source takes no new step, so overlapping steps end it
// too.
constexpr int kMaxBatchesPerSource = 2;
// A step whose sources send nothing during this many price updates is left alone.
constexpr int kMaxIdleReportCount = 16;
// The load ratio that the router promises for skewed steps.
constexpr double kPromisedRatio = 1.2;
// It cannot keep that promise if a lower bound on the busiest link is above this ratio.
constexpr double kMaxSkewedBoundRatio = 1.17;
// A step keeps it without prices up to this estimate of its ratio; journal/routing-first-steps.md.
constexpr double kMaxUnpricedRatio = 1;
constexpr double kUnpricedPortSkew = 1.5;
// The weight of one step in its layer's bound, whose estimates have outliers of 9%.
constexpr double kBoundRatioWeight = 1.0 / 3;
// The loads of a solver that is still running, or of the first reports alone, exceed the bound.
constexpr double kProvisionalBoundShare = 0.85;
// A step whose prices were for other demand needs this many times the round trips.
constexpr double kNewDemandFactor = 2;
// With fewer round trips, a step's stored prices get worse. Round trips grow with the queues of the
// slower resource, so this limits the pace only on saturated CPUs and on long links.
constexpr double kMinRoundTripCount = 2;
// A layer whose load ratio was recently above the first gets at least the second many. Its ratio
// falls by the third in each step.
constexpr double kMaxSafeLoadRatio = 1.15;
constexpr double kMinUnsafeRoundTripCount = 6;
constexpr double kLoadRatioDecay = 0.01;
// The solver runs in each paced step of which it takes at most this share.
constexpr double kNegligibleSolverShare = 0.05;
// For its feedback, a step takes at most this multiple of its busiest link's time.
constexpr double kMaxFeedbackFactor = 2;
// With a bound above this ratio, the promise is far out of reach and feedback is worth no time.
constexpr double kMaxStretchedRatio = 1.4;

}  // namespace

StepController::StepController(RoutingContext& context, const Request& request, LayerLevels levels,
                               bool is_priced, std::uint32_t first_price_update, Time now)
    : context_(context),
      request_{request.layer, request.is_two_call, request.is_optional},
      levels_(std::move(levels)),
      is_priced_(is_priced),
      start_time_(now),
      next_price_update_(first_price_update),
      next_report_(first_price_update),
      demand_(context),
      switch_(context.config),
      solver_(context),
      loads_(context.GetLinkIdCount()),
      offered_terms_(context.GetLinkIdCount()),
      stalled_terms_(context.GetLinkIdCount()) {}

bool StepController::CanMerge(const Request& request) const {
  const bool is_full = sample_count_ >= kMaxBatchesPerSource * request_.source_count;
  return (is_priced_ && !is_full && !request_.is_optional &&
          (!is_sending_finished_ || IsHolding())) ||
         std::ranges::all_of(request.steps,
                             [&](const RoutingStepId& step) { return steps_.contains(step); });
}

void StepController::MergeRequest(const Request& request) {
  request_.is_optional &= request.is_optional;
  request_.source_count = std::max(request_.source_count, request.source_count);
  for (const RoutingStepId& step : request.steps) {
    if (steps_.insert(step).second) new_steps_.push_back(step);
  }
}

void StepController::AddSamples(std::span<const SampleGroup> groups, Time now) {
  for (const SampleGroup& group : groups) {
    const MachineSet avoided_hosts = group.avoided_hosts.ToSet();
    for (const SourceSample& sample : group.samples) {
      const auto token_count = static_cast<float>(sample.batch_token_count);
      const BatchRequest& request =
          solver_.AddSource(sample, request_.layer, avoided_hosts, token_count);
      const float weight = token_count / static_cast<float>(sample.token_count);
      demand_.AddTokens(request, sample.source, sample.token_count, weight, weight);
      if (is_priced_) switch_.AddTokens(request, *context_.graph, sample.source, weight);
      sampled_batch_token_count_ += token_count;
      if (sample.is_remainder) remainder_token_count_ += token_count;
      token_count_ += token_count;
      source_count_ = std::max(source_count_, ++sample_count_);
      has_new_sources_ = true;
      sample_time_ = now;
    }
  }
  if (!has_report_) round_trip_time_ = 2 * (now - start_time_);
  ScheduleSolver(now);
}

void StepController::HandleReport(std::span<const std::int32_t> counters, Time now) {
  if (objectives_) objectives_->FollowGraph();
  const std::uint32_t price_update = next_report_++;
  has_report_ = true;
  round_trip_time_ = now - price_updates_[price_update].time;
  source_count_ = std::max(source_count_, counters[CounterLayout::kSourceCountIndex]);
  const Duration start_gap = 2 * source_count_ < request_.source_count ? kMaxStartGap : Duration{};
  has_new_sources_ = sample_time_ + start_gap > price_updates_[price_update].time;
  token_count_ -= static_cast<float>(counters[CounterLayout::kWithdrawnCountIndex]);
  ScheduleSolver(now);

  LinkObjective::Progress progress;
  float report_token_count = 0;
  // Since its last report a machine has followed the price update before `price_update`, and later
  // ones.
  for (std::uint32_t number = price_update - 1;
       number != price_update - 1 + kCountedPriceUpdateCount; ++number) {
    const auto count = static_cast<float>(counters[CounterLayout::GetRoutedIndex(number)]);
    if (count <= 0) continue;
    progress.reported_counts[number] = count;
    report_token_count += count;
    if (price_updates_.contains(number)) price_updates_[number].reported_count += count;
  }
  progress.total_reported_count = reported_count_ += report_token_count;
  idle_report_count_ = report_token_count > 0 ? 0 : idle_report_count_ + 1;
  AddLinkCounters(counters);

  if (objectives_) {
    // A report counts by its records on a link, since few of them are mostly noise.
    const float noise_count = context_.options.averaged_token_count *
                              static_cast<float>(context_.graph->GetUsableLinkCount());
    float weight =
        std::min(kMaxReportWeight, report_token_count / (report_token_count + noise_count));
    // With a long lag, one report knows more than the solver, which then takes smaller steps.
    const bool outweighs_solver = report_token_count > context_.options.sample_size;
    if (outweighs_solver)
      objectives_->earlier_batch_count += static_cast<int>(context_.options.known_batch_count);
    if (IsSolving() && !outweighs_solver) weight = 0;
    auto [phase_loads, overlapped_loads] = objectives_->ScaleLoads(loads_);
    AddUnplannedLoads(phase_loads, overlapped_loads);
    objectives_->phase.ApplyReportedLoads(std::move(phase_loads), progress, weight);
    objectives_->overlap.ApplyReportedLoads(std::move(overlapped_loads), progress, weight);
  }
  if ((!objectives_ && !(is_priced_ && IsAwaitingSources())) || token_count_ <= 0 ||
      idle_report_count_ >= kMaxIdleReportCount) {
    is_sending_finished_ = true;
  }
}

void StepController::UpdateSwitchBytes() {
  if (std::exchange(switch_sample_count_, sample_count_) == sample_count_) return;
  switch_bytes_ = switch_.ComputeBytes(*context_.graph);
  mean_load_ratio_ = demand_.GetMeanCombineBytes() / switch_bytes_;
}

void StepController::ClassifyDemand() {
  UpdateSwitchBytes();
  if (!IsRemainder()) levels_.ClearIfShifted(demand_);
  has_new_demand_ = !levels_.AreLearnedFor(context_, demand_);
  // Until the solver has its bound, the latest comparable step decides.
  bound_ratio_ = has_new_demand_ ? 0 : levels_.bound_ratio;
  // A short first step gets no feedback, so the last price update releases all of its tokens.
  const bool is_short_first_step =
      !request_.is_optional && levels_.phase.empty() &&
      context_.ConvertToLinkSeconds(demand_.GetPeakBytes(request_.is_two_call)) < kMinGuidedSeconds;
  is_sending_finished_ |= is_short_first_step;
  is_held_ = is_short_first_step && NeedsPrices();
  if (levels_.phase.empty() && !context_.is_latest_step_skewed) bound_ratio_ = kPromisedRatio;
}

bool StepController::IsSkewed() const {
  return std::max(mean_load_ratio_, bound_ratio_) <= kMaxSkewedBoundRatio;
}

// Without the root's prices, the busiest machine's links also get the transit load of a mean link,
// or unequal shares if the sources are on one side of it.
bool StepController::NeedsPrices() const {
  const double port_load = demand_.GetPeakPortLoad();
  const double load = std::max(port_load + demand_.GetMeanLoad(), kUnpricedPortSkew * port_load);
  const double switch_load =
      switch_bytes_ / static_cast<double>(context_.config.GetResultRowBytes());
  return mean_load_ratio_ <= kMaxSkewedBoundRatio &&
         GetPortRatio() * load > kMaxUnpricedRatio * switch_load;
}

// A host's links carry a record where its port on the switch carries a row.
double StepController::GetPortRatio() const {
  const ClusterConfig& config = context_.config;
  return std::max(
      context_.sizes.GetDispatchBytes() / static_cast<double>(config.GetDispatchRowBytes()),
      context_.sizes.GetTermBytes() / static_cast<double>(config.GetResultRowBytes()));
}

// After n round trips, the busiest link exceeds its bound by a share of about the mean link's load
// ratio over n. That must fit into the margin of the promise; journal/routing-pace.md.
double StepController::ComputeRoundTripCount() const {
  if (!IsSkewed()) return kMinRoundTripCount;
  const double bound_ratio =
      std::min(kMaxSkewedBoundRatio, std::max({GetPortRatio(), mean_load_ratio_, bound_ratio_}));
  const double excess = (has_new_demand_ ? kNewDemandFactor : 1) * mean_load_ratio_;
  return std::max(
      levels_.load_ratio > kMaxSafeLoadRatio ? kMinUnsafeRoundTripCount : kMinRoundTripCount,
      excess / (kPromisedRatio / bound_ratio - 1));
}

// On saturated CPUs the round trips grow once the sources send, which the layer's last step shows.
double StepController::GetFeedbackSeconds(bool is_solving) const {
  if (!objectives_) return 0;
  const double count = ComputeRoundTripCount();
  const double seconds =
      count * ConvertToSeconds(std::max(round_trip_time_, levels_.round_trip_time));
  if (std::max(mean_load_ratio_, bound_ratio_) > kMaxStretchedRatio)
    return std::min(seconds, context_.options.paced_share * expected_seconds_);
  const double max_seconds = kMaxFeedbackFactor * expected_seconds_;
  if (!is_solving) return std::min(max_seconds, seconds);
  // If the feedback will be too short, no token may precede the solver's prices.
  if (count > kMinRoundTripCount && seconds > max_seconds) return kMaxHoldSeconds;
  return std::min(max_seconds, seconds) +
         std::min(kMaxHoldSeconds,
                  count * solver_.EstimateSeconds(solver_.GetSolutionTokenCount()));
}

// Late sources give the solver more work, in proportion to their share of the step.
void StepController::ScheduleSolver(Time now) {
  if (!is_priced_ || IsAwaitingSources() || sampled_batch_token_count_ <= solved_batch_token_count_)
    return;
  if (!objectives_) {
    ClassifyDemand();
    if (is_sending_finished_ && !is_held_) return;
    // If no source waits, only the layer's whole demand is worth a solution.
    if (request_.is_optional && has_new_demand_) return;
    objectives_.emplace(context_, request_.layer, levels_, demand_);
  }
  // The layer's prices suffice for known demand. But feedback alone lets them drift, so a paced
  // step refreshes them if it has little margin, or if that costs little.
  const bool is_cheap = solver_.EstimateSeconds(solver_.GetSolutionTokenCount()) <
                        kNegligibleSolverShare * context_.ConvertToLinkSeconds(
                                                     demand_.GetPeakBytes(request_.is_two_call));
  if (request_.is_optional ||
      (solver_token_limit_ == 0 && levels_.AreLearnedFor(context_, demand_) && !is_cheap &&
       ComputeRoundTripCount() <= kMinRoundTripCount)) {
    return;
  }
  if (!IsSolving()) solver_.SetNextBatchTime(now);
  const double new_share =
      1 - std::exchange(solved_batch_token_count_, sampled_batch_token_count_) /
              sampled_batch_token_count_;
  const double remaining_count = std::max(0, solver_token_limit_ - solver_.GetRoutedCount());
  solver_token_limit_ =
      solver_.GetRoutedCount() +
      static_cast<int>(std::lerp(remaining_count, solver_.GetSolutionTokenCount(), new_share));
}

void StepController::AddLinkCounters(std::span<const std::int32_t> counters) {
  const CounterLayout layout(context_.GetLinkIdCount());
  for (LinkId link = 0; link < offered_terms_.size(); ++link) {
    const auto get_value = [&](CounterLayout::Array array) {
      return static_cast<float>(counters[layout.GetLinkIndex(array, link)]);
    };
    loads_.dispatch[link] += get_value(CounterLayout::kDispatch);
    loads_.combine[link] += get_value(CounterLayout::kDispatch) +
                            get_value(CounterLayout::kExtraCombine) / CounterLayout::kUnitsPerTerm;
    offered_terms_[link] +=
        get_value(CounterLayout::kOffered) * CounterLayout::kTermsPerOfferedUnit;
    stalled_terms_[link] += get_value(CounterLayout::kStalled);
  }
}

std::optional<PriceUpdate> StepController::Poll(Time now) {
  if (objectives_) {
    objectives_->FollowGraph();
    solver_.RunDueBatches(*objectives_, solver_token_limit_,
                          is_sending_finished_ && !IsHolding() ? kBackgroundSolverShare : 1, now);
  }
  if (now < GetNextPriceUpdateTime()) return std::nullopt;
  return MakePriceUpdate(now);
}

Time StepController::GetNextDeadline() const {
  return std::min(IsSolving() ? solver_.GetNextBatchTime() : kNever, GetNextPriceUpdateTime());
}

// The first sources to start are often neighbors. Prices and a pace for them alone would be worse
// than those that they have.
bool StepController::IsAwaitingSources() const {
  return !objectives_ && has_new_sources_ &&
         static_cast<float>(source_count_) <
             kMinStartedShare * static_cast<float>(request_.source_count);
}

double StepController::GetMinPriceUpdateSeconds() const {
  return std::max(context_.options.min_price_update_milliseconds / 1e3,
                  context_.ConvertToLinkSeconds(context_.GetLinkIdCount() / kControlShare));
}

// The last tokens' results need about as long as a price update's round trip.
double StepController::GetPacedSeconds() const {
  const double seconds = std::clamp(expected_seconds_ - ConvertToSeconds(round_trip_time_),
                                    kMinPacedShare * expected_seconds_,
                                    context_.options.paced_share * expected_seconds_);
  return std::max({seconds, GetFeedbackSeconds(IsSolving()), GetMinPriceUpdateSeconds()});
}

Time StepController::GetNextPriceUpdateTime() const {
  if (price_updates_.empty()) return start_time_;
  if (IsHolding()) return kNever;
  if (is_sending_finished_) return IsSolving() ? kNever : start_time_;
  // Until there are prices, a price update only asks for a report.
  const bool has_prices = objectives_.has_value();
  if (next_price_update_ - next_report_ >= (has_prices ? kMaxPriceUpdatesInFlight : 1))
    return kNever;
  // Only the reports tell whether the sources have kept up with the last release.
  if (has_prices && next_price_update_ != next_report_ &&
      GetProgress().remaining_count <= kNegligibleShare * token_count_ &&
      reported_count_ < kMinLearnedShare * token_count_) {
    return kNever;
  }
  return next_price_update_time_;
}

std::optional<double> StepController::ExtrapolateBytes(
    const std::function<double(const EdgeLoads&)>& compute_bytes) const {
  const float routed_count = reported_count_ + static_cast<float>(solver_.GetRoutedCount());
  if (!objectives_ ||
      routed_count < std::min<double>(token_count_, solver_.GetSolutionTokenCount()) / 8)
    return std::nullopt;
  return (compute_bytes(loads_) + compute_bytes(solver_.GetLoads())) * token_count_ / routed_count;
}

void StepController::UpdateEstimates() {
  if (objectives_) UpdateSwitchBytes();
  const std::optional<double> phase_bytes = ExtrapolateBytes([&](const EdgeLoads& loads) {
    return objectives_->phase.ComputeTarget(objectives_->ScaleLoads(loads).first);
  });
  // The loads of a solver that is still running, or of the first reports alone, exceed the bound.
  if (phase_bytes && !IsSolving() &&
      (solver_token_limit_ > 0 || reported_count_ >= token_count_ / 2)) {
    bound_ratio_ = std::lerp(levels_.bound_ratio, *phase_bytes / switch_bytes_,
                             has_new_demand_ || levels_.bound_ratio == 0 ? 1.0 : kBoundRatioWeight);
  } else if (phase_bytes && has_new_demand_) {
    bound_ratio_ = kProvisionalBoundShare * *phase_bytes / switch_bytes_;
  }
  const std::optional<double> bytes = ExtrapolateBytes([&](const EdgeLoads& loads) {
    return objectives_->EstimateBusiestLinkBytes(loads, request_.is_two_call);
  });
  expected_seconds_ =
      context_.ConvertToLinkSeconds(bytes.value_or(demand_.GetPeakBytes(request_.is_two_call)));
}

LinkObjective::Progress StepController::GetProgress() const {
  LinkObjective::Progress progress{.total_reported_count = reported_count_,
                                   .remaining_count = token_count_ - reported_count_};
  // All tokens of the price updates before the last answered one have been reported.
  for (auto price_update = price_updates_.lower_bound(next_report_ - 1);
       price_update != price_updates_.end(); ++price_update) {
    progress.remaining_count -= progress.pending_counts[price_update->first] =
        std::clamp(price_update->second.released_count - price_update->second.reported_count, 0.0F,
                   std::max(0.0F, progress.remaining_count));
  }
  return progress;
}

float StepController::ReleaseTokens(Time now, PriceUpdate& price_update) {
  UpdateEstimates();
  // No price update follows until the solver ends, so none is in flight ahead of its prices.
  is_held_ = IsSolving() && !is_sending_finished_ && GetFeedbackSeconds(true) >= kMaxHoldSeconds;
  if (is_held_) {
    const auto seconds = static_cast<float>(expected_seconds_);
    price_update.schedule = {0, kMaxHoldSeconds, seconds, seconds};
    return 0;
  }
  const double paced_seconds = GetPacedSeconds();
  // If this price update is late, the sources have continued on the prices of the last one.
  if (!price_updates_.empty() && price_updates_.rbegin()->second.released_count > 0) {
    price_updates_.rbegin()->second.released_count +=
        static_cast<float>(ConvertToSeconds(now - next_price_update_time_) / paced_seconds) *
        token_count_;
  }
  LinkObjective::Progress progress = GetProgress();
  const double remaining_share = progress.remaining_count / token_count_;
  const double remaining_seconds = std::max(0.0, remaining_share * paced_seconds);
  SendSchedule& schedule = price_update.schedule.emplace();
  schedule.expected_seconds = static_cast<float>(expected_seconds_);
  if (is_sending_finished_ || remaining_share <= kNegligibleShare) {
    is_sending_finished_ = true;
    schedule.remaining_seconds = static_cast<float>(remaining_seconds);
    if (objectives_ && reported_count_ == 0)
      price_update.link_penalties = EncodeLinkPenalties(
          CombineLevels(context_, objectives_->phase.GetLevels(), objectives_->overlap.GetLevels()),
          *context_.graph);
    return 0;
  }
  // A slower pace must not add price updates, since their bytes load the links.
  const double slowdown = paced_seconds / std::max(expected_seconds_, kMinGuidedSeconds);
  const double min_seconds =
      std::max(GetMinPriceUpdateSeconds() * std::max(1.0, slowdown),
               ConvertToSeconds(round_trip_time_) / (kMaxPriceUpdatesInFlight - 1));
  // Only the first and the last corrections are urgent.
  const double spaced_seconds = context_.options.price_update_spacing *
                                std::min(remaining_seconds, paced_seconds - remaining_seconds);
  // The solver's final prices are sent at once.
  const double solver_seconds =
      solver_.EstimateSeconds(solver_token_limit_ - solver_.GetRoutedCount());
  double seconds = IsSolving() ? std::clamp(solver_seconds, GetMinPriceUpdateSeconds(), min_seconds)
                               : std::max(min_seconds, spaced_seconds);
  if (remaining_seconds < 1.5 * seconds) seconds = remaining_seconds;
  schedule.released_share = static_cast<float>(seconds / remaining_seconds);
  schedule.timeout_seconds = static_cast<float>(seconds);
  schedule.remaining_seconds = static_cast<float>(remaining_seconds - seconds);
  next_price_update_time_ = now + ConvertToDuration(seconds);
  // Half of the remaining tokens make up for a backlog, since the gains are low for a single link.
  // With a long lag or while the solver moves the levels, that would overshoot.
  progress.remaining_count = progress.remaining_count / (IsSolving() ? 1 : 2) +
                             static_cast<float>(1.5 * min_seconds / paced_seconds) * token_count_;
  price_update.link_penalties = EncodeLinkPenalties(
      CombineLevels(context_,
                    objectives_->phase.ComputePriceUpdateLevels(next_price_update_, progress),
                    objectives_->overlap.ComputePriceUpdateLevels(next_price_update_, progress)),
      *context_.graph);
  return static_cast<float>(seconds / paced_seconds) * token_count_;
}

PriceUpdate StepController::Finish(Time now) {
  is_sending_finished_ = true;
  if (IsSolving()) objectives_.reset();
  return MakePriceUpdate(now);
}

PriceUpdate StepController::MakePriceUpdate(Time now) {
  PriceUpdate price_update{.layer = request_.layer,
                           .number = next_price_update_,
                           .new_steps = std::exchange(new_steps_, {})};
  PriceUpdateRecord record{.time = now};
  if (token_count_ > 0 && !IsHolding() && (is_sending_finished_ || objectives_)) {
    record.released_count = ReleaseTokens(now, price_update);
  }
  if (record.released_count == 0)
    next_price_update_time_ = now + ConvertToDuration(GetMinPriceUpdateSeconds());
  price_update.is_last = is_sending_finished_ && !IsSolving();
  if (price_update.is_last && switch_bytes_ > 0 && !IsRemainder()) {
    if (objectives_) StoreResult();
    price_update.start_pace = ComputeStartPace();
  }
  if (price_updates_.size() == kCountedPriceUpdateCount)
    price_updates_.erase(price_updates_.begin());
  price_updates_[next_price_update_++] = record;
  return price_update;
}

StartPace StepController::ComputeStartPace() const {
  // The next step probably needs the solver too, if the demand has changed or has little margin.
  const bool needs_solver =
      (has_new_demand_ && !levels_.phase.empty()) || ComputeRoundTripCount() > kMinRoundTripCount;
  return {request_.is_optional ? 0 : static_cast<float>(GetFeedbackSeconds(needs_solver)),
          mean_load_ratio_ <= kMaxSkewedBoundRatio, NeedsPrices()};
}

void StepController::StoreResult() {
  const float peak_bytes = std::ranges::max(objectives_->ScaleLoads(loads_).first);
  const double load_ratio = reported_count_ > kNegligibleShare * token_count_
                                ? peak_bytes * token_count_ / reported_count_ / switch_bytes_
                                : 0;
  levels_.load_ratio =
      std::max(load_ratio, std::min(levels_.load_ratio, kPromisedRatio) - kLoadRatioDecay);
  result_ = {
      {objectives_->phase.GetLevels(), objectives_->overlap.GetLevels(), demand_.GetShares(),
       context_.graph, context_.placement, levels_.load_ratio, round_trip_time_, bound_ratio_},
      std::max(0.0, expected_seconds_) * sample_count_ / sampled_batch_token_count_};
}

// A link's measured load normally trails the planned one. It is larger if other traffic uses the
// link, and a link that stalls is slower than its known capacity.
void StepController::AddUnplannedLoads(std::vector<float>& phase_loads,
                                       std::vector<float>& overlapped_loads) const {
  const LinkGraph& graph = *context_.graph;
  std::vector<float> extra_loads(offered_terms_.size());  // On the reverse of each edge.
  for (LinkId edge = 0; edge < extra_loads.size(); ++edge) {
    const LinkId link = graph.GetReverseLink(edge);
    const float scale = context_.sizes.GetTermBytes() / graph.GetCapacity(link);
    extra_loads[edge] = std::max(0.0F, offered_terms_[link] * scale - overlapped_loads[edge]) +
                        stalled_terms_[link] * scale;
  }
  for (LinkId edge = 0; edge < extra_loads.size(); ++edge) {
    overlapped_loads[edge] += extra_loads[edge];
    phase_loads[edge] += std::max(extra_loads[edge], extra_loads[graph.GetReverseLink(edge)]);
  }
}

}  // namespace hulmesh
