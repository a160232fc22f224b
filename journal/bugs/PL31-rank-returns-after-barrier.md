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
Its node records the rank as lost in that call, which raises `RankLost`, and the step commits for the others.

## Cost

A client whose ranks are all lost in this way then joins, which fails one step.

## Test

`test_rank_that_returns_after_the_barrier_is_lost_in_that_step`; the simulator no longer excuses such refusals.
