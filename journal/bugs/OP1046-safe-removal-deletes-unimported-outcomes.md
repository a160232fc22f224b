# OP1046: `down --if-safe --remove` deletes an old etcd member without its import

## Found by

Independent testing of the operator's tools, on real processes.

## Symptom

The removal of a late host without machines succeeded after a recovery, and lost the only record of an acknowledged step.

## Cause

The command checked only etcd's quorum.

## Fix

It imports the outcomes of each stopped member first, as `up` and `move-etcd` do, and refuses if that fails.

## Cost

In a cluster that has been recovered, a start of etcd on a copy of the data.

## Test

`test_outcome_of_the_old_members_is_unreachable_until_its_import` in `tests/etcd/test_recovery_branches.py`.
