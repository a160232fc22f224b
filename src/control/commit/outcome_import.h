#pragma once

#include "control/commit/history_reader.h"

namespace hulmesh {

// Copies the outcomes of the steps that a recovery has skipped into the archive of `destination`,
// from the etcd of `source`, which has continued without that recovery. The root writes no such
// chunk, so it may run meanwhile. Returns the number of added outcomes. Throws Error if a chunk
// keeps changing, or the source's steps are above the skipped ones.
//
// If `may_be_uncommitted`, the source's last outcomes may differ from those that another source has
// added. The import then ends at the first step with another call, so no call gets two outcomes.
std::uint64_t ImportSkippedOutcomes(const LogLimits& limits, const HistoryReader& source,
                                    const HistoryReader& destination, bool may_be_uncommitted);

}  // namespace hulmesh
