#pragma once

#include "base/types.h"

namespace hulmesh {

// How far a step has come. All zero if that is unknown.
struct StepProgress {
  Duration elapsed_time{};
  Duration remaining_time{};  // An estimate.
  // What the links of the hottest machine need for the whole step; an estimate before the guidance.
  Duration minimum_duration{};
};

}  // namespace hulmesh
