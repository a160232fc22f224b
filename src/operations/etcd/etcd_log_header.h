#pragma once

#include <filesystem>
#include <string>

// Reads the start of a stopped or running member's write-ahead log. `directory` has the log's
// files. The functions throw IoError if it has none, or if the header is invalid.
namespace hulmesh {

struct EtcdLogHeader {
  std::string member_id;  // Both in decimal.
  std::string cluster_id;
};

[[nodiscard]] EtcdLogHeader ReadEtcdLogHeader(const std::filesystem::path& directory);

// Returns whether the log has only the records that etcd writes at its creation, followed by zeros
// to the end of its only file. Such a member has neither voted nor acknowledged an entry.
[[nodiscard]] bool IsEtcdLogUnused(const std::filesystem::path& directory);

}  // namespace hulmesh
