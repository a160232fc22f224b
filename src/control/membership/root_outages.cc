#include "control/membership/root_outages.h"

#include <utility>

namespace hulmesh {
namespace {

constexpr Duration kMaxOutageInterval = std::chrono::seconds(20);
constexpr int kMaxOutageCount = 3;
// Of two machines, each loses all of its links together with the other.
constexpr int kMinMemberCount = 3;

}  // namespace

bool RootOutages::RecordProposal(const EpochRecord& proposal, const EpochRecord& current,
                                 const LinkState& state, Time now) {
  const auto previous_sessions = std::exchange(sessions_, state.sessions);
  if (current.epoch == 0 || current.root != proposal.root ||
      (current.GetMembers() & proposal.GetMembers()).GetCount() < kMinMemberCount) {
    return false;
  }
  for (Port port = 0; port < kPortCount; ++port) {
    if (current.IsLive(MakeLinkId(current.root, port)) &&
        sessions_[port] == previous_sessions[port])
      return false;
  }
  if (now - std::exchange(outage_time_, now) > kMaxOutageInterval) outage_count_ = 0;
  if (++outage_count_ < kMaxOutageCount) return false;
  outage_count_ = 0;
  return true;
}

}  // namespace hulmesh
