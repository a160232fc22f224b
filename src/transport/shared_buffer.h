#pragma once

#include <memory>

#include "base/types.h"

namespace hulmesh {

// Reference-counted bytes, so that the branches of a multicast share one copy of a row.
class SharedBuffer {
 public:
  SharedBuffer() = default;
  // Holds `first` followed by `second`.
  explicit SharedBuffer(ByteView first, ByteView second = {})
      : size_(first.size() + second.size()),
        data_(std::make_shared_for_overwrite<std::uint8_t[]>(size_)) {
    std::copy(second.begin(), second.end(), std::copy(first.begin(), first.end(), data_.get()));
  }

  [[nodiscard]] ByteView GetView() const { return {data_.get(), size_}; }

 private:
  std::size_t size_ = 0;
  std::shared_ptr<std::uint8_t[]> data_;
};

}  // namespace hulmesh
