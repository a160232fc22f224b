# NW223: prices drift if only a few sources pace a step

## Found by

A test of the placer, one of whose layers got slower with each step.

## Symptom

In the planner, the busiest link of a layer grew from 0.67 to 0.9 MB within ten steps, where 0.57 MB is reachable. It happened only if the sources' estimates of a step's time were near 60 ms.

## Cause

Each source decided by its own tokens whether to pace the step. The same 12% did so in each step, and the root learned from the reports of the others, which had sent everything. The prices near the
pacing sources therefore fell in each step.

## Fix

The last wave has the root's estimate for each token. Sources use it, unless their own is twice as high. That layer stays at 0.57-0.61 MB.

## Test

`test_prices_do_not_drift_in_steps_near_the_limit_for_pacing` in `tests/tools/test_plan.py`.
