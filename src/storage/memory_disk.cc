#include "storage/memory_disk.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace hulmesh {
namespace {

constexpr std::size_t kSectorBytes = 512;

void CopySector(const Bytes& source, std::size_t offset, Bytes& destination) {
  std::copy_n(&source[offset], std::min(kSectorBytes, source.size() - offset),
              &destination[offset]);
}

}  // namespace

std::vector<std::string> MemoryDisk::ListFiles() {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, file] : files_) names.push_back(name);
  return names;
}

void MemoryDisk::WriteFileParts(const std::string& name, std::uint64_t offset, ByteView head,
                                ByteView tail) {
  File& file = files_[name];
  Bytes& content = file.content;
  const std::size_t end_offset = offset + head.size() + tail.size();
  if (end_offset > content.size()) {
    const std::size_t added_bytes = end_offset - content.size();
    Require<IoError>(used_bytes_ + added_bytes <= capacity_bytes_,
                     "cannot write {} bytes to {}: no space left on device", end_offset - offset,
                     name);
    used_bytes_ += added_bytes;
    content.resize(end_offset);
  }
  CopyBytes(tail, CopyBytes(head, content.data() + offset));
  for (std::size_t sector = offset / kSectorBytes; sector * kSectorBytes < end_offset; ++sector) {
    file.dirty_sectors.insert(sector);
  }
  ++write_count_;
}

std::size_t MemoryDisk::ReadFile(const std::string& name, std::uint64_t offset,
                                 std::span<std::uint8_t> output) {
  const auto found = files_.find(name);
  if (found == files_.end() || offset >= found->second.content.size()) return 0;
  const Bytes& content = found->second.content;
  const std::size_t size = std::min<std::size_t>(output.size(), content.size() - offset);
  std::copy_n(content.data() + offset, size, output.data());
  return size;
}

void MemoryDisk::SyncFile(const std::string& name) {
  const auto found = files_.find(name);
  Require<IoError>(found != files_.end(), "cannot sync {}: no such file", name);
  File& file = found->second;
  const std::set<std::size_t> dirty_sectors = std::exchange(file.dirty_sectors, {});
  Require<IoError>(!fails_syncs_, "cannot sync {}: input/output error", name);
  Bytes synced_content = file.synced_content ? *file.synced_content : Bytes();
  synced_content.resize(file.content.size());
  for (const std::size_t sector : dirty_sectors) {
    CopySector(file.content, sector * kSectorBytes, synced_content);
  }
  file.synced_content = std::make_shared<const Bytes>(std::move(synced_content));
}

void MemoryDisk::RemoveFile(const std::string& name) {
  const auto entry = files_.extract(name);
  if (!entry.empty()) used_bytes_ -= entry.mapped().content.size();
}

void MemoryDisk::LoseUnsyncedData(std::mt19937_64& random) {
  for (const std::string& name : ListFiles()) {
    File& file = files_.at(name);
    if (!file.synced_content && random() % 2 == 0) {
      RemoveFile(name);
      continue;
    }
    Bytes synced_content = file.synced_content ? *file.synced_content : Bytes();
    synced_content.resize(file.content.size());
    for (std::size_t offset = 0; offset < file.content.size(); offset += kSectorBytes) {
      if (random() % 2 != 0) CopySector(synced_content, offset, file.content);
    }
    file.synced_content = std::make_shared<const Bytes>(file.content);
    file.dirty_sectors.clear();
  }
}

void MemoryDisk::CorruptFiles(double probability, std::mt19937_64& random) {
  for (auto& [name, file] : files_) {
    if (file.content.empty() || !std::bernoulli_distribution(probability)(random)) continue;
    const std::size_t bit_index = random() % (8 * file.content.size());
    file.content[bit_index / 8] ^= 1U << (bit_index % 8);
    file.dirty_sectors.insert(bit_index / 8 / kSectorBytes);
  }
}

}  // namespace hulmesh
