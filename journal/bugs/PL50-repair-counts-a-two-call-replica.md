# PL50: `place --exclude-dead` counts a two-call rank's replica for the workers

## Found by

The rerun of PL47's cases.

## Symptom

A worker's machine died beside a two-call job that had a replica of its expert. The command exited with 0, and the workers' tokens stayed refused.

## Cause

The workers were a `HostGroup` only if they had several models.

## Fix

In the repair, the workers of a single model are a group too.

## Cost

None measured.

## Test

`test_replica_on_a_two_call_rank_does_not_count_for_the_workers` in `tests/placement/test_placement_host_groups.py`.
