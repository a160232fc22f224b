# OP80: after the last `undrain`, the replicas that a drain added stay

## Found by

Independent testing of the fix of OP70.

## Symptom

A machine was dead during a drain, and returned before a second one. After both `undrain`s, two machines kept an additional expert.

## Cause

A drain also gives the experts of absent machines another host, which OP70 took for an operator's change.

## Fix

The log keeps the machines that were absent, or whose workers were, in an epoch with a drain. A drain explains further replicas of their experts too.

## Cost

One more trailing field of the snapshot.

## Test

`test_undrain_removes_the_replica_for_a_machine_that_has_returned` in `tests/test_drain_safety.py`.
