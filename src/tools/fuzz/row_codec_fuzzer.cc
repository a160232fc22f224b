// Any bytes must decode or be rejected, and any row must survive a round trip.
#include "base/check.h"
#include "codec/row_codec.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace hulmesh;
  if (size < 2) return 0;
  const auto dtype = static_cast<DispatchDtype>(data[0] % kRowLayouts.size());
  const int hidden_size = 1 + data[0] / 2 + 128 * (data[1] % 18);
  const ByteView input(data + 2, size - 2);

  Bytes row(GetDispatchRowBytes(dtype, hidden_size));
  try {
    Bytes buffer;
    CopyBytes(DecodeRow(dtype, hidden_size, input, buffer), row.data());
  } catch (const CorruptData&) {
    for (std::size_t index = 0; index < row.size(); ++index) row[index] = data[index % size];
  }
  Bytes encode_buffer;
  const ByteView view = EncodeRow(dtype, hidden_size, row, encode_buffer);
  const Bytes encoded(view.begin(), view.end());
  Bytes decode_buffer;
  HULMESH_CHECK(encoded.size() <= row.size() &&
                    std::ranges::equal(DecodeRow(dtype, hidden_size, encoded, decode_buffer), row),
                "hidden_size={} encoded size={}", hidden_size, encoded.size());
  return 0;
}
