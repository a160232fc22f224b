# NW19: `1.200;3.500;10` is read as 1.2, 3.5 and 10

## Found by

Review of the history.

## Symptom

The hottest experts of a German spreadsheet's export were placed as the coldest.

## Cause

Only commas were checked for a second reading.

## Fix

A table is rejected if every number with a point could be a grouped integer, and a nonzero integer below 1,000 stands beside them. If all counts have
a point, both readings give the same shares.

## Cost

Such a table of real decimals must be saved as JSON or `.npy`.

## Test

`test_invalid_counts_file_names_the_cause` in `tests/placement/test_place.py`.
