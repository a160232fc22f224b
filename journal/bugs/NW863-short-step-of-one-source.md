# NW863: a short step of one source exceeds the load limit (open)

**Open.**

## Found by

An independent run of `bench --workload random` on unused seeds.

## Symptom

With top-4 on 4x3x3, short steps of one source have 1.15 to 1.23, where 0.33 is achievable.

## Cause

By the counts, its backups alone give that ratio: all take the link to their holder, while the switch spreads about 3.3 copies a token over six links.

## Fix

None. A source [spreads](../routing-first-steps.md) only the backups beyond those of its mean batch, and cannot know that the others are idle.
A limit for each link at the source's own load on the switch was only estimated: with top-4, 14% to 40% of the backups of all ordinary steps would take two more hops.

## Cost

None.

## Test

`test_short_step_of_one_source_keeps_the_limit` in `tests/tools/test_plan.py`, an expected failure.
