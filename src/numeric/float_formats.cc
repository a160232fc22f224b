#include "numeric/float_formats.h"

namespace hulmesh {
namespace {

constexpr float kMinBlockMagnitude = 1e-4F;

// Writes one FP8 code per value and returns the scale.
float QuantizeFp8Block(std::span<const float> values, std::uint8_t* codes) {
  float largest_magnitude = kMinBlockMagnitude;
  for (const float value : values) {
    if (std::isfinite(value)) largest_magnitude = std::max(largest_magnitude, std::fabs(value));
  }
  const float scale = largest_magnitude / kMaxFp8Value;
  for (std::size_t index = 0; index < values.size(); ++index) {
    codes[index] = RoundFloatToFp8(values[index] / scale);
  }
  return scale;
}

}  // namespace

void EncodeDispatchRow(DispatchDtype dtype, std::span<const float> values, std::uint8_t* row) {
  if (dtype == DispatchDtype::kBf16) {
    for (std::size_t index = 0; index < values.size(); ++index) {
      StoreUnaligned(row + 2 * index, RoundFloatToBf16(values[index]));
    }
    return;
  }
  std::uint8_t* scales = row + values.size();
  for (std::size_t begin = 0; begin < values.size(); begin += kFp8BlockSize) {
    const std::size_t count = std::min<std::size_t>(kFp8BlockSize, values.size() - begin);
    StoreUnaligned(scales, QuantizeFp8Block(values.subspan(begin, count), row + begin));
    scales += sizeof(float);
  }
}

}  // namespace hulmesh
