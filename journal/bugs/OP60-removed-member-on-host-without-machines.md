# OP60: `up` succeeds on a host without machines although its removed member exits

## Found by

Independent testing of the fix of OP49.

## Symptom

After `recover` on another host, each `up` printed "serving", and the host's only process exited.

## Cause

Without machines, `up` waited only for members without data.

## Fix

If another member runs, `up` waits until the host's member is healthy or has exited. It then gives OP49's remedy.

## Cost

Up to 5 s for that `up`. A member that starts before all others, or exits later than that, is not reported.
The wait caused OP66.

## Test

`test_removed_member_is_reported_with_its_remedy[etcd]` in `tests/etcd/test_etcd_recovery.py`.
