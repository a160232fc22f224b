#include "storage/store/memory_disk.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace hulmesh {
namespace {

constexpr std::size_t kSectorBytes = 512;

}  // namespace

template <typename Result>
std::future<Result> MemoryDisk::MakeFuture(Result result) {
  const auto promise = std::make_shared<std::promise<Result>>();
  if (is_stalled_) {
    stalled_completions_.emplace_back([promise, result] { promise->set_value(result); });
  } else {
    promise->set_value(std::move(result));
  }
  return promise->get_future();
}

void MemoryDisk::SetStalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  if (is_stalled) return;
  unwritten_bytes_ = 0;
  for (const auto& complete : std::exchange(stalled_completions_, {})) complete();
}

std::vector<FileDescription> MemoryDisk::ListFiles() {
  std::vector<FileDescription> files;
  files.reserve(files_.size());
  for (const auto& [name, file] : files_) files.push_back({name, file.size});
  return files;
}

std::future<Bytes> MemoryDisk::StartRead(const std::string& name, std::uint64_t offset,
                                         std::size_t size) {
  const auto found = files_.find(name);
  if (found == files_.end() || offset >= found->second.size) return MakeFuture(Bytes());
  const File& file = found->second;
  Bytes content(std::min<std::size_t>(size, file.size - offset));
  const ByteView rest = ByteView(file.content).subspan(std::min(offset, file.content.size()));
  CopyBytes(rest.first(std::min(content.size(), rest.size())), content.data());
  return MakeFuture(std::move(content));
}

std::uint64_t MemoryDisk::GetFreeBytes() {
  return capacity_bytes_ - std::min(capacity_bytes_, used_bytes_);
}

std::future<bool> MemoryDisk::StartAllocation(const std::string& name, std::uint64_t size,
                                              AllocationPurpose purpose) {
  Require<IoError>(!files_.contains(name), "cannot create {}: file exists", name);
  const std::size_t headroom_bytes = purpose == AllocationPurpose::kResults ? 0 : headroom_bytes_;
  if (used_bytes_ + size > capacity_bytes_ + headroom_bytes) return MakeFuture(false);
  files_[name] = {{}, size, started_sync_ + 1};
  used_bytes_ += size;
  return MakeFuture(true);
}

void MemoryDisk::RemoveFile(const std::string& name) {
  const auto entry = files_.extract(name);
  if (!entry.empty()) used_bytes_ -= entry.mapped().size;
  std::erase_if(unsynced_writes_, [&](const UnsyncedWrite& write) { return write.name == name; });
}

void MemoryDisk::SetWritePosition(const std::string& name, std::uint64_t offset) {
  HULMESH_CHECK(offset % kDiskBlockBytes == 0, "offset={} is not aligned", offset);
  write_name_ = name;
  write_offset_ = offset;
}

void MemoryDisk::Write(ByteView head, ByteView tail) {
  const auto found = files_.find(write_name_);
  Require<IoError>(found != files_.end(), "cannot write {}: no such file", write_name_);
  Bytes& content = found->second.content;
  const std::size_t end_offset = write_offset_ + head.size() + tail.size();
  HULMESH_CHECK(end_offset <= found->second.size, "a write to {} ends at {}, past size={}",
                write_name_, end_offset, found->second.size);

  const UnsyncedWrite* last = unsynced_writes_.empty() ? nullptr : &unsynced_writes_.back();
  if (last == nullptr || last->sync <= started_sync_ || last->name != write_name_ ||
      last->offset + last->size != write_offset_) {
    unsynced_writes_.push_back({started_sync_ + 1, write_name_, write_offset_});
  }
  UnsyncedWrite& write = unsynced_writes_.back();
  write.size = end_offset - write.offset;
  if (write_offset_ < content.size()) {
    write.previous_content.insert(write.previous_content.end(), content.data() + write_offset_,
                                  content.data() + std::min(end_offset, content.size()));
  }
  content.resize(std::max(content.size(), end_offset));
  CopyBytes(tail, CopyBytes(head, content.data() + write_offset_));
  write_offset_ = end_offset;
  if (is_stalled_) unwritten_bytes_ += head.size() + tail.size();
}

