#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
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

// A JSON record has its checksum as a field, which earlier releases ignore and do not write.
enum class RecordIntegrity : std::uint8_t { kVerified, kUnverified, kCorrupt };
[[nodiscard]] std::string EncodeJsonRecord(std::string_view key, nlohmann::json record);
// An empty `value` has no content to verify, and is kVerified.
[[nodiscard]] RecordIntegrity VerifyJsonRecord(std::string_view key, const std::string& value);

// Returns whether an entry has a wrong checksum of either kind, as after a change of its key.
// `full_key` normally begins with kEtcdKeyPrefix.
[[nodiscard]] bool IsEntryCorrupt(std::string_view full_key, Bytes value);

}  // namespace hulmesh
