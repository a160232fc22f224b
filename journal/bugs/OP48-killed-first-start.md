# OP48: an etcd member that is killed early in its first start blocks the cluster's creation

## Found by

Independent testing of the operator's tools.

## Symptom

A member was killed just after etcd had created its log. From then on, `up` failed on all hosts.

## Cause

etcd creates the log, and only then appends the entries that name the members. From a log without them it runs with no members, so its partner waited
forever. A crash between etcd's deletion of the marker's directory and its renaming of the new one lost the token too.

## Fix

The token stays in `data/cluster_token` until a start finds the log in use. With that file, a member becomes new again with the same token if its log
was never renamed into place, or has only etcd's three creation records and then zeros. etcd syncs a vote to the log before it sends it, so such a
member has not voted.

## Cost

A member's second start reads 64 MB of its log.

## Test

`test_cluster_is_founded_after_a_crash_at_the_creation_of_a_log` and `test_used_log_is_kept_at_the_second_start` in `tests/etcd/test_etcd_identity.py`.
