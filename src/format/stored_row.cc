#include "format/stored_row.h"

namespace hulmesh {

StoredRow EncodeStoredRow(const TokenResult& result, Bytes& /*buffer*/) {
  return {result.token_index, result.refused_slots, HashTokenResult(result),
          StoredRowEncoding::kPlain, result.row};
}

std::optional<TokenResult> DecodeStoredRow(const StoredRow& row, std::size_t row_bytes,
                                           Bytes& /*buffer*/) {
  if (row.encoding != StoredRowEncoding::kPlain) return std::nullopt;
  const TokenResult result{row.token_index, row.refused_slots, row.bytes};
  if (result.row.size() != (row.refused_slots == 0 ? row_bytes : 0) ||
      HashTokenResult(result) != row.hash) {
    return std::nullopt;
  }
  return result;
}

}  // namespace hulmesh
