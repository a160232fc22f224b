# OP102: a host with the old credentials rejoins through another that rotates late

## Found by

Independent testing of the operator's tools.

## Symptom

Two neighbors were paused during a rotation. After `rotate` on one of them, the other became a member too, and fetched results.

## Cause

They had kept their links to each other, which are not authenticated again, and a late host passes all barriers at once.

## Fix

The manual has a late host rotate before its `up`. `rotate` now requires that if another host has missed the rotation too.

## Failed attempts

The first check saw only a finished rotation to the same credentials, so the neighbor returned during the next one.
Closing each link whose key is no longer accepted was not built: it would close all links of the cluster after every rotation.

## Cost

`rotate` on a host with running nodes reads etcd before it changes anything.

## Test

`test_old_credentials_do_not_return_with_a_neighbor_that_rotates_late` in `tests/operations/test_missed_rotations.py`.
