# OP1048: `move-etcd` only unlinks a member's symbolic link

## Found by

Independent testing of the operator's tools, on real processes.

## Symptom

The new member ran on the state directory's disk in place of the prepared one, and the old host kept the data behind its link.

## Cause

Both hosts removed `etcd/N` as any other file.

## Fix

Both delete the data behind a link, and keep the link.

## Cost

None.

## Test

`test_move_follows_symbolic_links_on_both_hosts` in `tests/etcd/test_etcd_moves.py`.
