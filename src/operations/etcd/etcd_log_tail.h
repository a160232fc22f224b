#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>

// The entries of a stopped member's write-ahead log that follow its stored commit index. etcd does
// not sync that index, so they may be committed. `directory` has the log's files, which etcd must
// have accepted: an invalid record counts as a torn write. The functions throw IoError.
namespace hulmesh {

struct EtcdLogTail {
  std::uint64_t commit_index = 0;
  std::uint64_t last_index = 0;
  std::uint64_t last_term = 0;  // The Raft term of the entry at `last_index`.

  [[nodiscard]] bool IsEmpty() const { return last_index <= commit_index; }
};

[[nodiscard]] EtcdLogTail ReadEtcdLogTail(const std::filesystem::path& directory);

// Returns the decimal ids of the members whose removal the log has, committed or not.
[[nodiscard]] std::set<std::string> ListRemovedMemberIds(const std::filesystem::path& directory);

// Sets the commit index to the last entry. Only for a temporary copy of the log.
void CommitEtcdLogTail(const std::filesystem::path& directory);

}  // namespace hulmesh
