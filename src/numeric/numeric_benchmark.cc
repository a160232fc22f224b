#include <benchmark/benchmark.h>
#include <hwy/targets.h>

#include "numeric/testing/sample_terms.h"

// The inputs rotate, so that the branch predictor cannot memorize one row.
namespace hulmesh {
namespace {

constexpr std::size_t kTokenCount = 128;

// Selects the SIMD target, and returns the hidden size.
int ApplyArguments(const benchmark::State& state) {
  hwy::DisableTargets(state.range(1) == 0 ? HWY_AVX3 | HWY_AVX3_DL : 0);
  return static_cast<int>(state.range(0));
}

void MeasureExpertAndTerm(benchmark::State& state, DispatchDtype dtype) {
  const int hidden_size = ApplyArguments(state);
  std::mt19937_64 random(1);
  const Bytes row = MakeGaussianRow(dtype, hidden_size, random);
  Bytes term(std::size_t{2} * hidden_size);
  while (state.KeepRunning()) {
    ComputeBuiltinTerm(0, 1, 0.3F, SummarizeRow(dtype, row.data(), hidden_size), hidden_size,
                       term.data());
  }
}

void MeasureTerm(benchmark::State& state) {
  const int hidden_size = ApplyArguments(state);
  std::mt19937_64 random(1);
  const Bytes output = MakeGaussianRow(DispatchDtype::kBf16, hidden_size, random);
  Bytes term(output.size());
  while (state.KeepRunning()) ComputeTerm(0.3F, output.data(), hidden_size, term.data());
}

enum class Operation : std::uint8_t { kMerge, kRound };

// `term_counts` has the number of terms in each input.
void MeasureSum(benchmark::State& state, Operation operation, const std::vector<int>& term_counts) {
  const int hidden_size = ApplyArguments(state);
  std::mt19937_64 random(1);
  std::vector<std::vector<OwnedSum>> tokens(kTokenCount);
  std::vector<std::vector<PartialSumView>> views;
  for (std::vector<OwnedSum>& inputs : tokens) {
    for (const int term_count : term_counts) {
      const std::vector<OwnedSum> terms = MakeExpertTerms(term_count, hidden_size, random);
      inputs.push_back(term_count == 1 ? terms[0] : MergeOwnedSums(terms, hidden_size));
    }
    views.push_back(MakeViews(inputs));
  }
  Bytes output(GetMaxPartialSumBytes(hidden_size));
  std::size_t total_bytes = 0;
  for (std::size_t token = 0; state.KeepRunning(); token = (token + 1) % kTokenCount) {
    if (operation == Operation::kMerge) {
      total_bytes += MergePartialSums(views[token], hidden_size, output.data());
    } else {
      RoundPartialSums(views[token], hidden_size, output.data());
      total_bytes += std::size_t{2} * hidden_size;
    }
  }
  state.counters["bits_per_element"] = {8.0 * static_cast<double>(total_bytes) / hidden_size,
                                        benchmark::Counter::kAvgIterations};
}

void AddHiddenSizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"hidden", "avx512"})->ArgsProduct({{128, 1023, 1024, 2880, 7168}, {0, 1}});
}

BENCHMARK_CAPTURE(MeasureExpertAndTerm, fp8, DispatchDtype::kFp8)->Apply(AddHiddenSizes);
BENCHMARK_CAPTURE(MeasureExpertAndTerm, bf16, DispatchDtype::kBf16)->Apply(AddHiddenSizes);
BENCHMARK(MeasureTerm)->Apply(AddHiddenSizes);
BENCHMARK_CAPTURE(MeasureSum, merge_1_1, Operation::kMerge, {1, 1})->Apply(AddHiddenSizes);
BENCHMARK_CAPTURE(MeasureSum, merge_1_3, Operation::kMerge, {1, 3})->Apply(AddHiddenSizes);
BENCHMARK_CAPTURE(MeasureSum, merge_4_4, Operation::kMerge, {4, 4})->Apply(AddHiddenSizes);
BENCHMARK_CAPTURE(MeasureSum, round_1_3_4, Operation::kRound, {1, 3, 4})->Apply(AddHiddenSizes);

}  // namespace
}  // namespace hulmesh
