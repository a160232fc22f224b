#pragma once

#include "control/commit/history_reader.h"

namespace hulmesh {

// Copies the outcomes of the steps that a recovery has skipped into the archive of `destination`,
// from the etcd of `source`, which has continued without that recovery. The root writes no such
// chunk, so it may run meanwhile. Returns the number of added outcomes. Throws Error if a chunk
// keeps changing, or the source's steps are above the skipped ones.
std::uint64_t ImportSkippedOutcomes(const LogLimits& limits, const HistoryReader& source,
                                    const HistoryReader& destination);

// The outcomes in an etcd member's log after its stored commit index. They may have been
// acknowledged, or replaced by the two other members.
struct OutcomeTail {
  int member = 0;
  std::vector<Outcome> outcomes;
  bool is_uncontradicted = false;  // The two other members cannot have committed another entry.
};

// Records the hashes of `tail` in `destination`, under etcd's id of its member. Then copies those
// of its skipped outcomes that another member has recorded too: a committed outcome stays on two
// members, so none can differ from one that two others have. Of an uncontradicted tail it copies
// all up to the first step that has another call, so no call gets two outcomes. Returns the number
// of added outcomes.
std::uint64_t ImportOutcomeTail(const LogLimits& limits, const OutcomeTail& tail,
                                std::string_view member_id, const HistoryReader& destination);

}  // namespace hulmesh
