#include "storage/replication/backup_rows.h"

#include <algorithm>

namespace hulmesh {
namespace {

// Below the size at which malloc maps new pages for each buffer.
constexpr std::size_t kMaxBufferBytes = 96 << 10;
constexpr std::size_t kRowMessageHeadBytes = 46;
constexpr std::size_t kMaxLengthBytes = 8;  // Of a vector's encoding.

}  // namespace

ByteView BackupRows::AppendRow(const BackupRow& message, Epoch epoch, const BackupPaths& paths,
                               std::size_t later_row_count, std::size_t row_bytes) {
  std::size_t head_bytes = sizeof(epoch) + kMaxLengthBytes + kRowMessageHeadBytes;
  for (const std::vector<Port>& path : paths) head_bytes += kMaxLengthBytes + path.size();
  const std::size_t size = head_bytes + message.row.bytes.size();
  if (buffers_.empty() || buffers_.back().size() + size > buffers_.back().capacity()) {
    const std::size_t later_bytes = later_row_count * (head_bytes + row_bytes);
    buffers_.emplace_back().reserve(std::min(size + later_bytes, kMaxBufferBytes));
  }
  Bytes& buffer = buffers_.back();
  Writer writer(buffer);
  writer.Write(epoch);
  writer.Write(paths);
  const std::size_t offset = buffer.size();
  writer.Write(BackupRow::kType);
  writer.Write(message);
  return ByteView(buffer).subspan(offset);
}

BackupRows::Cursor BackupRows::GetEnd() const {
  if (buffers_.empty()) return {.block_index = blocks_.size()};
  return {buffers_.size() - 1, buffers_.back().size(), blocks_.size()};
}

std::optional<BackupRows::Row> BackupRows::TakeRow(Cursor& cursor) const {
  if (cursor.buffer_index + 1 < buffers_.size() &&
      cursor.buffer_offset == buffers_[cursor.buffer_index].size()) {
    ++cursor.buffer_index;
    cursor.buffer_offset = 0;
  }
  if (cursor.buffer_index >= buffers_.size()) return std::nullopt;
  const ByteView buffer = buffers_[cursor.buffer_index];
  if (cursor.buffer_offset == buffer.size()) return std::nullopt;
  Reader reader(buffer.subspan(cursor.buffer_offset));
  Row row{reader.Take<Epoch>(), reader.Take<BackupPaths>(), reader.GetRemainingBytes()};
  reader.Take<StorageMessageType>();
  row.fields = reader.Take<BackupRow>();
  row.message = row.message.first(row.message.size() - reader.GetRemainingBytes().size());
  cursor.buffer_offset = buffer.size() - reader.GetRemainingBytes().size();
  return row;
}

BackupRows::Block* BackupRows::TakeBlock(Cursor& cursor) {
  return cursor.block_index < blocks_.size() ? &blocks_[cursor.block_index++] : nullptr;
}

std::optional<BackupRows::Cursor> BackupRows::FindToken(std::uint32_t token_index) {
  while (!token_cursors_.contains(token_index)) {
    const Cursor cursor = indexed_end_;
    if (const std::optional<Row> row = TakeRow(indexed_end_)) {
      token_cursors_[row->fields.row.token_index] = cursor;
    } else if (const Block* block = TakeBlock(indexed_end_)) {
      // The buffers' end would have rows again after the next AppendRow.
      for (const StoredRow& block_row : block->rows->GetRows())
        token_cursors_[block_row.token_index] = {UINT32_MAX, 0, cursor.block_index};
    } else {
      return std::nullopt;
    }
  }
  return token_cursors_[token_index];
}

}  // namespace hulmesh
