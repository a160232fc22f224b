# OP406: stuck, refused and failed non-durable steps are in no problem or counter

## Found by

Independent testing of the operator's commands, on real processes.

## Symptom

A step that was open for 7 s was not listed, and no alert could fire. The counters also fell at a change of the root.

## Cause

The summary had only completed steps, and each machine added up those that it had seen.

## Fix

Ranks report stuck calls, clients count outcomes, and the totals move with the root; see [non-durable-failures.md](../non-durable-failures.md).

## Cost

Two new counters, which copies of the alert rules must add.

## Test

`test_counts_follow_the_outcomes_of_the_client`, `test_stuck_step_is_listed_until_it_ends`, `test_counts_survive_the_restart_of_every_root` in `tests/operations/test_non_durable_status.py`.
