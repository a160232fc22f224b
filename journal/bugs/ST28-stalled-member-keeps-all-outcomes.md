# ST28: a member with a stalled disk stops the deletion of all outcomes

## Found by

Review of the code.

## Symptom

By the code: while one member could not sync a commit record, on a stalled or full disk, no outcome expired, and etcd would fill as in ST7.

## Cause

Outcomes are deleted only once every member has synced what they mean for its copies. Only an eviction replaced that condition with a pin, and a
member with a stalled disk is not evicted.

## Fix

After 10 s, the member has the root pin the steps of its unsynced commit records, and then confirms the log as far as the pin covers them. It removes
the pin once they are synced, also after a restart. Confirming without a pin would lose the copy at the next power loss.

## Cost

A new kind of log entry, and a trailing field of the snapshot.

## Test

`DiskFaultTest.MemberThatCannotSyncACommitRecordHoldsBackOnlyThatOutcome` and `DecisionLogTest.KeepsOnlyTheOutcomesThatAMemberHasPinned`.
