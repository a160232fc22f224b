#include "protocol/control_messages.h"

namespace hulmesh {
namespace {

constexpr std::size_t kMaxCountLength = 1 << 20;

void AppendVarint(std::uint32_t value, Bytes& output) {
  for (; value >= 0x80; value >>= 7U) output.push_back(value | 0x80U);
  output.push_back(value);
}

std::uint32_t TakeVarint(Reader& reader) {
  std::uint32_t value = 0;
  for (unsigned shift = 0; shift < 32; shift += 7) {
    const auto byte = reader.Take<std::uint8_t>();
    value |= (byte & 0x7FU) << shift;
    if (byte < 0x80) return value;
  }
  throw CorruptData("varint is longer than 5 bytes");
}

}  // namespace

PackedCounts PackedCounts::Pack(std::span<const std::uint32_t> counts) {
  PackedCounts packed;
  for (std::size_t index = 0; index < counts.size();) {
    AppendVarint(counts[index], packed.bytes);
    const std::size_t start = index++;
    if (counts[start] != 0) continue;
    while (index < counts.size() && counts[index] == 0) ++index;
    AppendVarint(index - start, packed.bytes);
  }
  return packed;
}

void PackedCounts::AddTo(std::vector<std::uint32_t>& sums) const {
  Reader reader(bytes);
  for (std::size_t length = 0; !reader.GetRemainingBytes().empty();) {
    const std::uint32_t value = TakeVarint(reader);
    length += value == 0 ? TakeVarint(reader) : 1;
    Require<CorruptData>(length <= kMaxCountLength, "report length={} exceeds {}", length,
                         kMaxCountLength);
    if (length > sums.size()) sums.resize(length);
    if (value != 0) sums[length - 1] += value;
  }
}

}  // namespace hulmesh
