# NW28: the report shows a batch's mean bytes as those of one step

## Found by

Independent testing of the pages and reports.

## Symptom

After `bench --back-to-back` with a shifting workload, the report named a busiest link for a step in which another was the busiest.

## Cause

Such a run reads the counters once for each batch. The page ignored `link_interval_step_count`.

## Fix

The page offers each batch once, as "mean of steps 0–11", and compares two runs' links only over the same steps.

## Cost

None.

## Test

`test_report_labels_the_mean_of_a_batch`.
