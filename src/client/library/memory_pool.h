#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <vector>

#include "protocol/client_messages.h"

namespace hulmesh::internal {

// Only this client knows of it, unlike the exceptions that report a step's outcome.
class OutOfMemory : public Error {
 public:
  using Error::Error;
};

// Makes all pools leave memory for the pages of an output ring that their rows may fill, until the
// result is destroyed.
[[nodiscard]] std::shared_ptr<void> ReserveRingPages(std::span<std::uint8_t> ring);

// Provides memory for rows and reuses it, since a page fault costs more than copying the page. It
// keeps at most twice as many free bytes as were once in use together.
// Create it with std::make_shared. Thread-safe, and usable in a forked child.
class MemoryPool : public std::enable_shared_from_this<MemoryPool> {
 public:
  // Returns uninitialized memory, which may outlive the pool. Throws OutOfMemory, with both sizes,
  // if the process could not fill it.
  [[nodiscard]] std::shared_ptr<void> Allocate(std::size_t byte_count) {
    return AllocateBytes(byte_count, byte_count);
  }
  // The same for a step's outputs. Many can wait unwritten, so small ones are admitted too.
  [[nodiscard]] std::shared_ptr<void> AllocateOutput(std::size_t byte_count) {
    return AllocateBytes(byte_count, byte_count, /*is_output=*/true);
  }
  // The same for memory that is rarely written, and so needs only address space.
  [[nodiscard]] std::shared_ptr<void> AllocateSparse(std::size_t byte_count) {
    return AllocateBytes(byte_count, 0);
  }
  // Returns what new mappings can use. First unmaps the free ones if they are a large part of that.
  [[nodiscard]] std::uint64_t MeasureAvailableBytes();

 private:
  struct Unmapper {
    std::size_t byte_count;
    std::size_t admitted_bytes = 0;  // The most that any of its users was to write.
    void operator()(void* address) const;
  };
  using Mapping = std::unique_ptr<void, Unmapper>;

  std::shared_ptr<void> AllocateBytes(std::size_t byte_count, std::size_t written_bytes,
                                      bool is_output = false);
  // Returns null if there is none of this size.
  Mapping TakeFreeMapping(std::size_t byte_count);
  Mapping CreateMapping(std::size_t byte_count, std::size_t written_bytes, bool is_output);
  void UnmapFreeMappings();
  void ReturnMapping(Mapping mapping);

  std::deque<Mapping> free_mappings_;  // Oldest first.
  std::size_t free_bytes_ = 0;
  std::size_t used_bytes_ = 0;
  std::size_t peak_used_bytes_ = 0;
};

// An append-only sequence of messages in memory of a pool. Not thread-safe.
class MessageLog {
 public:
  // Changes nothing if the pool throws.
  void Append(ByteView message, MemoryPool& pool);
  [[nodiscard]] std::size_t GetByteCount() const { return byte_count_; }
  // Calls `visit` with the ClientMessageView of each message, in order.
  template <typename Visit>
  void ForEach(Visit visit) const {
    for (ByteView segment : segments_) {
      while (const auto message = TakeClientMessage(segment)) visit(*message);
    }
  }

 private:
  std::vector<std::shared_ptr<void>> storage_;
  std::vector<std::span<std::uint8_t>> segments_;
  std::size_t last_capacity_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace hulmesh::internal
