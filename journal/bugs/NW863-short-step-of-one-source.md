# NW863: a short step of one source exceeds the load limit

## Found by

An independent run of `bench --workload random` on unused seeds.

## Symptom

With top-4 on 4x3x3, short steps of one source have 1.15 to 1.23, where 0.33 is achievable.

## Cause

Its backups alone give that ratio: all take the link to their holder, while the switch spreads about 3.3 copies a token over six links.

## Fix

A source cannot know that the others are idle. So without feedback it always [spreads](../routing-first-steps.md) the backups beyond 80% of its own load on the switch.
In the planner, such a step had 1.61 before, and 1.00 and 0.80 with limits of 90% and 60%.
That left the reported seed unchanged: its source took the step for a long one, and its trees shared one link too. With the fix of [NW866](NW866-single-job-on-prices-of-all.md), its steps have 0.40 to 0.90.
The same run's other misses were on an overloaded host and were not traced. On idle cores, [8 of 99 steps](../routing-layer-demand.md#on-idle-cores) miss.

## Cost

I had expected 14% to 40% of all backups to take two more hops with top-4. In four ordinary cases with top-2 and top-4, the busiest link changed by at most 1%, apart from one run with 6%.

## Test

`test_short_step_of_one_source_keeps_the_limit` in `tests/tools/test_plan.py`.
