#pragma once

#include <unordered_map>
#include <vector>

#include "storage/replication/storage_messages.h"

namespace hulmesh {

// The rows that a source keeps of one backup until its outcome. Each holder that lags behind reads
// them at a cursor of its own.
class BackupRows {
 public:
  struct Cursor {
    std::size_t buffer_index = 0;
    std::size_t buffer_offset = 0;
    std::size_t block_index = 0;
  };
  struct Row {
    Epoch epoch = 0;  // In which `paths` are valid.
    BackupPaths paths;
    ByteView message;  // The encoding of `fields`.
    BackupRow fields;
  };
  struct Block : ResultBlock {
    bool is_shared = false;  // With a plane or the disk, so that the log must not change it.
  };

  // Stores a row of the inline shard, and returns it as a whole message. `later_row_count` rows of
  // up to `row_bytes` may follow.
  ByteView AppendRow(const BackupRow& message, Epoch epoch, const BackupPaths& paths,
                     std::size_t later_row_count, std::size_t row_bytes);
  Block& AppendBlock(ResultBlock block) { return blocks_.emplace_back(Block{std::move(block)}); }
  [[nodiscard]] Cursor GetEnd() const;
  // Both advance `cursor`, unless it is at its end.
  [[nodiscard]] std::optional<Row> TakeRow(Cursor& cursor) const;
  [[nodiscard]] Block* TakeBlock(Cursor& cursor);
  // Returns a cursor at which TakeRow, or else TakeBlock, returns the row of this token.
  [[nodiscard]] std::optional<Cursor> FindToken(std::uint32_t token_index);

 private:
  std::vector<Bytes> buffers_;  // Each has whole messages, which follow their epochs and paths.
  std::vector<Block> blocks_;
  // Only FindToken extends these, since most backups never need them.
  std::unordered_map<std::uint32_t, Cursor> token_cursors_;
  Cursor indexed_end_;
};

}  // namespace hulmesh
