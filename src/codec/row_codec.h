#pragma once

#include "base/types.h"

// Lossless compression of BF16 and FP8 rows; README.md has the format. It is exact for
// every bit pattern, and every processor writes the same bytes. A row that would not shrink stays
// as it is, so an encoding is plain if and only if it has the size of a plain row, and DecodeRow
// also accepts rows that were never encoded. All functions are thread-safe.
namespace hulmesh {

// Returns the encoding of a plain `row`: a view of `buffer`, which is grown as needed, or `row`.
[[nodiscard]] ByteView EncodeRow(DispatchDtype dtype, int hidden_size, ByteView row, Bytes& buffer);

// Returns the plain row: a view of `buffer`, which is grown as needed, or `encoded`. Throws
// CorruptData if `encoded` is malformed.
[[nodiscard]] ByteView DecodeRow(DispatchDtype dtype, int hidden_size, ByteView encoded,
                                 Bytes& buffer);

// Returns the mean encoded size of the workloads' tokens and of the built-in expert's terms.
[[nodiscard]] double EstimateEncodedRowBytes(DispatchDtype dtype, int hidden_size);

}  // namespace hulmesh
