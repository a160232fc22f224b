#pragma once

#include <utility>

#include "base/types.h"

namespace hulmesh {

// Reference-counted bytes, so that the branches of a multicast share one copy of a row. The memory
// comes from a per-thread pool, because malloc's bookkeeping misses the cache several times for
// each record (journal/node-cpu-cost.md). All copies of a buffer must stay on the thread that
// created it.
class SharedBuffer {
 public:
  SharedBuffer() = default;
  // Holds `first` followed by `second`.
  explicit SharedBuffer(ByteView first, ByteView second = {});
  SharedBuffer(const SharedBuffer& other) : data_(other.data_), size_(other.size_) {
    if (data_ != nullptr) ++GetReferenceCount();
  }
  SharedBuffer(SharedBuffer&& other) noexcept
      : data_(std::exchange(other.data_, nullptr)), size_(std::exchange(other.size_, 0)) {}
  SharedBuffer& operator=(SharedBuffer other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~SharedBuffer() {
    if (data_ != nullptr && --GetReferenceCount() == 0) Release();
  }

  [[nodiscard]] ByteView GetView() const { return {data_, size_}; }

 private:
  using ReferenceCount = std::uint64_t;

  // The count precedes the data.
  ReferenceCount& GetReferenceCount() { return reinterpret_cast<ReferenceCount*>(data_)[-1]; }
  void Release();

  std::uint8_t* data_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace hulmesh
