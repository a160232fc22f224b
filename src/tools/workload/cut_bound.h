#pragma once

#include "tools/workload/bound_problem.h"
#include "tools/workload/torus_bound.h"

namespace hulmesh {

// A token from outside a set of machines must enter the set if all hosts of one of its experts are
// inside, and a result must leave it. Returns the largest load ratio that this forces on the links
// of a cut. A heuristic selects the sets and their tokens are counted exactly, so a poor selection
// makes the bound weaker and never false.
[[nodiscard]] TorusBound ComputeCutBound(const BoundProblem& problem);

}  // namespace hulmesh
