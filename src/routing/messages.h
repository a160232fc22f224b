#pragma once

#include <vector>

#include "routing/router.h"

// The messages between routers, on the edges of the spanning tree. A source with a long step sends
// a Request up, with a sample of its tokens. The root sends PriceUpdates down, and each machine
// answers each with one Report, when it has those of its children.
namespace hulmesh {

inline constexpr std::uint32_t kMaxPriceUpdatesInFlight = 4;
// A report counts tokens by their price update's number modulo this.
inline constexpr std::uint32_t kCountedPriceUpdateCount = 8;
static_assert(kCountedPriceUpdateCount >= kMaxPriceUpdatesInFlight + 2);

enum class MessageType : std::uint8_t { kRequest, kPriceUpdate, kReport };

// Some random tokens of one source's batch.
struct SourceSample {
  MachineId source = 0;
  std::uint32_t batch_token_count = 0;
  std::vector<MachineId> backup_holders;
  std::uint16_t token_count = 0;
  Bytes expert_ids;  // A result of PackIntegers for [token_count, top_k].
  // The batch is under half of the source's step, after a fault. Its demand is not typical.
  bool is_remainder = false;
  HULMESH_FIELDS(source, batch_token_count, backup_holders, token_count, expert_ids, is_remainder)
};

struct Request {
  RoutingStepId step;
  std::uint16_t layer = 0;
  bool is_two_call = false;
  // The source has sent its tokens at once, and only the layer's later steps would gain. Any
  // machine may drop such a request.
  bool is_optional = false;
  std::uint16_t source_count = 0;  // The ranks of the step.
  // Of the subtree's batches that have begun since the last one.
  std::vector<SourceSample> samples;
  HULMESH_FIELDS(step, layer, is_two_call, is_optional, source_count, samples)
};

// When a source sends the tokens that are not due yet.
struct SendSchedule {
  float released_share = 0;     // This share of them is due at once.
  float timeout_seconds = 0;    // Unless another price update arrives within this time,
  float remaining_seconds = 0;  // the others are then spread over this time.
  float expected_seconds = 0;   // The time of the step's busiest link.
  HULMESH_FIELDS(released_share, timeout_seconds, remaining_seconds, expected_seconds)
};

struct PriceUpdate {
  RoutingStepId step;
  std::uint16_t layer = 0;
  // Consecutive within a step. If a step's price updates start again, they have higher numbers.
  std::uint32_t number = 0;
  bool is_last = false;                  // The last price update gets no report.
  std::optional<SendSchedule> schedule;  // Empty while the root has no estimate.
  // Empty, or results of EncodeLinkPenalties: for the step's next tokens, and for the layer's next
  // step.
  Bytes link_penalties;
  Bytes layer_penalties;
  // In the last price update: the least time over which sources spread the layer's next step until
  // a price update.
  float start_seconds = 0;
  // In the last price update: the time of the busiest link over the tokens of the mean source.
  float seconds_per_token = 0;
  bool is_skewed = false;  // In the last price update: the mean link allows the load promise.
  HULMESH_FIELDS(step, layer, number, is_last, schedule, link_penalties, layer_penalties,
                 start_seconds, seconds_per_token, is_skewed)
};

// What has happened in a subtree since its last report.
struct Report {
  RoutingStepId step;
  std::uint32_t price_update = 0;
  Bytes counters;  // A result of PackIntegers for the values of CounterLayout.
  HULMESH_FIELDS(step, price_update, counters)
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
