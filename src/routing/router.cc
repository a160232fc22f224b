#include "routing/router.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>

#include "routing/guidance.h"
#include "routing/link_graph.h"
#include "routing/planner.h"
#include "routing/weight_controller.h"

// Runs the rounds of planner.h as waves on the spanning tree. A source with a large batch asks the
// root for a wave. Each machine passes the wave down, and answers with the sum of its own report
// and those of its children. The root turns the total into the guidance of the next wave.
namespace hulmesh {
namespace {

// A source plans its remaining tokens on the prices that it has if the next ones take this long.
constexpr Duration kGuidanceTimeout = std::chrono::milliseconds(300);
// A step's state is dropped this long after its last message.
constexpr Duration kStepStateLifetime = std::chrono::seconds(5);
// A source sends this share of its tokens at once, and spreads the others over kPacedShare of the
// step's minimum duration. Measurements: journal/node-cpu-cost.md.
constexpr double kInitialShare = 0.05;
constexpr double kPacedShare = 0.85;

enum class MessageKind : std::uint8_t { kRequest, kWave, kReport };

struct Message {
  MessageKind kind = MessageKind::kRequest;
  RoutingStepId step;
  std::uint16_t layer = 0;
  float minimum_seconds = 0;
  Bytes guidance;  // Empty in a step's first wave.
  Bytes counts;    // Varints.
  HULMESH_FIELDS(kind, step, layer, minimum_seconds, guidance, counts)
};

Bytes PackCounts(std::span<const std::uint32_t> counts) {
  Bytes bytes;
  for (std::uint32_t count : counts) {
    for (; count >= 0x80; count >>= 7U) bytes.push_back(count | 0x80U);
    bytes.push_back(count);
  }
  return bytes;
}

void AddPackedCounts(ByteView bytes, std::vector<std::uint32_t>& sums) {
  std::size_t index = 0;
  unsigned shift = 0;
  for (const std::uint8_t byte : bytes) {
    Require<CorruptData>(shift < 32, "count {} of a routing report exceeds 32 bits", index);
    if (index == sums.size()) sums.push_back(0);
    sums[index] += (byte & 0x7FU) << shift;
    shift = byte >= 0x80 ? shift + 7 : 0;
    if (shift == 0) ++index;
  }
}

struct StepState {
  Time expiry_time{};
  bool has_requested = false;
  Message wave;                          // The latest.
  std::size_t missing_report_count = 0;  // Of the children.
  std::vector<std::uint32_t> report_sum;
  std::unique_ptr<StepController> controller;  // At the root.
};

class GuidedBatch final : public BatchRouter {
 public:
  using Registry = std::multimap<RoutingStepId, GuidedBatch*>;

  GuidedBatch(const ClusterConfig& config, Planner& planner, Registry& registry,
              const RoutingStepId& step, BatchRequest request, bool is_two_call, Time now)
      : config_(config),
        planner_(planner),
        registry_(registry),
        entry_(registry.emplace(step, this)),
        request_(std::move(request)),
        is_two_call_(is_two_call),
        start_time_(now),
        guidance_time_(now) {
    for (std::uint32_t token = 0; token < request_.expert_ids.size() / config.top_k; ++token) {
      const bool is_padding = IsPaddingToken(
          request_.expert_ids.subspan(std::size_t{token} * config.top_k, config.top_k));
      (is_padding ? padding_tokens_ : token_indexes_).push_back(token);
    }
    routed_token_count_ = token_indexes_.size();
    BeginPlanning();
  }
  GuidedBatch(const GuidedBatch&) = delete;
  GuidedBatch& operator=(const GuidedBatch&) = delete;
  ~GuidedBatch() override { registry_.erase(entry_); }

  [[nodiscard]] bool IsLarge() const { return routed_token_count_ > kSmallBatchTokenCount; }

  // Plans the unsent tokens again, without guidance.
  void Restart() {
    token_indexes_.erase(token_indexes_.begin(), token_indexes_.end() - GetUnsentCount());
    routes_.clear();
    BeginPlanning();
    StopWaiting();
  }

