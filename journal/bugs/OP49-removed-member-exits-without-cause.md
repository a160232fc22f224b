# OP49: `up` gives no cause, or an obsolete one, for the exit of a removed member

## Found by

Independent testing of the operator's tools.

## Symptom

After `recover` on one host, `up` on the others failed with "etcd member 2 exited:", or with a line that said the member had no data.

## Cause

etcd ends a removed member without an error in its log, and `up` quoted the log's last line, however old.

## Fix

`up` looks for the id of the member's log in the list of a quorum, and names the directory to delete. Otherwise it quotes only lines since the
member's latest start.

## Cost

None.

## Test

`test_removed_member_is_reported_with_its_remedy` and `test_exit_of_a_member_is_not_explained_by_an_earlier_message` in `tests/etcd/test_etcd_recovery.py`.
