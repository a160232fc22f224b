#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/serialization.h"
#include "base/types.h"

namespace hulmesh {

// Identifies a step until it is decided; the StepId is assigned with the outcome.
struct StepKey {
  std::uint64_t group = 0;     // The client group.
  std::uint32_t sequence = 0;  // Counts the group's calls.
  HULMESH_FIELDS(group, sequence)
  auto operator<=>(const StepKey&) const = default;
};

// Describes the complete, stored results of one rank in one step.
struct RankResult {
  MachineId rank = 0;
  std::uint32_t token_count = 0;
  std::uint32_t refused_count = 0;
  std::uint64_t digest = 0;  // The sum of HashTokenResult over the tokens, modulo 2^64.
  // The machines that confirmed a copy, other than `rank`; unused entries are kNoMachine.
  std::array<MachineId, kMaxCopyCount - 1> backup_holders{kNoMachine, kNoMachine, kNoMachine};
  HULMESH_FIELDS(rank, token_count, refused_count, digest, backup_holders)
  bool operator==(const RankResult&) const = default;
};

// The final decision on a step, as recorded in etcd.
struct Outcome {
  StepId step = 0;
  StepKey key;
  Epoch epoch = 0;
  std::uint16_t layer = 0;
  bool is_committed = false;
  std::string failure_reason;
  // Ascending by rank; empty for a failed step. A rank of the group that is absent was lost.
  std::vector<RankResult> results;
  HULMESH_FIELDS(step, key, epoch, layer, is_committed, failure_reason, results)
  bool operator==(const Outcome&) const = default;

  // Returns nullptr if the outcome does not include `rank`.
  [[nodiscard]] const RankResult* FindResult(MachineId rank) const {
    const auto found = std::lower_bound(
        results.begin(), results.end(), rank,
        [](const RankResult& result, MachineId value) { return result.rank < value; });
    return found != results.end() && found->rank == rank ? &*found : nullptr;
  }
};

// The result of one token. `row` is BF16 [hidden_size], and empty if `refused_slots` is nonzero.
struct TokenResult {
  std::uint32_t token_index = 0;
  SlotMask refused_slots = 0;
  ByteView row;
  HULMESH_FIELDS(token_index, refused_slots, row)
};

[[nodiscard]] inline std::uint64_t HashTokenResult(const TokenResult& result) {
  const std::uint64_t position = (std::uint64_t{result.token_index} << 32U) | result.refused_slots;
  return MixBits(HashBytes(result.row) + MixBits(position));
}

}  // namespace hulmesh
