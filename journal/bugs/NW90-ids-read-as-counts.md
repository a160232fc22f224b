# NW90: columns of ids are read as counts

## Found by

Independent testing of input files.

## Symptom

SGLang writes `layer_id,expert_id,count` lines in the order of each expert's first use. With its header the file was rejected. Without it, as the message advised, each line became a layer of three experts.
pandas' index above fewer than 4 layers, and its header above fewer than 8 experts, became counts too.

## Cause

Ids were recognized only as a long run of consecutive numbers.

## Fix

A header that names the columns of experts and counts selects a reader of records (`placer/counts_records.h`). Without one, a table of two or three columns and more rows than columns needs `--experts`,
whatever its numbers are. A run of indexes that starts at 0 counts from a length of 2.

## Cost

A model with two or three experts needs the flag. A file of records cannot show experts above its highest id.

## Test

`test_counts_table_gives_most_replicas_to_its_hot_experts` and `test_invalid_counts_file_names_the_cause` in `tests/placement/test_place.py`.
Of 105 rewritten forms of a matrix, a column and a file of records, such as with other separators, encodings, titles and number formats, 53 gave the same tokens and 52 were rejected. None gave others.
