#include "tools/workload/result_checker.h"

#include <algorithm>

#include "base/check.h"
#include "numeric/builtin_expert.h"
#include "tools/workload/reference_sum.h"
#include "tools/workload/step_tokens.h"

namespace hulmesh {
namespace {

bool IsNan(std::uint16_t bits) { return (bits & 0x7FFFU) > 0x7F80U; }

std::span<const std::uint16_t> ComputeReference(const ClusterConfig& config,
                                                const RankExchange& exchange, std::size_t token,
                                                const ExpertOracle& oracle, ReferenceSum& sum) {
  const std::uint8_t* const row = &exchange.rows[token * config.GetDispatchRowBytes()];
  for (std::size_t index = token * config.top_k; index < (token + 1) * config.top_k; ++index) {
    if (exchange.expert_ids[index] == kNoExpert) continue;
    oracle(exchange.layer, exchange.expert_ids[index], row, sum.AddTerm(exchange.weights[index]));
  }
  return sum.TakeSum();
}

}  // namespace

ExpertOracle MakeBuiltinOracle(const ClusterConfig& config) {
  return [dtype = config.dispatch_dtype](int layer, int expert, const std::uint8_t* row,
                                         std::span<std::uint16_t> output) {
    RunBuiltinExpert(layer, expert, dtype, row, static_cast<int>(output.size()),
                     reinterpret_cast<std::uint8_t*>(output.data()));
  };
}

CheckResult& CheckResult::operator+=(const CheckResult& other) {
  counts += other.counts;
  unexplained_refusal_count += other.unexplained_refusal_count;
  if (first_error.empty()) first_error = other.first_error;
  return *this;
}

CheckResult CheckRankResults(const ClusterConfig& config, const Placement& placement,
                             const MemberBounds& members, const RankExchange& exchange,
                             const ExpertOracle& oracle) {
  const std::size_t token_count = exchange.expert_ids.size() / config.top_k;
  const std::size_t hidden_size = config.hidden_size;
  CheckResult result;
  if (exchange.refused_slots.size() != token_count ||
      exchange.output.size() != token_count * hidden_size) {
    result.counts.mismatch_count = token_count;
    result.first_error = fmt::format("rank {} has {} results for {} tokens", exchange.rank,
                                     exchange.refused_slots.size(), token_count);
    return result;
  }
  ReferenceSum sum(hidden_size);
  for (std::size_t token = 0; token < token_count; ++token) {
    const auto count_error = [&](std::uint64_t& count, const std::string& description) {
      ++count;
      if (!result.first_error.empty()) return;
      result.first_error = fmt::format("rank {}, token {}: {}", exchange.rank, token, description);
    };
    const auto experts = exchange.expert_ids.subspan(token * config.top_k, config.top_k);
    const auto actual = exchange.output.subspan(token * hidden_size, hidden_size);
    const SlotMask refused = exchange.refused_slots[token];
    SlotMask required = FindUnservedSlots(placement, exchange.layer, members.possible, experts);
    for (const auto& other : exchange.other_placements) {
      required &= FindUnservedSlots(*other, exchange.layer, members.possible, experts);
    }
    if ((required & ~refused) != 0) {
      count_error(result.counts.mismatch_count,
                  fmt::format("slots {:#b} have no live host, but the refused slots are {:#b}",
                              required, refused));
    } else if (refused == 0) {
      const auto expected = ComputeReference(config, exchange, token, oracle, sum);
      if (std::equal(actual.begin(), actual.end(), expected.begin())) {
        ++result.counts.verified_count;
        continue;
      }
      const auto difference = std::mismatch(actual.begin(), actual.end(), expected.begin());
      count_error(
          result.counts.mismatch_count,
          fmt::format("element {} is {:#06x}, expected {:#06x}", difference.first - actual.begin(),
                      *difference.first, *difference.second));
    } else if (!std::ranges::all_of(actual, IsNan)) {
      count_error(result.counts.mismatch_count, "the row of a refused token is not NaN");
    } else {
      ++result.counts.refused_count;
      SlotMask allowed = FindUnservedSlots(placement, exchange.layer, members.certain, experts);
      for (const auto& other : exchange.other_placements) {
        allowed |= FindUnservedSlots(*other, exchange.layer, members.certain, experts);
      }
      if ((refused & ~allowed) == 0) continue;
      count_error(result.unexplained_refusal_count,
                  fmt::format("slots {:#b} are refused, but have a live host", refused & ~allowed));
    }
  }
  return result;
}

}  // namespace hulmesh
