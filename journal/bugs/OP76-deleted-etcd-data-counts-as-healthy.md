# OP76: an etcd member whose data was deleted counts as healthy

## Found by

Independent testing of the operator's tools.

## Symptom

`etcd/0/data` was deleted while its member ran. `up` did nothing, `down --if-safe --remove` on another member's host succeeded, and nothing committed about
1,000 steps later.

## Cause

etcd keeps writing to its unlinked files.

## Fix

A child process of each member checks for its log every 0.1 s, and kills the member once that is gone. The next `up`, or the service manager, lets it rejoin.

## Cost

One more process for each member on a host with machines.

## Test

`test_member_whose_data_is_deleted_exits_and_rejoins` in `tests/etcd/test_etcd_recovery.py`.