SyncId MemoryDisk::StartSync(Time now) {
  pending_syncs_.push_back({now, now + sync_delay_});
  return ++started_sync_;
}

SyncId MemoryDisk::PollSyncs(Time now) {
  const bool has_inherited_writes = are_syncs_durable_ && durable_sync_ < completed_sync_;
  if (fails_syncs_ && (has_inherited_writes || GetNextCompletionTime() <= now)) {
    if (!keeps_failed_writes_) UndoWritesAfter(completed_sync_);
    throw IoError(fmt::format("cannot sync {}: input/output error", write_name_));
  }
  for (; GetNextCompletionTime() <= now; ++completed_sync_) {
    busy_time_ += pending_syncs_.front().completion_time - pending_syncs_.front().start_time;
    pending_syncs_.pop_front();
  }
  if (are_syncs_durable_) durable_sync_ = completed_sync_;
  while (!unsynced_writes_.empty() && unsynced_writes_.front().sync <= durable_sync_) {
    unsynced_writes_.pop_front();
  }
  return completed_sync_;
}

Time MemoryDisk::GetNextCompletionTime() const {
  return pending_syncs_.empty() || is_stalled_ ? kNever : pending_syncs_.front().completion_time;
}

// The next process syncs the files that it finds.
void MemoryDisk::EndProcess() {
  UndoWritesAfter(started_sync_);
  pending_syncs_.clear();
  stalled_completions_.clear();
  completed_sync_ = started_sync_;
}

void MemoryDisk::LoseUnsyncedData(std::mt19937_64& random) {
  for (; !unsynced_writes_.empty(); unsynced_writes_.pop_back()) {
    const UnsyncedWrite& write = unsynced_writes_.back();
    const std::size_t end_offset = write.offset + write.size;
    const std::uint64_t mode = random() % 4;  // All sectors, none, or a random half.
    for (std::size_t offset = write.offset; offset < end_offset;) {
      const std::size_t sector_end = (offset / kSectorBytes + 1) * kSectorBytes;
      if (mode == 0 || (mode > 1 && random() % 2 == 0)) {
        UndoWrite(write, offset, std::min(sector_end, end_offset));
      }
      offset = sector_end;
    }
  }
  RemoveUnsyncedFiles([&] { return random() % 2 == 0; });
  EndProcess();
}

void MemoryDisk::LoseAllUnsyncedData() {
  UndoWritesAfter(durable_sync_);
  RemoveUnsyncedFiles([] { return true; });
  EndProcess();
}

void MemoryDisk::CorruptFiles(double probability, std::mt19937_64& random) {
  for (auto& [name, file] : files_) {
    if (file.content.empty() || !std::bernoulli_distribution(probability)(random)) continue;
    const std::size_t bit_index = random() % (8 * file.content.size());
    file.content[bit_index / 8] ^= 1U << (bit_index % 8);
  }
}

void MemoryDisk::SetFile(const std::string& name, Bytes content) {
  RemoveFile(name);
  const std::size_t size = content.size();
  used_bytes_ += size;
  files_[name] = {std::move(content), size};
}

void MemoryDisk::UndoWrite(const UnsyncedWrite& write, std::size_t begin_offset,
                           std::size_t end_offset) {
  Bytes& content = files_.at(write.name).content;
  for (std::size_t offset = begin_offset; offset < end_offset; ++offset) {
    const std::size_t index = offset - write.offset;
    content[offset] = index < write.previous_content.size() ? write.previous_content[index] : 0;
  }
}

void MemoryDisk::RemoveUnsyncedFiles(const std::function<bool()>& should_remove) {
  for (const FileDescription& file : ListFiles()) {
    if (std::exchange(files_.at(file.name).creation_sync, 0) > durable_sync_ && should_remove()) {
      RemoveFile(file.name);
    }
  }
}

void MemoryDisk::UndoWritesAfter(SyncId sync) {
  for (; !unsynced_writes_.empty() && unsynced_writes_.back().sync > sync;
       unsynced_writes_.pop_back()) {
    const UnsyncedWrite& write = unsynced_writes_.back();
    UndoWrite(write, write.offset, write.offset + write.size);
  }
}

}  // namespace hulmesh
