# PL400: `apply_placement` gives experts to a worker that cannot load them

## Found by

A code review, and a test with workers that index their weights locally.

## Symptom

After a swap of two workers' experts, a step committed 18 instead of 33.

## Cause

Only computed placements were checked against the experts of a worker without a callback. An explicit one was taken as a statement that the worker has the weights, although another process makes it.

## Fix

Every Switch has the check, and an explicit placement no longer extends a worker's recorded experts.

## Cost

A worker that has all weights must say so with an empty `placement_fn` before it gets other experts.

## Test

`test_explicit_placement_gives_no_other_expert_to_a_worker_without_a_callback` in `tests/placement/test_static_workers.py`.
