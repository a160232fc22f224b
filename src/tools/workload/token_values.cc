#include "tools/workload/token_values.h"

#include <algorithm>
#include <numeric>

#include "numeric/float_formats.h"

namespace hulmesh {
namespace {

constexpr std::size_t kPoolElementCount = 1 << 16;
constexpr std::size_t kBlockSize = kFp8BlockSize;
constexpr std::size_t kElementsPerOutlier = 1024;
constexpr double kOutlierFactor = 12;
// The sum of a token's gate weights: DeepSeek-V3's routed scaling factor.
constexpr float kGateWeightSum = 2.5F;

void GenerateWeights(Random& random, std::span<float> weights) {
  for (float& weight : weights) {
    const double score = random.DrawUniform();
    weight = static_cast<float>(0.15 + 0.85 * score * score);
  }
  const float scale = kGateWeightSum / std::accumulate(weights.begin(), weights.end(), 0.0F);
  for (float& weight : weights) weight *= scale;
}

}  // namespace

TokenValueGenerator::TokenValueGenerator(const ClusterConfig& config, std::uint64_t seed)
    : dtype_(config.dispatch_dtype),
      hidden_size_(config.hidden_size),
      top_k_(config.top_k),
      seed_(seed),
      pool_(GetDispatchRowBytes(dtype_, kPoolElementCount)) {
  Random random(seed, RandomStream::kValuePool);
  std::vector<float> values(kPoolElementCount);
  for (float& value : values) {
    const double factor = random.DrawIndex(kElementsPerOutlier) == 0 ? kOutlierFactor : 1;
    value = static_cast<float>(factor * random.DrawNormal());
  }
  EncodeDispatchRow(dtype_, values, pool_.data());
}

void TokenValueGenerator::GenerateValues(std::uint64_t step, MachineId machine,
                                         std::size_t token_count, TokenValues& values) const {
  const std::size_t row_bytes = GetDispatchRowBytes(dtype_, hidden_size_);
  values.rows.resize(token_count * row_bytes);
  values.weights.resize(token_count * top_k_);
  Random random(seed_, RandomStream::kTokenValues, {step, machine});
  for (std::size_t token = 0; token < token_count; ++token) {
    GenerateRow(random, &values.rows[token * row_bytes]);
    GenerateWeights(random, std::span(values.weights).subspan(token * top_k_, top_k_));
  }
}

void TokenValueGenerator::GenerateRow(Random& random, std::uint8_t* row) const {
  if (const RowLayout& layout = GetRowLayout(dtype_); layout.scale_bytes == 1) {
    std::uint8_t* scales = row + layout.GetValueBytes(hidden_size_);
    const std::uint8_t* pool_scales = &pool_[layout.GetValueBytes(kPoolElementCount)];
    for (std::size_t first = 0; first < hidden_size_; first += kBlockSize) {
      const std::size_t block =
          random.DrawIndex(layout.GetScaleCount(kPoolElementCount - kBlockSize));
      const std::size_t count = std::min(kBlockSize, hidden_size_ - first);
      row = std::copy_n(&pool_[layout.GetValueBytes(block * layout.block_size)],
                        layout.GetValueBytes(count), row);
      scales = std::copy_n(pool_scales + block, layout.GetScaleCount(count), scales);
    }
    return;
  }
  const std::size_t element_bytes = dtype_ == DispatchDtype::kFp8 ? 1 : 2;
  for (std::size_t first = 0; first < hidden_size_; first += kBlockSize) {
    const std::size_t offset = random.DrawIndex(kPoolElementCount - kBlockSize);
    std::memcpy(row + first * element_bytes, &pool_[offset * element_bytes],
                std::min(kBlockSize, hidden_size_ - first) * element_bytes);
    if (dtype_ != DispatchDtype::kFp8) continue;
    // The largest of 128 standard normal values is about 2 to 3.5.
    const auto scale = static_cast<float>(std::lerp(2.0, 3.5, random.DrawUniform()) / kMaxFp8Value);
    StoreUnaligned(row + hidden_size_ + sizeof(float) * (first / kBlockSize), scale);
  }
}

}  // namespace hulmesh
