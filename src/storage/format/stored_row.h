#pragma once

#include <optional>

#include "protocol/outcome.h"

namespace hulmesh {

// The values are stored.
enum class StoredRowEncoding : std::uint8_t { kPlain = 0, kCompressed = 1 };

// The result of one token in a backup or on a disk. It is encoded and hashed once, at its source.
struct StoredRow {
  std::uint32_t token_index = 0;
  SlotMask refused_slots = 0;
  std::uint64_t hash = 0;  // HashTokenResult, which covers the decoded row.
  StoredRowEncoding encoding = StoredRowEncoding::kPlain;
  ByteView bytes;  // Never longer than the decoded row.
  HULMESH_FIELDS(token_index, refused_slots, hash, encoding, bytes)
};

// Both return a value that points into their argument or into `buffer`.
[[nodiscard]] StoredRow EncodeStoredRow(const TokenResult& result, bool compresses, Bytes& buffer);
// Returns std::nullopt if the row is malformed or does not match its hash.
[[nodiscard]] std::optional<TokenResult> DecodeStoredRow(const StoredRow& row,
                                                         std::size_t row_bytes, Bytes& buffer);

}  // namespace hulmesh
