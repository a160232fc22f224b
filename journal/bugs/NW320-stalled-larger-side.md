# NW320: a smaller side continues while the larger one stalls

## Found by

`test_crash_of_a_host_beside_a_link_that_is_held_down_cuts_off_no_result` failed once on a heavily overloaded host. The cause of that failure is inferred.

## Symptom

A crash splits the graph into a pair and single leaves. With pauses of up to 2 s on the pair's host, a leaf took over in 2 of 36 runs; without pauses, in 0 of 51. `status` reported no lost result.

## Cause

Without a majority, each side waits before its takeover, and a larger side waits less. The pair's lead over a leaf is 2 s. The sides cannot see each other, so a stalled side looks like a dead one.

## Open

A longer lead only moves the limit, and delays the takeover after a real loss. Sides that announce their sizes in etcd first would need the same wait for the announcements.
