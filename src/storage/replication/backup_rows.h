#pragma once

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
  struct Block : ResultBlock {
    bool is_shared = false;  // With a plane or the disk, so that the log must not change it.
  };

  // Stores a row of the inline shard, and returns it as a whole message. `later_row_count` rows of
  // up to `row_bytes` may follow.
  ByteView AppendRow(const BackupRow& message, std::size_t later_row_count, std::size_t row_bytes);
  Block& AppendBlock(ResultBlock block) { return blocks_.emplace_back(Block{std::move(block)}); }
  [[nodiscard]] Cursor GetEnd() const;
  // Both advance `cursor`. At its end, they return no bytes and nullptr.
  [[nodiscard]] ByteView TakeMessage(Cursor& cursor) const;
  [[nodiscard]] Block* TakeBlock(Cursor& cursor);

 private:
  std::vector<Bytes> buffers_;  // Each has whole messages.
  std::vector<Block> blocks_;
};

}  // namespace hulmesh
