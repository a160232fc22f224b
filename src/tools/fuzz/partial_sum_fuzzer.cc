// Partial sums: any terms give the same bits in any merge order, and a damaged encoding is either
// rejected or decoded within its bounds.
#include "numeric/partial_sum.h"
#include "tools/fuzz/fuzz_input.h"

namespace hulmesh {
namespace {

// The result has no spare capacity, so that the sanitizer sees a read past its end.
Bytes MergeToExactSize(std::span<const PartialSumView> inputs, int hidden_size) {
  Bytes buffer(GetMaxPartialSumBytes(hidden_size));
  return {buffer.data(), buffer.data() + MergePartialSums(inputs, hidden_size, buffer.data())};
}

Bytes RoundToRow(std::span<const PartialSumView> inputs, int hidden_size) {
  Bytes row(2 * hidden_size);
  RoundPartialSums(inputs, hidden_size, row.data());
  return row;
}

void FuzzPartialSums(FuzzedDataProvider& input) {
  const int hidden_size = input.ConsumeIntegralInRange(1, 300);
  std::vector<Bytes> terms(input.ConsumeIntegralInRange(2, 6));
  std::vector<PartialSumView> term_views;
  for (Bytes& term : terms) {
    // A short pattern that repeats reaches the encodings for similar and for distant exponents.
    Bytes pattern = input.ConsumeBytes<std::uint8_t>(2 * input.ConsumeIntegralInRange(1, 20));
    pattern.resize(std::max<std::size_t>(pattern.size(), 2));
    for (int index = 0; index < 2 * hidden_size; ++index) {
      term.push_back(pattern[index % pattern.size()]);
    }
    term_views.push_back({term, true});
  }

  Bytes sum = MergeToExactSize(std::span(term_views).first(2), hidden_size);
  for (std::size_t index = 2; index < terms.size(); ++index) {
    sum = MergeToExactSize(std::array{term_views[index], PartialSumView{sum}}, hidden_size);
  }
  HULMESH_CHECK(RoundToRow(std::array{PartialSumView{sum}}, hidden_size) ==
                    RoundToRow(term_views, hidden_size),
                "the sum of {} terms depends on the merge order", terms.size());

  const bool is_single_term = input.ConsumeBool();
  const Bytes edited = ApplyRemainingEdits(input, sum);
  const Bytes damaged(edited.begin(), edited.end());
  const std::array inputs{PartialSumView{damaged, is_single_term}, PartialSumView{sum}};
  for (const auto decode : {MergeToExactSize, RoundToRow}) {
    try {
      decode(inputs, hidden_size);
    } catch (const CorruptData&) {
      // The expected result of damage.
    }
  }
}

}  // namespace
}  // namespace hulmesh

HULMESH_DEFINE_FUZZER(hulmesh::FuzzPartialSums)
