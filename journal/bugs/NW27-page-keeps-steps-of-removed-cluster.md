# NW27: an open page shows the steps of a removed cluster

## Found by

Independent testing of the pages and reports.

## Symptom

After `down --remove` and `up`, the chart kept the old cluster's longer step times. After a change of `--policy`, earlier steps had the new policy's name.

## Cause

The page kept the larger time for each step number. The series had the current policy's name, although a step does not record its policy.

## Fix

The status has `cluster_id`, and the page forgets its history when that changes. The series is named "measured".

## Cost

One field in the client protocol.

## Test

`test_dashboard_forgets_a_removed_cluster_and_shows_drained_machines`.
