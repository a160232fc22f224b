# OP150: a member that missed a recovery skips to the same numbers

## Found by

Independent testing of the manual's procedures.

## Symptom

Host c was down with its data while `recover` ran on host a. After the loss of the members of a and b, `recover` on c chose a step that had been acknowledged. A minimum from the clock fixed that for two recoveries, but not for three: 17,000,000,000,000 was acknowledged twice.

## Cause

A recovery puts the numbers ahead of the clock. The next number then depended only on the survivor's log, which both branches share.

## Fix

Steps and jobs are divided into blocks of three partitions, and a recovery starts in that of its member. Within a partition, the offset is the clock's.
So branches from different members are disjoint with any clock. See [the design](../etcd-recovery.md#numbers-after-a-missed-recovery).

## What remains

Two branches in one partition are separated only by the clock's offset, which repeats after 22.6 days. That takes two disks of one member index. Every machine that saw the other branch must be lost too, or it stops. The survivor's inputs then equal those of a history without that branch.

No rule ends this. Two copies of one disk give a recovery the same input but for the clock, and neither branch can learn of the other. A branch needs a range of 5 x 10^11 numbers, of which 2^53 has 18,014, while the
number of disks and of times is unbounded. So two of them share a range under any deterministic rule, and a random choice only makes that less likely. Partitions by etcd's member id were rejected for the same reason: ids are random, and copies share one.

## Cost

Step numbers after a recovery are six times as large, and stay below 2^53 for 700 recoveries. A member that missed a recovery may need a second `recover`; the nodes say so.

## Test

`LogWriterTest.RecoveriesFromDifferentMembersShareNoStepOrJobNumber`, `test_third_recovery_reuses_no_step_number` in `tests/etcd/test_recovery_branches.py`, and `test_member_that_missed_a_recovery_reuses_no_step_number` in `tests/etcd/test_etcd_recovery.py`.

`LogWriterTest.RecoveriesFromTwoDisksOfOneMemberShareNoStepNumber` is an expected failure for what remains.
