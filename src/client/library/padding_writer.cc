#include "client/library/padding_writer.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/backlog_copy.h"

namespace hulmesh::internal {
namespace {

// Input waits for about 10 us behind a chunk.
constexpr std::size_t kChunkBytes = 128 << 10;
constexpr std::array<std::uint8_t, 8 << 10> kZeros{};

}  // namespace

PaddingWriter::PaddingWriter(std::span<const std::span<std::uint16_t>> regions) {
  for (const std::span<std::uint16_t> region : regions) {
    const std::span bytes(reinterpret_cast<std::uint8_t*>(region.data()), region.size_bytes());
    for (std::size_t offset = 0; offset < bytes.size(); offset += kChunkBytes)
      chunks_.push_back(bytes.subspan(offset, std::min(kChunkBytes, bytes.size() - offset)));
    byte_count_ += bytes.size();
  }
}

bool PaddingWriter::WriteChunk() {
  const std::size_t index = taken_count_++;
  if (index >= chunks_.size()) return false;
  const std::span<std::uint8_t> chunk = chunks_[index];
  for (std::size_t offset = 0; offset < chunk.size(); offset += kZeros.size()) {
    const ByteView zeros = ByteView(kZeros).first(std::min(kZeros.size(), chunk.size() - offset));
    CopyToBacklog(zeros, &chunk[offset], byte_count_);
  }
  if (++written_count_ == chunks_.size()) written_count_.notify_all();
  return true;
}

void PaddingWriter::Finish() {
  while (WriteChunk()) continue;
  for (std::size_t count = written_count_; count < chunks_.size(); count = written_count_)
    written_count_.wait(count);
}

}  // namespace hulmesh::internal
