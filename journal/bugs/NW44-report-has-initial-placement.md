# NW44: the report has the cluster's initial placement, and omits `--counts`

## Found by

Independent testing of the fix of NW29.

## Symptom

After `place --apply`, `sample_tree` named machines without those experts. The page compared runs with different placements, counts or dead machines
without its warning.

## Cause

`config` and the tree came from `cluster.json` and the flags alone.

## Fix

Both use the placement that `bench` reads before its first step. `config` also has `counts_digest`, `existing_faults` and `lost_ranks` where they apply.

## Cost

After a change of the placement, the sample is planned twice, outside the timed steps.

## Test

`test_report_has_the_state_of_a_running_cluster` and `test_report_identifies_the_values_of_its_counts` in `tests/tools/test_bench.py`.
