#include "storage/format/stored_row.h"

#include "codec/row_codec.h"

namespace hulmesh {

StoredRow EncodeStoredRow(const TokenResult& result, bool compresses, Bytes& buffer) {
  StoredRow row{result.token_index, result.refused_slots, HashTokenResult(result),
                StoredRowEncoding::kPlain, result.row};
  if (!compresses || result.row.empty()) return row;
  row.bytes =
      EncodeRow(DispatchDtype::kBf16, static_cast<int>(result.row.size() / 2), result.row, buffer);
  if (row.bytes.size() < result.row.size()) row.encoding = StoredRowEncoding::kCompressed;
  return row;
}

std::optional<TokenResult> DecodeStoredRow(const StoredRow& row, std::size_t row_bytes,
                                           Bytes& buffer) {
  TokenResult result{row.token_index, row.refused_slots, row.bytes};
  if (row.encoding == StoredRowEncoding::kCompressed) {
    try {
      result.row =
          DecodeRow(DispatchDtype::kBf16, static_cast<int>(row_bytes / 2), row.bytes, buffer);
    } catch (const CorruptData&) {
      return std::nullopt;
    }
  }
  if (row.encoding > StoredRowEncoding::kCompressed ||
      result.row.size() != (row.refused_slots == 0 ? row_bytes : 0) ||
      HashTokenResult(result) != row.hash) {
    return std::nullopt;
  }
  return result;
}

}  // namespace hulmesh
