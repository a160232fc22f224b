#include "codec/row_codec.h"

#include "codec/segment_codec.h"

// A row is its segments, and then its other bytes as they are: the values beyond the last multiple
// of kSegmentAlignment, and the scales.
namespace hulmesh {
namespace {

// The exponent of a 4-bit value has nothing to save.
int GetEncodedValueCount(DispatchDtype dtype, int hidden_size) {
  return GetRowLayout(dtype).value_bits == 4 ? 0 : hidden_size - hidden_size % kSegmentAlignment;
}

void GrowBuffer(Bytes& buffer, std::size_t size) {
  if (buffer.size() < size) buffer.resize(size);
}

}  // namespace

ByteView EncodeRow(DispatchDtype dtype, int hidden_size, ByteView row, Bytes& buffer) {
  HULMESH_CHECK(row.size() == GetDispatchRowBytes(dtype, hidden_size), "row size={} hidden_size={}",
                row.size(), hidden_size);
  GrowBuffer(buffer, row.size() + kMaxSegmentBytes);
  std::uint8_t* end = buffer.data();
  ByteView remainder = row;
  for (int remaining_count = GetEncodedValueCount(dtype, hidden_size); remaining_count > 0;) {
    const int count = std::min(remaining_count, kMaxSegmentSize);
    end = EncodeSegment(dtype, remainder.data(), count, end);
    if (end >= buffer.data() + row.size()) return row;
    remainder = remainder.subspan(static_cast<std::size_t>(count) * GetValueBytes(dtype));
    remaining_count -= count;
  }
  if (end - buffer.data() + remainder.size() >= row.size()) return row;
  return {buffer.data(), CopyBytes(remainder, end)};
}

ByteView DecodeRow(DispatchDtype dtype, int hidden_size, ByteView encoded, Bytes& buffer) {
  const std::size_t row_bytes = GetDispatchRowBytes(dtype, hidden_size);
  if (encoded.size() == row_bytes) return encoded;
  GrowBuffer(buffer, row_bytes);
  std::size_t offset = 0;
  for (int remaining_count = GetEncodedValueCount(dtype, hidden_size); remaining_count > 0;) {
    const int count = std::min(remaining_count, kMaxSegmentSize);
    encoded = DecodeSegment(dtype, encoded, count, &buffer[offset]);
    offset += static_cast<std::size_t>(count) * GetValueBytes(dtype);
    remaining_count -= count;
  }
  Require<CorruptData>(offset + encoded.size() == row_bytes,
                       "encoded row gives {} bytes; expected {}", offset + encoded.size(),
                       row_bytes);
  return {buffer.data(), CopyBytes(encoded, buffer.data() + offset)};
}

double EstimateEncodedRowBytes(DispatchDtype dtype, int hidden_size) {
  const double saved_bits = dtype == DispatchDtype::kBf16 ? 16 - 10.70 : 8 - 6.80;
  return static_cast<double>(GetDispatchRowBytes(dtype, hidden_size)) -
         saved_bits / 8 * GetEncodedValueCount(dtype, hidden_size);
}

}  // namespace hulmesh
