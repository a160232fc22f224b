#include <benchmark/benchmark.h>

#include "codec/row_codec.h"
#include "codec/sample_rows.h"

namespace hulmesh {
namespace {

constexpr int kHiddenSize = 1024;
constexpr std::size_t kRowCount = 256;

// The arguments are a RowDistribution and a DispatchDtype.
template <bool kDecodes>
void MeasureCodec(benchmark::State& state) {
  const auto dtype = static_cast<DispatchDtype>(state.range(1));
  std::mt19937 random(1);
  std::vector<Bytes> inputs;
  Bytes buffer;
  std::size_t encoded_bytes = 0;
  while (inputs.size() < kRowCount) {
    const Bytes row =
        MakeSampleRow(static_cast<RowDistribution>(state.range(0)), dtype, kHiddenSize, random);
    const ByteView encoded = EncodeRow(dtype, kHiddenSize, row, buffer);
    encoded_bytes += encoded.size();
    inputs.push_back(kDecodes ? Bytes(encoded.begin(), encoded.end()) : row);
  }
  for (std::size_t index = 0; state.KeepRunning(); ++index) {
    benchmark::DoNotOptimize(
        (kDecodes ? DecodeRow : EncodeRow)(dtype, kHiddenSize, inputs[index % kRowCount], buffer));
  }
  state.counters["bits"] = 8.0 * static_cast<double>(encoded_bytes) / (kRowCount * kHiddenSize);
}

BENCHMARK(MeasureCodec<false>)->Name("Encode")->ArgsProduct({{0, 1, 2}, {0, 1}});
BENCHMARK(MeasureCodec<true>)->Name("Decode")->ArgsProduct({{0, 1, 2}, {0, 1}});

}  // namespace
}  // namespace hulmesh
