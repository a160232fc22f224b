#include "routing/step_relay.h"

#include <cmath>

#include "routing/integer_packing.h"

namespace hulmesh {
namespace {

// Adds `value` to `remainder`, and moves the integer part out of it.
std::int32_t TakeIntegerPart(float value, float& remainder) {
  remainder += value;
  const auto integer = static_cast<std::int32_t>(remainder);
  remainder -= static_cast<float>(integer);
  return integer;
}

}  // namespace

StepRelay::StepRelay(const RoutingContext& context)
    : context_(context), layout_(context.GetLinkIdCount()) {}

void StepRelay::HandlePriceUpdate(const PriceUpdate& price_update) {
  if (!is_active_) {
    additions_.emplace_back(CounterLayout::GetRoutedIndex(price_update.number - 1),
                            std::exchange(unguided_token_count_, 0));
    next_child_reports_.fill(next_report_ = price_update.number);
    measurement_time_.reset();
  }
  is_active_ = !price_update.is_last;
  latest_price_update_ = price_update.number;
  if (!price_update.link_penalties.empty())
    link_penalties_ = ShareValue(price_update.link_penalties);
}

bool StepRelay::HandleReport(Port port, std::uint32_t price_update, Bytes counters) {
  if (!is_active_ || price_update != next_child_reports_[port]) return false;
  ValidatePackedIntegers(counters, layout_.GetSize());
  ++next_child_reports_[port];
  packed_counters_.push_back(std::move(counters));
  return true;
}

bool StepRelay::IsReportComplete(std::span<const Port> child_ports) const {
  return is_active_ && next_report_ != latest_price_update_ + 1 &&
         std::ranges::none_of(child_ports,
                              [&](Port port) { return next_child_reports_[port] == next_report_; });
}

std::uint32_t StepRelay::TakeReport(Time now, const std::array<LinkUsage, kPortCount>& links,
                                    std::vector<std::int32_t>& counters) {
  if (measurement_time_) MeasureLinks(now, links);
  measurement_time_ = now;
  measured_links_ = links;
  TakeCounters(counters);
  return next_report_++;
}

void StepRelay::TakeCounters(std::vector<std::int32_t>& counters) {
  counters.assign(layout_.GetSize(), 0);
  for (const auto& [index, value] : additions_) counters[index] += value;
  for (const Bytes& packed : packed_counters_) AddPackedIntegers(packed, counters);
  additions_.clear();
  packed_counters_.clear();
}

void StepRelay::MeasureLinks(Time now, const std::array<LinkUsage, kPortCount>& links) {
  const float term_bytes = context_.sizes.GetTermBytes();
  const double nominal_bytes = context_.config.link_bytes_per_second *
                               ConvertToSeconds(now - measurement_time_.value_or(now));
  for (Port port = 0; port < kPortCount; ++port) {
    const LinkId link = MakeLinkId(context_.machine, port);
    const LinkUsage& before = measured_links_[port];
    const auto sent_bytes =
        static_cast<double>(links[port].sent_bytes) - static_cast<double>(before.sent_bytes);
    const double offered_bytes = sent_bytes + static_cast<double>(links[port].queued_bytes) -
                                 static_cast<double>(before.queued_bytes);
    AddToLink(CounterLayout::kOffered, link,
              TakeIntegerPart(static_cast<float>(offered_bytes) / term_bytes /
                                  CounterLayout::kTermsPerOfferedUnit,
                              offered_remainders_[port]));
    // The link could have sent its whole earlier queue, as far as its known capacity allows.
    const double sendable_bytes =
        std::min(static_cast<double>(before.queued_bytes),
                 nominal_bytes * context_.graph->GetView().link_capacities[link]);
    if (static_cast<double>(before.queued_bytes) > sent_bytes) {
      AddToLink(CounterLayout::kStalled, link,
                static_cast<std::int32_t>((sendable_bytes - sent_bytes) / term_bytes));
    }
  }
}

void StepRelay::AddToken(const TokenRoute& route) {
  if (is_active_) {
    additions_.emplace_back(CounterLayout::GetRoutedIndex(latest_price_update_), 1);
  } else {
    ++unguided_token_count_;
  }
  const Topology& topology = context_.config.topology;
  VisitBackupLinks(topology, context_.machine, route, [&](LinkId link) {
    if (route.refused_slots != 0) return;  // Its backup has no row.
    AddToLink(CounterLayout::kExtraCombine, topology.GetReverseLink(link),
              CounterLayout::kUnitsPerTerm);
  });
  if (additions_.size() < layout_.GetSize()) return;
  std::vector<std::int32_t>
      counters;  // A large batch is summed from time to time, to bound its memory.
  TakeCounters(counters);
  packed_counters_.push_back(PackIntegers(counters));
}

void StepRelay::AddEdge(LinkId edge, SlotMask slots) {
  AddToLink(CounterLayout::kDispatch, edge, 1);
  const float extra_terms = context_.sizes.GetSumFactor(std::popcount(slots)) - 1;
  const std::int32_t units =
      TakeIntegerPart(extra_terms * CounterLayout::kUnitsPerTerm, extra_combine_remainder_);
  if (units != 0) AddToLink(CounterLayout::kExtraCombine, edge, units);
}

void StepRelay::AddControlBytes(Port port, std::size_t byte_count) {
  const std::int32_t record_count =
      TakeIntegerPart(static_cast<float>(byte_count) / context_.sizes.GetDispatchBytes(),
                      control_remainders_[port]);
  const LinkId link = MakeLinkId(context_.machine, port);
  AddToLink(CounterLayout::kDispatch, link, record_count);
  AddToLink(CounterLayout::kExtraCombine, link, -record_count * CounterLayout::kUnitsPerTerm);
}

}  // namespace hulmesh
