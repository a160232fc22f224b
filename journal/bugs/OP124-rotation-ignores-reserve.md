# OP124: `rotate` leaves an etcd member stopped on a full disk

## Found by

Independent testing of the operator's tools.

## Symptom

With 24 kB free, `rotate` stopped a member, whose restart failed beside an unused reserve of 80 MiB.

## Cause

`StartEtcdMember` did not release the reserve, unlike the other ways to start a member.

## Fix

It releases the reserve if the disk is full.

`rotate` also releases the reserves before its first write. Without that, its files took the last space of a running member in 3 of 7 runs of the test.

## Cost

None.

## Test

`test_rotation_releases_the_reserves_on_a_full_disk` in `tests/network/test_node_resources.py`.
