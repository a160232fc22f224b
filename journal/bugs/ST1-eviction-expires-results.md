# ST1: an eviction expires a running job's results

## Found by

Independent testing of the storage, and the check of recorded histories.

## Symptom

After the crash of a job's only machine, its received results beyond the cluster's last 8 steps were deleted on all holders, although the client was
alive and the same job went on.

## Cause

`ResultRetention` erased a job's window of recent steps as soon as the job had no live rank, and an eviction makes a rank lost. The simulator's
checker and the module's README excused it.

## Fix

A window stays until its job ends. A job whose clients died together with their nodes never ends, so the window is also erased once the job has had no
live rank for `--retain-unclaimed`, at least 1 h of serving time. The start of that absence is a trailing field of the snapshot, which makes etcd's
format version 3.

Two neighboring faults went with it. A fetch whose outcome had left etcd assumed no job, and called a retained result on absent machines expired; it
now finds the job in the windows. A lower `--retain-steps` took effect only at the next commit, which a full disk prevents; it now applies at once.

## Cost

Programs of 0.3.0 refuse a cluster that this version has started. Replaying the last batches of an old log can restore a window whose copies the old
version has deleted; those results count as lost until the job ends, the window expires or they are released.

## Test

`EvictedJobTest`, `RetentionTest.LowerLimitAppliesWithoutACommit`, `LogFormatTest`, `DecisionLogTest.FirstWriteRaisesFormatVersion2`, and the
simulator's `StorageChecker`.
