#pragma once

#include <optional>
#include <vector>

#include "routing/messages.h"
#include "routing/routing_context.h"

namespace hulmesh {

// One machine's part in the price updates of one round: keeps the latest price update for the
// machine's own batches, and sums the reports of its subtree.
class StepRelay {
 public:
  // `context` must outlive the relay.
  explicit StepRelay(const RoutingContext& context);

  // True from the round's first price update to its last.
  [[nodiscard]] bool IsActive() const { return is_active_; }

  void HandlePriceUpdate(const PriceUpdate& price_update);
  // Returns false for a report of an earlier round, which it ignores. Throws CorruptData.
  [[nodiscard]] bool HandleReport(Port port, std::uint32_t price_update, Bytes counters);
  // Returns true if the oldest unanswered price update has the reports of all `child_ports`.
  [[nodiscard]] bool IsReportComplete(std::span<const Port> child_ports) const;
  // Counts that price update as answered, and returns its number. Overwrites `counters` with its
  // report.
  [[nodiscard]] std::uint32_t TakeReport(Time now, const std::array<LinkUsage, kPortCount>& links,
                                         std::vector<std::int32_t>& counters);

  // Returns the latest link penalties, which are empty if there are none. The pointer changes with
  // them.
  [[nodiscard]] const std::shared_ptr<const Bytes>& GetLinkPenalties() const {
    return link_penalties_;
  }
  // Counts one token of this source, and each edge of its trees.
  void AddToken(const TokenRoute& route);
  void AddEdge(LinkId edge, SlotMask slots);
  // Counts a message that this machine sends on `port`.
  void AddControlBytes(Port port, std::size_t byte_count);
  void WithdrawTokens(std::int32_t count) {
    additions_.emplace_back(CounterLayout::kWithdrawnCountIndex, count);
  }

 private:
  void AddToLink(CounterLayout::Array array, LinkId link, std::int32_t value) {
    additions_.emplace_back(layout_.GetLinkIndex(array, link), value);
  }
  void TakeCounters(std::vector<std::int32_t>& counters);
  void MeasureLinks(Time now, const std::array<LinkUsage, kPortCount>& links);

  const RoutingContext& context_;
  bool is_active_ = false;
  std::uint32_t latest_price_update_ = 0;
  std::uint32_t next_report_ = 0;
  std::array<std::uint32_t, kPortCount> next_child_reports_{};
  std::shared_ptr<const Bytes> link_penalties_;
  // What the next report sums. Until then nothing touches its large, cold array.
  const CounterLayout layout_;
  std::vector<Bytes> packed_counters_;
  std::vector<std::pair<std::uint32_t, std::int32_t>> additions_;  // Counter indexes and values.
  // Routed before the first price update.
  std::int32_t unguided_token_count_ = 0;

  // What the integer counters could not take yet.
  float extra_combine_remainder_ = 0;
  std::array<float, kPortCount> control_remainders_{};
  std::array<float, kPortCount> offered_remainders_{};
  // At the previous report.
  std::optional<Time> measurement_time_;
  std::array<LinkUsage, kPortCount> measured_links_{};
};

}  // namespace hulmesh
