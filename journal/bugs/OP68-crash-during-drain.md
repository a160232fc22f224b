# OP68: `drain` reports "safe to stop" after a crash has invalidated its checks

## Found by

Independent testing of the operator's tools.

## Symptom

One of the two remaining machines was killed during a `drain`, which succeeded. After the drained disks were replaced, 40 of 80 results were lost.
In a ring, stopping the drained host split the cluster.

## Cause

The remaining machines and etcd were checked only before the wait. With fewer than `--copies` members in service, drained ones count as holders,
so no copy seemed to need a repair.

## Fix

The status that ends the wait must pass those checks too. With `--host`, etcd's health is read after the wait.

## Cost

Such a `drain` exits with 1 and leaves the machines drained; repeat it after the repair.

## Test

`test_crash_during_the_drain_makes_it_unsafe` in `tests/operations/test_drain_safety.py`.
