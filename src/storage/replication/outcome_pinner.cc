#include "storage/replication/outcome_pinner.h"

#include <utility>

namespace hulmesh {
namespace {

// A healthy disk syncs a commit record within 3 s.
constexpr Duration kPinDelay = std::chrono::seconds(10);

}  // namespace

void OutcomePinner::EndEpoch() {
  requested_steps_.reset();
  pin_time_ = kNever;
}

void OutcomePinner::Poll(Time now) {
  const Time pin_time = std::exchange(pin_time_, kNever);
  const RangeSet::Range pinned = registry_.retention.GetPinnedSteps(peers_.GetMachine());
  if (requested_steps_ == pinned) requested_steps_.reset();
  // A request in flight may remove the present pin.
  if (requested_steps_ || catalog_.HasUnidentifiedCopies()) return;
  const RangeSet::Range unsynced = catalog_.GetUnsyncedSteps();
  if (unsynced.begin == unsynced.end) {
    if (pinned != unsynced) RequestPin({});
  } else if (pinned.begin <= unsynced.begin && unsynced.end <= pinned.end) {
    covered_position_ = registry_.position;
  } else if (std::exchange(first_unsynced_step_, unsynced.begin) != unsynced.begin ||
             pin_time == kNever) {
    pin_time_ = now + kPinDelay;
  } else if (now >= pin_time) {
    RequestPin(unsynced);
  } else {
    pin_time_ = pin_time;
  }
}

void OutcomePinner::RequestPin(RangeSet::Range steps) {
  requested_steps_ = steps;
  peers_.SendNotice(peers_.GetRoot(), PinNotice{steps});
}

}  // namespace hulmesh
