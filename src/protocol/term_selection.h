#pragma once

#include <bit>

#include "base/types.h"

namespace hulmesh {

// Returns the terms of `selected_slots`, which are some of `slots`. `terms` has one for each of
// `slots`, ascending, or one for all. That one goes to the lowest slot, and the others get zeros.
// So the results for all parts of a partition of `slots` have the sum of `terms`.
[[nodiscard]] inline Bytes SelectTerms(ByteView terms, std::size_t term_bytes, SlotMask slots,
                                       SlotMask selected_slots) {
  if (terms.size() == term_bytes) {
    const bool has_lowest_slot = std::countr_zero(selected_slots) == std::countr_zero(slots);
    return has_lowest_slot ? Bytes(terms.begin(), terms.end()) : Bytes(term_bytes);
  }
  Bytes selected_terms;
  for (; slots != 0; slots &= slots - 1, terms = terms.subspan(term_bytes)) {
    if (((selected_slots >> std::countr_zero(slots)) & 1U) == 0) continue;
    const ByteView term = terms.first(term_bytes);
    selected_terms.insert(selected_terms.end(), term.begin(), term.end());
  }
  return selected_terms;
}

}  // namespace hulmesh
