#pragma once

#include <future>
#include <string>
#include <vector>

#include "storage/format/result_log_format.h"

namespace hulmesh {

using SyncId = std::uint64_t;  // Counts the calls of Disk::StartSync from 1.

// Keeps a device busy while its writers learn that they may continue.
inline constexpr std::size_t kMaxUnwrittenBytes = 8 << 20;

// Says how much of the space that results leave free an allocation may take.
enum class AllocationPurpose : std::uint8_t {
  kResults,     // None.
  kCompaction,  // A part, since it frees a larger file.
  kMetadata,    // All.
};

struct FileDescription {
  std::string name;
  std::uint64_t size = 0;
};

// The flat data directory of one machine: real files in the daemon, memory in the simulator.
// Writes, syncs and removals take effect in the order of their calls. Only ListFiles waits for the
// device. Every method or its future throws IoError on failure.
class Disk {
 public:
  virtual ~Disk() = default;

  // Returns the directory's name, for messages.
  [[nodiscard]] virtual std::string GetName() const = 0;
  [[nodiscard]] virtual std::vector<FileDescription> ListFiles() = 0;
  // Sees all earlier writes. Yields fewer bytes at the end of the file, and none if it is absent.
  [[nodiscard]] virtual std::future<Bytes> StartRead(const std::string& name, std::uint64_t offset,
                                                     std::size_t size) = 0;
  // Equal for the directories of one host that share their free space.
  [[nodiscard]] virtual std::uint64_t GetFileSystemId() const = 0;
  // Returns the space that results may still take.
  [[nodiscard]] virtual std::uint64_t GetFreeBytes() = 0;
  // Returns whether etcd members on this file system have outgrown the space that results leave
  // them. The answer is that of an earlier measurement.
  [[nodiscard]] virtual bool IsEtcdShortOfSpace() = 0;
  // Returns the size of a file of which AllocationPurpose::kCompaction permits several on a full
  // disk.
  [[nodiscard]] virtual std::uint64_t GetMaxFileBytes() const = 0;
  // Creates a file of `size` zeros, so that no write within it needs further space. Yields false,
  // and leaves no file, if the disk is full.
  [[nodiscard]] virtual std::future<bool> StartAllocation(const std::string& name,
                                                          std::uint64_t size,
                                                          AllocationPurpose purpose) = 0;
  virtual void RemoveFile(const std::string& name) = 0;

  // Selects where Write continues. The rest of the block that was written last may become zeros.
  virtual void SetWritePosition(const std::string& name, std::uint64_t offset) = 0;
  // Copies `head` and then `tail`, which must end within the file. They may stay in memory.
  virtual void Write(ByteView head, ByteView tail) = 0;
  // Writes `size` bytes at a position that was just set, and needs a new one afterwards. `size` and
  // the address of `bytes` are multiples of kDiskBlockBytes, and the bytes no longer change.
  virtual void WriteInPlace(std::shared_ptr<std::uint8_t[]> bytes, std::size_t size) = 0;
  // Starts to move the written bytes to the device, so that the next sync has less to do.
  virtual void StartWriteBack() = 0;
  // True while more than kMaxUnwrittenBytes wait in memory for the device. The end of that state is
  // signaled like a complete sync.
  [[nodiscard]] virtual bool IsBacklogged() const = 0;
  // Once the sync is complete, all earlier writes survive a power loss; on a disk that was opened
  // without syncs, only a crash of the process. The next Write needs a new position.
  virtual SyncId StartSync(Time now) = 0;
  // Returns the latest complete sync, or 0. Syncs complete in order. Throws if a write or a sync
  // has failed, or if another program has removed a file.
  [[nodiscard]] virtual SyncId PollSyncs(Time now) = 0;
  // Returns the total duration of the complete writes and syncs.
  [[nodiscard]] virtual Duration GetBusyTime() const = 0;
};

template <typename Result>
[[nodiscard]] bool IsFutureReady(const std::future<Result>& future) {
  return future.wait_for(Duration()) == std::future_status::ready;
}

// Waits for the device.
[[nodiscard]] inline Bytes ReadFileContent(Disk& disk, const FileDescription& file) {
  return disk.StartRead(file.name, 0, file.size).get();
}

}  // namespace hulmesh
