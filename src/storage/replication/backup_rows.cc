#include "storage/replication/backup_rows.h"

#include <algorithm>

namespace hulmesh {
namespace {

// Below the size at which malloc maps new pages for each buffer.
constexpr std::size_t kMaxBufferBytes = 96 << 10;
constexpr std::size_t kRowMessageHeadBytes = 46;

}  // namespace

ByteView BackupRows::AppendRow(const BackupRow& message, std::size_t later_row_count,
                               std::size_t row_bytes) {
  const std::size_t size = kRowMessageHeadBytes + message.row.bytes.size();
  if (buffers_.empty() || buffers_.back().size() + size > buffers_.back().capacity()) {
    const std::size_t later_bytes = later_row_count * (kRowMessageHeadBytes + row_bytes);
    buffers_.emplace_back().reserve(std::min(size + later_bytes, kMaxBufferBytes));
  }
  Bytes& buffer = buffers_.back();
  const std::size_t offset = buffer.size();
  Writer writer(buffer);
  writer.Write(BackupRow::kType);
  writer.Write(message);
  return ByteView(buffer).subspan(offset);
}

BackupRows::Cursor BackupRows::GetEnd() const {
  if (buffers_.empty()) return {.block_index = blocks_.size()};
  return {buffers_.size() - 1, buffers_.back().size(), blocks_.size()};
}

ByteView BackupRows::TakeMessage(Cursor& cursor) const {
  if (cursor.buffer_index + 1 < buffers_.size() &&
      cursor.buffer_offset == buffers_[cursor.buffer_index].size()) {
    ++cursor.buffer_index;
    cursor.buffer_offset = 0;
  }
  if (cursor.buffer_index >= buffers_.size()) return {};
  const ByteView rest = ByteView(buffers_[cursor.buffer_index]).subspan(cursor.buffer_offset);
  if (rest.empty()) return {};
  Reader reader(rest);
  reader.Take<StorageMessageType>();
  reader.Take<BackupRow>();
  const std::size_t size = rest.size() - reader.GetRemainingBytes().size();
  cursor.buffer_offset += size;
  return rest.first(size);
}

BackupRows::Block* BackupRows::TakeBlock(Cursor& cursor) {
  return cursor.block_index < blocks_.size() ? &blocks_[cursor.block_index++] : nullptr;
}

}  // namespace hulmesh
