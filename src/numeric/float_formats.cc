#include "numeric/float_formats.h"

namespace hulmesh {
namespace {

constexpr float kMinBlockMagnitude = 1e-4F;

// Writes the scale of a block and returns its value.
float WriteScale(DispatchDtype dtype, std::span<const float> values, std::uint8_t* output) {
  float largest_magnitude = 0;
  bool is_finite = true;
  for (const float value : values) {
    is_finite &= std::isfinite(value);
    if (std::isfinite(value)) largest_magnitude = std::max(largest_magnitude, std::fabs(value));
  }
  if (dtype == DispatchDtype::kFp8) {
    const float scale = std::max(largest_magnitude, kMinBlockMagnitude) / kMaxFp8Value;
    StoreUnaligned(output, scale);
    return scale;
  }
  if (dtype == DispatchDtype::kNvfp4) {
    *output = RoundFloatToFp8(is_finite ? largest_magnitude / kFp4Magnitudes.back() : NAN);
    return ConvertFp8ToFloat(*output);
  }
  // The largest value gets the highest exponent of the element type.
  const bool is_fp4 = dtype == DispatchDtype::kMxfp4;
  const int exponent = std::bit_cast<std::int32_t>(largest_magnitude) >> 23;
  *output = is_fp4 && !is_finite ? 0xFF : std::max(exponent - (is_fp4 ? 2 : 8), 0);
  return ConvertE8m0ToFloat(*output);
}

}  // namespace

void EncodeDispatchRow(DispatchDtype dtype, std::span<const float> values, std::uint8_t* row) {
  if (dtype == DispatchDtype::kBf16) {
    for (std::size_t index = 0; index < values.size(); ++index) {
      StoreUnaligned(row + 2 * index, RoundFloatToBf16(values[index]));
    }
    return;
  }
  const RowLayout& layout = GetRowLayout(dtype);
  std::uint8_t* scales = row + layout.GetValueBytes(values.size());
  for (std::size_t index = 0; index < values.size(); scales += layout.scale_bytes) {
    const auto block =
        values.subspan(index, std::min<std::size_t>(layout.block_size, values.size() - index));
    const float scale = WriteScale(dtype, block, scales);
    for (const float value : block) {
      if (layout.value_bits == 8) {
        row[index] = RoundFloatToFp8(value / scale);
      } else {
        const std::uint8_t code = scale > 0 ? RoundFloatToFp4(value / scale) : 0;
        row[index / 2] = index % 2 == 0 ? code : row[index / 2] | code << 4U;
      }
      ++index;
    }
  }
}

}  // namespace hulmesh
