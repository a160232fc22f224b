# NW862: steps on changing thirds of the ranks exceed the load limit (partly open)

**Open for short steps.**

## Found by

An independent test of link loads on real processes.

## Symptom

With 48 tokens on another plane of 3x3x3 in each step, 4 to 9 of 24 steps had 1.2 to 1.56 at 20 Mbit/s, and 3 at 2 Mbit/s.

## Cause

The root took disjoint sources for the same demand, and did not solve again. Short steps get no feedback, and no prices balance a hot host's ports for each of the planes.

## Fix

Demands differ if a quarter of the tokens is at other sources. Long steps then have at most 0.99.
Batches of up to 63 tokens rotate over a hot host's ports. In the planner, 25 of 96 short steps still miss at 20 Mbit/s, against 36, and 13 against 83 at 1 Gbit/s.
Solving again for each change, and blending the prices with the prior, made the latter worse: 60 to 75 misses.

## Cost

45% more planning time for batches of 32 tokens.

## Test

`test_long_steps_on_changing_thirds_of_the_ranks_keep_the_limit` in `tests/tools/test_plan.py`. Its twin for short steps is an expected failure.
