#pragma once

#include "base/types.h"

namespace hulmesh {

// How far a step has come. All zero if that is unknown, or if the step waits for control messages.
struct StepProgress {
  Duration elapsed_time{};
  Duration remaining_time{};    // An estimate.
  Duration minimum_duration{};  // What the links of the hottest machine need for the whole step.
};

}  // namespace hulmesh
