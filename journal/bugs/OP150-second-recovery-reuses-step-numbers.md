# OP150: a member that missed a recovery skips to the same numbers

## Found by

Independent testing of the manual's procedures.

## Symptom

Host c was down with its data while `recover` ran on host a. After the loss of the members of a and b, `recover` on c chose a step that had been acknowledged. A minimum from the clock fixed that for two recoveries, but not for three: 17,000,000,000,000 was acknowledged twice.

## Cause

A recovery puts the numbers ahead of the clock. The next number then depended only on the survivor's log, which both branches share.

## Fix

Steps and jobs are divided into partitions of 10^14 numbers, which belong to the members in turn. A recovery takes the first partition of its member that puts it 5 x 10^11 above its log, and starts at 32,000 times the clock's seconds within it.
So branches from different members are disjoint with any clock. Of two branches from two disks of one member, the later one is in another partition, or above all numbers that the earlier has used. See [the design](../etcd-recovery.md#numbers-after-a-missed-recovery).

The first fix had partitions of 10^12, in which the clock's offset repeated after 22.6 days. Its argument that no rule is better took the number of times as unbounded, but the recovery accepts only 95 years.

## What remains

Two disks of one member are separated by the clock alone. So the second recovery's host needs a clock that is right to within the time since the first, and the first branch must have stopped, as the procedure demands, after fewer than 32,000 steps a second on average.
Every machine that saw the first branch must be lost too, or it stops.

No rule ends the dependence on the clock. Two copies of one disk, at one reading of the clock, give a recovery the same input. Neither branch can learn of the other, so a deterministic rule returns the same number, and a random one does with some probability.

## Cost

Step numbers stay below 2^53, and so exact in JSON, for at least 29 recoveries in place of 700. A member that missed a recovery may need a second `recover`, now at any later time; the nodes say so.

## Test

`LogWriterTest.RecoveriesFromDifferentMembersShareNoStepOrJobNumber`, `test_third_recovery_reuses_no_step_number` in `tests/etcd/test_recovery_branches.py`, and `test_member_that_missed_a_recovery_reuses_no_step_number` in `tests/etcd/test_etcd_recovery.py`.

`LogWriterTest.RecoveriesFromTwoDisksOfOneMemberShareNoStepNumber` covers two disks of one member.
