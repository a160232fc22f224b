#include "storage/format/row_block.h"

#include "base/backlog_copy.h"
#include "base/chunk_pool.h"

namespace hulmesh {
namespace {

// The padding of a smaller block would waste disk space, and its capacity memory.
constexpr std::size_t kMinAlignedBytes = RowBlock::kCapacityBytes / 2;
// The part of a record that only the log knows: its header and the copy's number.
constexpr std::size_t kPrefixBytes = kLogRecordHeaderBytes + sizeof(CopyNumber);

std::shared_ptr<std::uint8_t[]> AllocateAlignedBytes() {
  static SharedChunkPool pool(RowBlock::kCapacityBytes, ChunkPool::PageSize::kContiguous);
  return pool.AllocateChunk();
}

}  // namespace

RowBlock::RowBlock() : bytes_(AllocateAlignedBytes()) {}

RowBlock::RowBlock(ByteView records) : size_(records.size()) {
  Require<CorruptData>(size_ <= kCapacityBytes, "row block size={} is above {}", size_,
                       kCapacityBytes);
  const bool is_aligned = size_ >= kMinAlignedBytes;
  bytes_ =
      is_aligned ? AllocateAlignedBytes() : std::make_shared_for_overwrite<std::uint8_t[]>(size_);
  CopyToBacklog(records, bytes_.get(), is_aligned ? SIZE_MAX : 0);  // Only the disk reads them.
  if (is_aligned) Finish();
  for (Reader reader(GetRecords()); !reader.GetRemainingBytes().empty();) {
    std::ignore = reader.TakeBytes(kPrefixBytes);
    rows_.push_back(reader.Take<StoredRow>());
  }
}

void RowBlock::AppendRow(const StoredRow& row) {
  HULMESH_CHECK(HasSpaceForRow(row.bytes.size()), "row size={}", row.bytes.size());
  thread_local EncodedRecord record;
  EncodeRecord(RowRecord{0, row}, record);
  std::uint8_t* const row_bytes = CopyBytes(record.head, &bytes_[size_]);
  CopyBytes(row.bytes, row_bytes);
  rows_.emplace_back(row).bytes = {row_bytes, row.bytes.size()};
  size_ += record.GetSize();
}

void RowBlock::Finish() {
  if (size_ < kMinAlignedBytes) {
    *this = RowBlock(GetRecords());
  } else {
    std::fill(bytes_.get() + size_, bytes_.get() + RoundUpToBlock(size_), 0);
  }
}

std::shared_ptr<std::uint8_t[]> RowBlock::ShareAlignedRecords() {
  return size_ >= kMinAlignedBytes ? bytes_ : nullptr;
}

}  // namespace hulmesh
