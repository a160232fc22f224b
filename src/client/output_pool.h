#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

namespace hulmesh::internal {

// Provides memory for result rows and reuses it, since a page fault costs more than copying the
// page. Create it with std::make_shared. Thread-safe.
class OutputPool : public std::enable_shared_from_this<OutputPool> {
 public:
  // Returns uninitialized memory, which may outlive the pool.
  [[nodiscard]] std::shared_ptr<void> Allocate(std::size_t byte_count);

 private:
  struct Unmapper {
    std::size_t byte_count;
    void operator()(void* address) const;
  };
  using Mapping = std::unique_ptr<void, Unmapper>;

  Mapping TakeMapping(std::size_t byte_count);
  void ReturnMapping(Mapping mapping);

  std::mutex mutex_;
  std::vector<Mapping> free_mappings_;  // Oldest first.
};

}  // namespace hulmesh::internal
