#include "control/registry/epoch_history.h"

#include "base/hash.h"

namespace hulmesh {
namespace {

// A checkpoint of an older epoch is compared only by its counts.
constexpr std::size_t kMaxEpochCount = 1024;

}  // namespace

std::uint64_t EpochHistory::GetLatestHash() const {
  return starts_.empty() ? 0 : starts_.back().hash;
}

bool EpochHistory::Contradicts(const Checkpoint& checkpoint) const {
  const auto found = std::ranges::lower_bound(starts_, checkpoint.epoch, {}, &EpochStart::epoch);
  if (checkpoint.position == 0 || found == starts_.end() || found->epoch != checkpoint.epoch) {
    return false;
  }
  const auto next = std::next(found);
  return found->hash != checkpoint.log_hash ||
         (next != starts_.end() && next->base_position < checkpoint.position);
}

void EpochHistory::AppendEpoch(const EpochRecord& record) {
  latest_record_ = record;
  if (starts_.size() == kMaxEpochCount) starts_.erase(starts_.begin());
  starts_.push_back({record.epoch, record.base.position, HashBytes(Encode(record))});
}

}  // namespace hulmesh
