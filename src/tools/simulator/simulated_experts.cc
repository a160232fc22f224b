#include "tools/simulator/simulated_experts.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "numeric/builtin_expert.h"
#include "numeric/partial_sum.h"
#include "protocol/limits.h"
#include "protocol/link_records.h"

namespace hulmesh {
namespace {

// A placement may have been switched without a paused worker, which then loads it this soon.
constexpr Duration kResumptionDelay = std::chrono::milliseconds(20);

}  // namespace

void RunExpertVariant(ModelVariant variant, int layer, int expert, DispatchDtype dtype,
                      const std::uint8_t* row, int hidden_size, std::uint8_t* output) {
  RunBuiltinExpert(layer + static_cast<int>(variant) * kMaxLayerCount, expert, dtype, row,
                   hidden_size, output);
}

SimulatedExperts::SimulatedExperts(Scheduler& scheduler, const ClusterConfig& config,
                                   const ExpertOptions& options, const ClientDescription& client,
                                   MachineId machine, Timer start_timer,
                                   std::function<void(Bytes)> send_message)
    : scheduler_(scheduler),
      config_(config),
      options_(options),
      client_(client),
      machine_(machine),
      start_timer_(std::move(start_timer)),
      send_message_(std::move(send_message)),
      weights_(config.layer_count) {}

void SimulatedExperts::HandleRequest(ByteView body) {
  start_timer_(scheduler_.DrawDuration(options_.max_run_time),
               [this, bytes = Bytes(body.begin(), body.end())] {
                 const auto request = Decode<ExpertRequest>(bytes);
                 if (is_raising_) return RefuseRequest(request);
                 if (request.model_hash != HashModelId(client_.GetModelKey()))
                   return RefuseRequest(request, /*is_model_changing=*/true);
                 RunExperts(request, request.layer, std::nullopt);
               });
}

void SimulatedExperts::HandleLoad(const LoadExperts& load) {
  const bool ends_outage = std::exchange(expects_load_, false) || confirmation_time_ == kNever ||
                           scheduler_.GetTime() < resumption_time_ + kResumptionDelay;
  if (ends_outage) confirmation_time_ = kNever;
  loads_.push_back({load, ends_outage});
  if (loads_.size() == 1) StartLoad();
}

void SimulatedExperts::Combine(ByteView body, int layer, std::uint64_t position) {
  RunExperts(Decode<ExpertRequest>(body), layer, position);
}

void SimulatedExperts::RefuseRequest(const ExpertRequest& request, bool is_model_changing) {
  SlotMask slots = 0;
  for (const SlotAssignment& slot : request.slots) slots |= SlotMask{1} << slot.slot;
  send_message_(EncodeClientMessage(ExpertReply{.request_id = request.request_id,
                                                .failed_slots = slots,
                                                .is_model_changing = is_model_changing}));
}

void SimulatedExperts::SetRaising(bool is_raising) {
  if (std::exchange(is_raising_, is_raising)) resumption_time_ = scheduler_.GetTime();
}

void SimulatedExperts::HandleAttachment() {
  expects_load_ = true;
  attachment_time_ = scheduler_.GetTime() + kMaxLogDelay;
}

void SimulatedExperts::HandleConnectionClosed() {
  confirmation_time_ = kNever;
  loads_.clear();
}

Time SimulatedExperts::GetAvailableTime() const {
  return is_raising_ ? kNever
                     : std::max({confirmation_time_, resumption_time_ + kClientHeartbeatInterval,
                                 attachment_time_});
}

bool SimulatedExperts::HasWeights(int layer, ExpertId expert) const {
  return std::ranges::binary_search(weights_.at(layer), expert);
}

void SimulatedExperts::RunExperts(const ExpertRequest& request, int layer,
                                  std::optional<std::uint64_t> position) {
  Bytes terms(request.slots.size() * config_.GetResultRowBytes());
  std::uint8_t* term = terms.data();
  for (const SlotAssignment& slot : request.slots) {
    const auto noise = static_cast<ModelVariant>(
        options_.is_deterministic ? 0 : scheduler_.DrawIndex(kNoiseVariantCount));
    const Execution execution{slot.slot,
                              machine_,
                              options_.variant + noise,
                              client_,
                              !client_.serves_experts || HasWeights(layer, slot.expert),
                              position};
    RunExpertVariant(execution.variant, layer, slot.expert, request.dtype, request.row.data(),
                     config_.hidden_size, term);
    ComputeTerm(slot.weight, term, config_.hidden_size, term);
    term += config_.GetResultRowBytes();
    if (options_.on_execution) options_.on_execution(request, execution);
  }
  // Times that are far apart make the sources divide tokens among the replicas, and exclude some.
  const std::uint32_t row_nanoseconds = 1000U << (MixBits(request.request_id / 64) % 16);
  send_message_(EncodeClientMessage(ExpertReply{request.request_id, 0, terms, row_nanoseconds}));
}

void SimulatedExperts::StartLoad() {
  const PlacementRows& rows = loads_.front().request.experts;
  bool has_additions = false;
  for (std::size_t layer = 0; layer < weights_.size(); ++layer) {
    const std::vector<ExpertId>& experts = rows.at(layer % rows.size());
    std::erase_if(weights_[layer],
                  [&](ExpertId expert) { return !std::ranges::binary_search(experts, expert); });
    has_additions |= weights_[layer] != experts;
  }
  start_timer_(has_additions ? scheduler_.DrawDuration(options_.max_load_time) : Duration(),
               [this] { FinishLoad(); });
}

void SimulatedExperts::FinishLoad() {
  const Load load = std::move(loads_.front());
  loads_.pop_front();
  const PlacementRows& rows = load.request.experts;
  PlacementRows weights(weights_.size());
  for (std::size_t layer = 0; layer < weights.size(); ++layer) {
    weights[layer] = rows[layer % rows.size()];
  }
  ExpertsLoaded reply{load.request.request_id};
  if (weights != weights_ && !load.ends_outage && std::exchange(fails_next_load_, false)) {
    reply.error = "the weights cannot be read";
    scheduler_.Trace("FAULT a load fails on machine {}", machine_);
  } else {
    weights_ = std::move(weights);
  }
  if (load.ends_outage && loads_.empty()) confirmation_time_ = scheduler_.GetTime();
  send_message_(EncodeClientMessage(reply));
  if (!loads_.empty()) StartLoad();
}

}  // namespace hulmesh
