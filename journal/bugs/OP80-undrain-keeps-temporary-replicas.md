# OP80: after the last `undrain`, the replicas that a drain added stay

## Found by

Independent testing of the fix of OP70.

## Symptom

A machine was dead during a drain, and returned before a second one. After both `undrain`s, two machines kept an additional expert.

## Cause

A drain also gives the experts of absent machines another host, which OP70 took for an operator's change.

## Fix

The log marks the placements of `drain` and `undrain`. While no other has been installed, each additional replica counts as temporary.

## Failed attempts

The log kept the machines that were absent, or whose workers were, in any epoch with a drain, and took further replicas of their experts for a drain's.
After a restart that was every machine, so `undrain` reverted an operator's placement again.

## Cost

A flag in the request, the log and the snapshot. A placement that an operator or the rebalancer installs between two drains is kept with its replicas, as in OP70.

## Test

`test_undrain_removes_the_replica_for_a_machine_that_has_returned` in `tests/operations/test_drain_safety.py`.
