#pragma once

#include <string_view>

#include "base/serialization.h"

// etcd's database has no checksums, and each member reads and compares its own. So a value of the
// decision log ends with a hash of its key and content, and a constant. Values of releases before
// 0.4.0 have neither.
namespace hulmesh {

[[nodiscard]] Bytes AppendChecksum(std::string_view key, Bytes value);

// Returns whether `value` had one. Throws CorruptData if only the hash or only the constant is
// right.
bool RemoveChecksum(std::string_view key, Bytes& value);

}  // namespace hulmesh
