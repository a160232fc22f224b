# PL31: a rank that returns after a step's barrier gets refusals for healthy experts

## Found by

review of the history

## Symptom

A machine restarted while the other ranks were between `dispatch` and `combine`. Its rank's dispatch entered that step, and all of its
tokens for the others' experts were refused.

## Cause

A barrier is not in the log, so the root admits the rank into the step. The hosts' callers already had their tokens.

## Fix

A host past its barrier marks new slots as late. A source that gets that answer before it has ever been delivered has missed the barrier.
The step then fails with `JOIN`. At first the rank was recorded as lost instead, which caused [JB82](JB82-late-rank-misses-a-further-step.md).

## Test

`test_rank_that_returns_after_the_barrier_fails_that_step_and_misses_none`; the simulator no longer excuses such refusals.
