# PL17: `drain` moves experts to a worker that cannot load them

## Found by

independent testing of placement changes

## Symptom

A worker with only `expert_fn` got a further expert, and computed it with the weights of another.

## Cause

Such a worker confirms any expert, and the commands took every worker for a target.

## Fix

A worker with `placement_fn` attaches with the largest slot count, so the log tells it from one without a callback. The placement comes with
a slot limit for each machine, which is 0 for the latter, and the commands obey it. `undrain` still returns a machine's own experts, and
explicit placements stay unconditional.

## Cost

A worker that has all weights must pass an empty `placement_fn` to be a target.

## Test

`test_drain_gives_no_expert_to_a_worker_without_a_callback`.
