#include "routing/integer_packing.h"

#include "base/check.h"

namespace hulmesh {
namespace {

constexpr std::size_t kBlockSize = 16;
// A header is kZeroRun with the count of further blocks, or a width with or without kZigzag.
constexpr unsigned kZeroRun = 0x80;
constexpr unsigned kZigzag = 0x40;
constexpr unsigned kMaxWidth = 32;

using Block = std::array<std::uint32_t, kBlockSize>;

std::uint32_t MergeBits(const Block& block) {
  std::uint32_t bits = 0;
  for (const std::uint32_t value : block) bits |= value;
  return bits;
}

}  // namespace

Bytes PackIntegers(std::span<const std::int32_t> values) {
  // Whole words are written, which needs slack at the end.
  thread_local Bytes buffer;
  buffer.resize(std::max(buffer.size(), (values.size() / kBlockSize + 2) * (1 + sizeof(Block))));
  std::uint8_t* output = buffer.data();
  std::uint8_t* zero_run = nullptr;
  for (std::size_t first = 0; first < values.size(); first += kBlockSize) {
    Block block{};
    if (first + kBlockSize <= values.size()) {
      std::memcpy(block.data(), &values[first], sizeof(block));
    } else {
      std::ranges::copy(values.subspan(first), block.begin());
    }
    const std::uint32_t merged_bits = MergeBits(block);
    if (merged_bits == 0) {
      if (zero_run != nullptr && *zero_run < 0xFF) {
        ++*zero_run;
      } else {
        *(zero_run = output++) = kZeroRun;
      }
      continue;
    }
    zero_run = nullptr;
    const bool is_signed = merged_bits >> 31U != 0;
    if (is_signed) {
      for (std::uint32_t& value : block) value = (value << 1U) ^ (0U - (value >> 31U));
    }
    const auto width = static_cast<unsigned>(std::bit_width(MergeBits(block)));
    *output++ = width | (is_signed ? kZigzag : 0);
    std::uint64_t pending_bits = 0;
    unsigned pending_count = 0;
    for (const std::uint32_t value : block) {
      pending_bits |= std::uint64_t{value} << pending_count;
      pending_count += width;
      StoreUnaligned(output, pending_bits);
      output += pending_count / 8;
      pending_bits >>= pending_count & ~7U;
      pending_count %= 8;
    }
  }
  return {buffer.data(), output};
}

void ValidatePackedIntegers(ByteView packed, std::size_t value_count) {
  for (std::size_t first = 0; !packed.empty(); first += kBlockSize) {
    const unsigned header = packed.front();
    const bool is_zero_run = header >= kZeroRun;
    const unsigned width = is_zero_run ? 0 : header & ~kZigzag;
    if (is_zero_run) first += (header - kZeroRun) * kBlockSize;
    Require<CorruptData>(
        width <= kMaxWidth && width * kBlockSize / 8 < packed.size() && first < value_count,
        "packed block at value {} of {} has width={} with {} bytes left", first, value_count, width,
        packed.size());
    packed = packed.subspan(1 + width * kBlockSize / 8);
  }
}

void AddPackedIntegers(ByteView packed, std::span<std::int32_t> sums) {
  ValidatePackedIntegers(packed, sums.size());
  for (std::size_t first = 0; !packed.empty(); first += kBlockSize) {
    const unsigned header = packed.front();
    packed = packed.subspan(1);
    if (header >= kZeroRun) {
      first += (header - kZeroRun) * kBlockSize;
      continue;
    }
    const unsigned width = header & ~kZigzag;
    const std::size_t byte_count = width * kBlockSize / 8;
    // Whole words are read, so the last block is copied to a buffer with slack.
    std::array<std::uint8_t, sizeof(Block) + sizeof(std::uint64_t)> padded;
    const std::uint8_t* bytes = packed.data();
    if (packed.size() < byte_count + sizeof(std::uint64_t)) {
      std::fill(CopyBytes(packed.first(byte_count), padded.data()), padded.end(), 0);
      bytes = padded.data();
    }
    packed = packed.subspan(byte_count);
    for (std::size_t index = 0; index < std::min(kBlockSize, sums.size() - first); ++index) {
      const std::uint64_t word = LoadUnaligned<std::uint64_t>(bytes + index * width / 8);
      auto value =
          static_cast<std::uint32_t>((word >> (index * width % 8)) & ((1ULL << width) - 1));
      if ((header & kZigzag) != 0) value = (value >> 1U) ^ (0U - (value & 1U));
      sums[first + index] = static_cast<std::int32_t>(sums[first + index] + value);
    }
  }
}

}  // namespace hulmesh
