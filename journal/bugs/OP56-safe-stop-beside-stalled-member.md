# OP56: `down --if-safe` stops an etcd follower although the other one is stalled

## Found by

Independent testing of the fix of OP51.

## Symptom

One follower's disk was frozen. `down --if-safe` on the other follower's host succeeded, and no step committed afterwards. A repetition of the command
that OP51 refuses could succeed too.

## Cause

A member counts as healthy if it knows a leader and completes a local read. OP51's linearizable read ran only after a transfer of the leadership.

## Fix

`down --if-safe`, `drain --host`, `rotate` and `move-etcd` always require that read of each remaining member, and then that one of them is the leader.
For the last two, that check also decides after a transfer that has timed out, as one of two simultaneous transfers can.
While all members look healthy, the status also makes that read of each follower. One that fails it twice, while the leader completes it within 0.4 s after each, is unhealthy.
With the same timeout for both, a leader with syncs of 600 ms made 5 of 18 polls blame a follower.

## Cost

Such a refusal takes 5 s. The read detects a stalled disk only after etcd's next write. A status takes two more reads, and 2 s longer
while a follower is stalled.
Beside a leader whose syncs take 300 ms more, the status does not name a stalled follower. It also stopped naming a slow leader (OP67).

## Test

`test_follower_is_not_safe_to_stop_beside_a_stalled_disk`, `test_status_names_a_follower_with_a_stalled_disk` and
`test_leader_that_connects_the_other_members_is_not_safe_to_stop` in
`tests/operations/test_stop_checks.py`.