  void ApplyWave(const Message& wave, Time now) {
    if (wave.guidance.empty() || !batch_->NeedsGuidance()) return;
    PlanAllowedTokens();
    batch_->ApplyGuidance(wave.guidance);
    guidance_ = wave.guidance;
    guidance_time_ = now;
    double seconds = wave.minimum_seconds;
    if (is_two_call_) {  // Its dispatch does not overlap with the larger results.
      seconds *= static_cast<double>(config_.GetDispatchRowBytes()) /
                 static_cast<double>(config_.GetResultRowBytes());
    }
    minimum_duration_ =
        std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  }

  [[nodiscard]] std::vector<std::uint32_t> TakeReport() {
    if (!batch_->NeedsGuidance()) return {};
    PlanAllowedTokens();
    return batch_->TakeReport();
  }

  [[nodiscard]] Time GetNextSendTime() const override {
    if (!padding_tokens_.empty()) return start_time_;
    if (GetUnsentCount() == 0) return kNever;
    if (routes_.empty() && !batch_->CanPlanToken()) return guidance_time_ + kGuidanceTimeout;
    const double progress =
        static_cast<double>(sent_count_) / static_cast<double>(routed_token_count_);
    return start_time_ + std::chrono::duration_cast<Duration>(
                             minimum_duration_ * (progress - kInitialShare) * kPacedShare);
  }

  void RouteNextToken(Time /*now*/, TokenRoute& route) override {
    if (!padding_tokens_.empty()) {
      route = {.token_index = padding_tokens_.back()};
      padding_tokens_.pop_back();
      return;
    }
    if (routes_.empty()) {
      if (!batch_->CanPlanToken()) StopWaiting();
      batch_->PlanNextToken(route);
    } else {
      route = std::move(routes_.front());
      routes_.pop_front();
    }
    route.token_index = token_indexes_[route.token_index];
    ++sent_count_;
  }

  [[nodiscard]] Duration GetExpectedDuration() const override { return minimum_duration_; }

 private:
  [[nodiscard]] std::ptrdiff_t GetUnsentCount() const {
    return static_cast<std::ptrdiff_t>(routed_token_count_ - sent_count_);
  }

  template <typename Value>
  std::vector<Value> SelectSlots(std::span<const Value> values) const {
    std::vector<Value> selected;
    if (values.empty()) return selected;
    for (const std::size_t token : token_indexes_) {
      std::ranges::copy(values.subspan(token * config_.top_k, config_.top_k),
                        std::back_inserter(selected));
    }
    return selected;
  }

  void BeginPlanning() {
    BatchRequest request = request_;
    request.expert_ids = expert_ids_ = SelectSlots(request_.expert_ids);
    request.pinned_hosts = pinned_hosts_ = SelectSlots(request_.pinned_hosts);
    request.excluded_hosts = excluded_hosts_ = SelectSlots(request_.excluded_hosts);
    batch_ = planner_.BeginBatch(request);
  }

  void PlanAllowedTokens() {
    while (batch_->CanPlanToken()) batch_->PlanNextToken(routes_.emplace_back());
  }

  void StopWaiting() {
    Guidance guidance = guidance_.empty() ? Guidance{} : Decode<Guidance>(guidance_);
    guidance.progress = Guidance::kFullProgress;
    batch_->ApplyGuidance(Encode(guidance));
  }

