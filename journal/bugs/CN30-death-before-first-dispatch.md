# CN30: a death before a buffer's first dispatch times out every call

## Found by

Independent testing of the connectors.

## Symptom

Every DeepEP call of the survivors failed after its timeout.

## Cause

A buffer connects to an automatic cluster at the first dispatch of a shape, and a rank that never connected was awaited.

## Fix

Each rank holds a record lock from its constructor on. After connecting, a rank waits until each other one has connected too or its lock is free. One survivor then connects as the dead rank and closes, which makes it lost.

## Cost

One more collective in the constructor.

## Test

`test_rank_that_dies_before_its_first_dispatch_fails_no_call` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
