#pragma once

#include <vector>

#include "base/machine_ranges.h"
#include "routing/router.h"

// The messages between routers, on the edges of the spanning tree. A source with a long step sends
// a Request up, with a sample of its tokens. The root sends PriceUpdates down, and each machine
// answers each with one Report, when it has those of its children. These messages form a *round*,
// which all concurrent steps of a layer share. LayerPrices are for the layer's later steps.
namespace hulmesh {

inline constexpr std::uint32_t kMaxPriceUpdatesInFlight = 4;
// A report counts tokens by their price update's number modulo this.
inline constexpr std::uint32_t kCountedPriceUpdateCount = 8;
static_assert(kCountedPriceUpdateCount >= kMaxPriceUpdatesInFlight + 2);

enum class MessageType : std::uint8_t { kRequest, kPriceUpdate, kReport, kLayerPrices };

// Some random tokens of one source's batch.
struct SourceSample {
  MachineId source = 0;
  std::uint32_t batch_token_count = 0;
  std::vector<MachineId> backup_holders;
  std::uint16_t token_count = 0;
  Bytes expert_ids;  // A result of PackIntegers for [token_count, top_k].
  // The batch is under half of the source's step, after a fault. Its demand is not typical.
  bool is_remainder = false;
  bool is_small = false;       // As PacedBatch::IsSmall.
  float mean_token_count = 0;  // Of the source's recent batches, in all layers and jobs.
  HULMESH_FIELDS(source, batch_token_count, backup_holders, token_count, expert_ids, is_remainder,
                 is_small, mean_token_count)
};

// The samples of batches that may use the same hosts.
struct SampleGroup {
  std::uint64_t model_hash = 0;
  MachineRanges avoided_hosts;  // As in BatchRequest.
  std::vector<SourceSample> samples;
  HULMESH_FIELDS(model_hash, avoided_hosts, samples)
};

// Moves the samples of `added` to the equal groups of `groups`.
inline void MergeSampleGroups(std::vector<SampleGroup> added, std::vector<SampleGroup>& groups) {
  for (SampleGroup& group : added) {
    const auto found = std::ranges::find_if(groups, [&](const SampleGroup& other) {
      return other.model_hash == group.model_hash && other.avoided_hosts == group.avoided_hosts;
    });
    if (found == groups.end()) {
      groups.push_back(std::move(group));
    } else {
      std::ranges::move(group.samples, std::back_inserter(found->samples));
    }
  }
}

struct Request {
  std::uint16_t layer = 0;
  bool is_two_call = false;
  // The source has sent its tokens at once, and only the layer's later steps would gain. Any
  // machine may drop such a request. It has no samples.
  bool is_optional = false;
  bool lacks_prices = false;       // The source has no prices that suit the layer's demand.
  std::uint16_t source_count = 0;  // The ranks of all running jobs.
  // Both are those of the subtree's batches that have begun since its last request.
  std::vector<RoutingStepId> steps;
  std::vector<SampleGroup> sample_groups;
  // Of those sources' previous batches in the layer, if they were short.
  std::vector<SampleGroup> short_sample_groups;
  HULMESH_FIELDS(layer, is_two_call, is_optional, lacks_prices, source_count, steps, sample_groups,
                 short_sample_groups)
};

// When a source sends the tokens that are not due yet.
struct SendSchedule {
  float released_share = 0;     // This share of them is due at once.
  float timeout_seconds = 0;    // Unless another price update arrives within this time,
  float remaining_seconds = 0;  // the others are then spread over this time.
  float expected_seconds = 0;   // The time of the step's busiest link.
  HULMESH_FIELDS(released_share, timeout_seconds, remaining_seconds, expected_seconds)
};

// How sources start the next step.
struct StartPace {
  float min_seconds = 0;      // The least time over which they spread it until a price update.
  bool is_skewed = false;     // The mean link allows the load promise.
  bool needs_prices = false;  // It does, but not on the prices of the sources' own expert counts.
  HULMESH_FIELDS(min_seconds, is_skewed, needs_prices)
};

struct PriceUpdate {
  std::uint16_t layer = 0;
  std::uint32_t number = 0;              // Consecutive within a round. A later one has higher ones.
  bool is_last = false;                  // The last price update gets no report.
  std::vector<RoutingStepId> new_steps;  // Have joined the round since the previous price update.
  std::optional<SendSchedule> schedule;  // Empty while the root has no estimate.
  Bytes link_penalties;  // Empty, or a result of EncodeLinkPenalties for the next tokens.
  std::optional<StartPace> start_pace;  // Only in the last price update.
  // In the last price update: the most sources of any job in one of the layer's last two rounds.
  std::uint16_t concurrent_source_count = 0;
  HULMESH_FIELDS(layer, number, is_last, new_steps, schedule, link_penalties, start_pace,
                 concurrent_source_count)
};

// What has happened in a subtree since its last report.
struct Report {
  std::uint16_t layer = 0;
  std::uint32_t price_update = 0;
  Bytes counters;  // A result of PackIntegers for the values of CounterLayout.
  std::vector<SampleGroup> sample_groups;  // Of the batches that were sent at once.
  HULMESH_FIELDS(layer, price_update, counters, sample_groups)
};

// The prices of a layer's whole demand.
struct LayerPrices {
  std::uint16_t layer = 0;
  Bytes link_penalties;         // A result of EncodeLinkPenalties.
  MachineRanges sources;        // Of that demand.
  float seconds_per_token = 0;  // The time of the busiest link over the tokens of the mean source.
  HULMESH_FIELDS(layer, link_penalties, sources, seconds_per_token)
};

// The indexes of the counters of a Report.
class CounterLayout {
 public:
  // The arrays by LinkId, after the counts of tokens.
  enum Array : std::uint8_t {
    kDispatch,      // Planned dispatch records, and control messages as such.
    kExtraCombine,  // Planned combine load of the edge less kDispatch, in fractions of a term.
    kOffered,       // Measured bytes of all traffic that the link was given, in units of terms.
    kStalled,       // Measured bytes that the link failed to send while it had a queue, in terms.
    kArrayCount,
  };
  static constexpr int kUnitsPerTerm = 4;
  static constexpr int kTermsPerOfferedUnit = 4;

  // The index of the number of announced tokens that will not be sent.
  static constexpr std::uint32_t kWithdrawnCountIndex = kCountedPriceUpdateCount;
  // The index of the number of sources that have begun the step so far.
  static constexpr std::uint32_t kSourceCountIndex = kWithdrawnCountIndex + 1;
  // Returns the index of the count of tokens that were routed on the prices of `price_update`.
  static constexpr std::uint32_t GetRoutedIndex(std::uint32_t price_update) {
    return price_update % kCountedPriceUpdateCount;
  }

  explicit CounterLayout(int link_id_count) : link_id_count_(link_id_count) {}

  [[nodiscard]] std::uint32_t GetLinkIndex(Array array, LinkId link) const {
    return kHeaderSize + array * link_id_count_ + link;
  }
  [[nodiscard]] std::uint32_t GetSize() const { return GetLinkIndex(kArrayCount, 0); }

 private:
  static constexpr std::uint32_t kHeaderSize = 16;

  std::uint32_t link_id_count_;
};

}  // namespace hulmesh
