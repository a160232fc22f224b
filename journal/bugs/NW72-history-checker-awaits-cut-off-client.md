# NW72: the history checker awaits a client that a split has cut off

## Found by

A run of `scripts/check-history` on `2x2x5` with five hosts.

## Symptom

The episode `split` reported `progress` for one client, and ended the run.

## Cause

The split cut off a whole host. Its client had no machine on the side that continues, so it could get no acknowledgement. The rule `P2` forbids one,
yet the episode awaited every client. The cluster was right.

## Fix

The episode awaits each client with a machine on the larger side. Of two halves, all clients of either must progress. After the split, it awaits every client, as before.

## Cost

None.

## Test

`test_split_may_cut_off_all_machines_of_a_client`.
