# OP1058: a replaced host is told to delete its old etcd data without the import

## Found by

Independent testing of the operator's tools, on real processes.

## Symptom

After a recovery, a spare replaced a host that counted as lost. When that host returned, `up` advised deleting the only record of an acknowledged step.

## Cause

The refusal of a replaced host preceded the import. The fence of its address would also have failed the import's writes.

## Fix

`up` imports before it gives that advice, without the fence, which only protects decisions. The same message from a node says to run `up` first.

## What remains

The replaced host needs the current credentials, and a member at an address that it knows. Otherwise the import fails, and the message says to keep the data.

## Cost

`up` on a replaced host with a member's data waits up to 15 s if etcd does not answer.

## Test

`test_outcome_of_the_old_members_is_unreachable_until_its_import` in `tests/etcd/test_recovery_branches.py`.
