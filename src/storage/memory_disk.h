#pragma once

#include <limits>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>

#include "storage/disk.h"

namespace hulmesh {

// A Disk in memory with fault injection, for tests and the simulator. A copy is a snapshot.
class MemoryDisk final : public Disk {
 public:
  [[nodiscard]] std::vector<std::string> ListFiles() override;
  void WriteFileParts(const std::string& name, std::uint64_t offset, ByteView head,
                      ByteView tail) override;
  [[nodiscard]] std::size_t ReadFile(const std::string& name, std::uint64_t offset,
                                     std::span<std::uint8_t> output) override;
  void SyncFile(const std::string& name) override;
  void RemoveFile(const std::string& name) override;

  // Models a power loss: each unsynced sector keeps or loses its new content at random, and a file
  // that was never synced may disappear.
  void LoseUnsyncedData(std::mt19937_64& random);
  // Inverts one random bit of each file with the given probability.
  void CorruptFiles(double probability, std::mt19937_64& random);
  // Writes that would raise the total size above `capacity_bytes` fail.
  void SetCapacity(std::size_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  // As on Linux, a failed sync leaves its data readable, but no later sync stores that data unless
  // it is written again.
  void SetSyncFailure(bool fails) { fails_syncs_ = fails; }

  [[nodiscard]] std::size_t GetUsedBytes() const { return used_bytes_; }
  [[nodiscard]] std::uint64_t GetWriteCount() const { return write_count_; }

 private:
  struct File {
    Bytes content;
    std::shared_ptr<const Bytes> synced_content;  // nullptr if the file was never synced.
    std::set<std::size_t> dirty_sectors;
  };

  std::map<std::string, File> files_;
  std::size_t capacity_bytes_ = std::numeric_limits<std::size_t>::max();
  bool fails_syncs_ = false;
  std::size_t used_bytes_ = 0;
  std::uint64_t write_count_ = 0;
};

}  // namespace hulmesh