  const ClusterConfig& config_;
  Planner& planner_;
  Registry& registry_;
  Registry::iterator entry_;
  BatchRequest request_;
  bool is_two_call_;
  Time start_time_;
  Time guidance_time_;
  Duration minimum_duration_{};
  Bytes guidance_;
  std::vector<std::uint32_t> padding_tokens_;  // Unsent.
  std::vector<std::uint32_t> token_indexes_;   // Maps the planner's indexes to the request's.
  std::size_t routed_token_count_ = 0;
  std::size_t sent_count_ = 0;
  std::vector<ExpertId> expert_ids_;
  std::vector<MachineId> pinned_hosts_;
  std::vector<MachineSet> excluded_hosts_;
  std::unique_ptr<BatchPlanner> batch_;
  std::deque<TokenRoute> routes_;  // Planned and unsent.
};

class GuidedRouter final : public Router {
 public:
  GuidedRouter(const ClusterConfig& config, MachineId machine)
      : config_(config),
        machine_(machine),
        planner_(MakePlanner(config, machine)),
        controller_(MakeWeightController(config)) {}

  void BeginEpoch(const NetworkView& view, const TreePosition& position) override {
    position_ = position;
    steps_.clear();
    messages_.clear();
    SetView(view);
    for (const auto& [step, batch] : batches_) batch->Restart();
  }

  void SetView(const NetworkView& view) override {
    members_ = view.members;
    planner_->SetView(view);
    if (!position_.parent_port) controller_->SetView(view);
  }

  void SetPlacement(std::shared_ptr<const Placement> placement) override {
    placement_ = placement;
    controller_->SetPlacement(std::move(placement));
  }

  void HandleMessage(Port port, ByteView content, Time now) override {
    auto message = Decode<Message>(content);
    const bool is_from_parent = port == position_.parent_port;
    Require<CorruptData>(message.layer < config_.layer_count &&
                             message.kind <= MessageKind::kReport &&
                             (message.kind == MessageKind::kWave) == is_from_parent,
                         "unexpected routing message of kind={} for layer={} on port={}",
                         static_cast<int>(message.kind), message.layer, port);
    StepState& state = GetState(message.step, now);
    if (message.kind == MessageKind::kRequest) {
      RequestWave(state, message.step, message.layer, now);
    } else if (message.kind == MessageKind::kWave) {
      if (PassWaveDown(state, std::move(message), now)) CompleteWave(state, now);
    } else if (state.missing_report_count > 0) {
      AddPackedCounts(message.counts, state.report_sum);
      if (--state.missing_report_count == 0) CompleteWave(state, now);
    }
  }

