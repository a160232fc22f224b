#include "base/serialization.h"

namespace hulmesh {

void Writer::Append(const void* data, std::size_t size) {
  const auto* bytes = static_cast<const std::uint8_t*>(data);
  output_.insert(output_.end(), bytes, bytes + size);
}

}  // namespace hulmesh
