# ST880: `up` advises deleting the only data that has an acknowledged step

## Found by

Independent testing of the second fix of ST581, on real processes.

## Symptom

Two members acknowledged ten steps before a power loss. One lost its disk and the other was late, so the operator recovered from the third. When the late one returned, `up` copied nine outcomes and said to delete its data. The tenth result was lost.

## Cause

That fix copied an outcome after the stored commit index only if a second member had it. The last step before a crash is always there.

## Fix

The comparison of Raft terms is back, beside the rule of two members. See [the design](../etcd-recovery.md#entries-after-the-stored-commit-index).

## Cost

The wrong outcome of [ST581](ST581-import-omits-last-acknowledged-outcomes.md) after a recovery from a backup returns.

## Test

`test_last_outcome_of_the_only_returning_member_is_copied` in `tests/etcd/test_recovery_branches.py`.