  Time Poll(Time now, const std::array<LinkUsage, kPortCount>& /*links*/) override {
    std::erase_if(steps_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
    return kNever;
  }

  std::vector<RouterMessage> TakeMessages() override { return std::exchange(messages_, {}); }

  std::shared_ptr<StepTraffic> OpenStep(const RoutingStepId& /*step*/) override {
    return unused_traffic_;
  }

  std::unique_ptr<BatchRouter> BeginBatch(const RoutingStepId& step, const BatchRequest& request,
                                          bool is_two_call, Time now) override {
    auto batch = std::make_unique<GuidedBatch>(config_, *planner_, batches_, step, request,
                                               is_two_call, now);
    if (batch->IsLarge()) {
      StepState& state = GetState(step, now);
      batch->ApplyWave(state.wave, now);
      RequestWave(state, step, request.layer, now);
    }
    return batch;
  }

  void RouteToken(const BatchRequest& request, TokenRoute& route) override {
    planner_->BeginBatch(request)->PlanNextToken(route);
  }

  void SortBackupHolders(int /*layer*/, std::span<MachineId> candidates) override {
    const std::vector<int> hop_counts = ComputeHopCounts(config_.topology, machine_);
    std::ranges::stable_sort(candidates, {}, [&](MachineId holder) { return hop_counts[holder]; });
  }

  [[nodiscard]] std::vector<float> GetLinkWeights() const override {
    std::vector<float> weights = controller_->GetLinkWeights(latest_layer_);
    weights.resize(config_.topology.GetLinkIdCount());
    return weights;
  }

 private:
  StepState& GetState(const RoutingStepId& step, Time now) {
    StepState& state = steps_[step];
    state.expiry_time = now + kStepStateLifetime;
    return state;
  }

  void RequestWave(StepState& state, const RoutingStepId& step, int layer, Time now) {
    if (std::exchange(state.has_requested, true)) return;
    Message message{.step = step, .layer = static_cast<std::uint16_t>(layer)};
    if (position_.parent_port) {
      messages_.push_back({*position_.parent_port, Encode(message)});
      return;
    }
    latest_layer_ = layer;
    state.controller = controller_->BeginStep(layer);
    message.kind = MessageKind::kWave;
    if (PassWaveDown(state, std::move(message), now)) CompleteWave(state, now);
  }

  // Returns true if the wave needs a report, and no child's report is missing.
  bool PassWaveDown(StepState& state, Message wave, Time now) {
    const bool is_last = !wave.guidance.empty() &&
                         Decode<Guidance>(wave.guidance).progress == Guidance::kFullProgress;
    state.has_requested = true;
    state.wave = std::move(wave);
    state.missing_report_count = is_last ? 0 : position_.child_ports.size();
    state.report_sum.clear();
    for (const Port port : position_.child_ports) messages_.push_back({port, Encode(state.wave)});
    if (GuidedBatch* batch = FindLargeBatch(state.wave.step)) batch->ApplyWave(state.wave, now);
    return !is_last && position_.child_ports.empty();
  }

  void CompleteWave(StepState& state, Time now) {
    Message message;
    do {
      message = {.kind = MessageKind::kWave, .step = state.wave.step, .layer = state.wave.layer};
      if (GuidedBatch* batch = FindLargeBatch(message.step)) {
        AddPackedCounts(PackCounts(batch->TakeReport()), state.report_sum);
      }
      if (position_.parent_port) {
        message.kind = MessageKind::kReport;
        message.counts = PackCounts(state.report_sum);
        messages_.push_back({*position_.parent_port, Encode(message)});
        return;
      }
      message.guidance = state.controller->ComputeGuidance(state.report_sum);
      message.minimum_seconds =
          ComputeMinimumSeconds(message.layer, state.controller->GetExpertCounts());
    } while (PassWaveDown(state, std::move(message), now));
  }

  [[nodiscard]] GuidedBatch* FindLargeBatch(const RoutingStepId& step) const {
    const auto entry = batches_.find(step);
    return entry != batches_.end() && entry->second->IsLarge() ? entry->second : nullptr;
  }

  // Returns the time in which the ports of the busiest expert's hosts send its results.
  [[nodiscard]] float ComputeMinimumSeconds(int layer,
                                            std::span<const std::uint32_t> expert_counts) const {
    if (config_.link_bytes_per_second == 0) return 0;
    const HostLists hosts = placement_->ListLiveHosts(layer, members_);
    double row_count = 0;
    for (std::size_t expert = 0; expert < expert_counts.size(); ++expert) {
      const auto host_count = static_cast<double>(hosts[expert].size());
      if (host_count == 0) continue;
      const double remote_share = 1 - host_count / members_.GetCount();
      row_count = std::max(row_count, expert_counts[expert] * remote_share / host_count);
    }
    return static_cast<float>(row_count * static_cast<double>(config_.GetResultRowBytes()) /
                              (kPortCount * config_.link_bytes_per_second));
  }

  const ClusterConfig& config_;
  const MachineId machine_;
  std::unique_ptr<Planner> planner_;
  std::unique_ptr<WeightController> controller_;
  std::shared_ptr<const Placement> placement_;
  MachineSet members_;
  TreePosition position_;
  int latest_layer_ = 0;
  GuidedBatch::Registry batches_;
  std::map<RoutingStepId, StepState> steps_;
  std::vector<RouterMessage> messages_;
  // The rounds use the loads that the sources plan.
  std::shared_ptr<StepTraffic> unused_traffic_ = std::make_shared<StepTraffic>();
};

}  // namespace

std::unique_ptr<Router> MakeRouter(const ClusterConfig& config, MachineId machine) {
  return std::make_unique<GuidedRouter>(config, machine);
}

}  // namespace hulmesh
