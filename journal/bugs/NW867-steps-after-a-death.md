# NW867: short steps after a machine's death exceed the load limit (open)

**Open.**

## Found by

An independent test of link loads on real processes.

## Symptom

With 12 tokens a rank on 3x3x3, the one to three steps after a death had 1.24 to 2.0, where 0.92 is achievable.

## Cause

Probably the repair of the dead machine's copies, whose bytes count on the links. In the simulator the next step has 1.27, but 0.78 with `--copies 1` and 0.79 with `--retain-steps 1`.
The planner has no repairs, and gives 0.76. So the first guess, outdated prices, does not explain it there.

## Fix

None was tried. Repairs would have to follow the prices, or spread over more steps.

## Test

`test_short_steps_after_a_death_keep_the_load_promise` in `tests/tools/test_simulate.py`, an expected failure.
