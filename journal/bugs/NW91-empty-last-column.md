# NW91: an empty last column removes an expert

## Found by

Independent testing of input files.

## Symptom

A table whose last expert had an empty cell in every row was read with one expert fewer.

## Cause

A separator at the end of every line counted as padding. The bytes are the same in both cases.

## Fix

Such a table needs `--experts` with the number of its counts.

## Cost

The flag is also needed for a program's output that ends each line with a separator.

## Test

`test_invalid_counts_file_names_the_cause` and `test_counts_table_gives_most_replicas_to_its_hot_experts` in `tests/placement/test_place.py`.
