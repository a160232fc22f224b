#pragma once

#include <memory>
#include <vector>

#include "storage/format/result_log_format.h"

namespace hulmesh {

// Rows of one copy, laid out as their records in the result log. A data thread fills the block, and
// the log only completes the records' heads before the disk reads it. Any thread may destroy it.
class RowBlock {
 public:
  static constexpr std::size_t kCapacityBytes = 256 << 10;

  // Creates an empty block for AppendRow.
  RowBlock();
  // Creates a finished copy of another block's GetRecords. Throws CorruptData.
  explicit RowBlock(ByteView records);

  [[nodiscard]] bool HasSpaceForRow(std::size_t row_bytes) const {
    return size_ + kRowRecordHeadBytes + row_bytes <= kCapacityBytes;
  }
  // Requires HasSpaceForRow, and a block that is not finished.
  void AppendRow(const StoredRow& row);
  // Precedes the following methods. Frees the capacity of a block that is less than half full.
  void Finish();

  // The rows' bytes are in the block.
  [[nodiscard]] std::span<const StoredRow> GetRows() const { return rows_; }
  [[nodiscard]] ByteView GetRecords() const { return {bytes_.get(), size_}; }
  // Returns the records, page-aligned and padded to kDiskBlockBytes, or nullptr for a small block.
  [[nodiscard]] std::shared_ptr<std::uint8_t[]> ShareAlignedRecords();

 private:
  std::shared_ptr<std::uint8_t[]> bytes_;
  std::size_t size_ = 0;
  std::vector<StoredRow> rows_;
};

}  // namespace hulmesh
