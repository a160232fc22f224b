#pragma once

#include <string>
#include <string_view>

#include "io/state_directory.h"
#include "operations/deployment/deployment.h"
#include "operations/etcd/etcd_protobuf.h"
#include "protocol/etcd_messages.h"

// Finds and reports an etcd member whose database differs from those of the other two. The process
// must ignore SIGPIPE. Design: journal/etcd-corruption.md.
namespace hulmesh {

// After a finding of corruption, the member is avoided and not examined again for this long.
inline constexpr Duration kEtcdQuarantineDuration = std::chrono::seconds(60);

inline constexpr std::string_view kEtcdDivergenceReason =
    "its database is corrupt: it differs from those of both other members";

// Returns the instruction that makes `member` rejoin with the data of the others.
[[nodiscard]] std::string DescribeEtcdRepair(const Deployment& deployment, int member);

// The key that marks a member as corrupt. One that rejoins has another `member_id`, in decimal.
[[nodiscard]] std::string MakeCorruptMemberKey(std::string_view member_id);
[[nodiscard]] EtcdRequest MakeCorruptMemberReport(std::uint64_t member_id);

// Returns the keys of those marks.
[[nodiscard]] KeyRange MakeCorruptMemberRange();

// Why a member must not vote in a ReadQuorum.
struct CorruptionEvidence {
  std::string reason;
  bool is_reported = false;  // The member already has its mark.
};
// Looks for a corrupt inspected entry, and for the mark of the member that has returned `result`.
// Removes all marks from its values.
[[nodiscard]] std::optional<CorruptionEvidence> TakeCorruptionEvidence(
    EtcdTransactionResult& result);

// Verifies all checksums in the database of `member`, and compares its hash with that of another
// member at one revision. Marks and logs each member that has a wrong checksum, or else differs
// from both others. A member applies no write while it computes its hash. Throws Error if there is
// no verdict yet.
void VerifyEtcdDatabase(const StateDirectory& state_directory, int member);

// Deletes the entries with a wrong checksum from the isolated member of a recovery, which would
// pass them to all others.
void DeleteCorruptEntries(const StateDirectory& state_directory, int member);

}  // namespace hulmesh
