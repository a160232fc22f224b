# OP151: rows of ids in JSON or `.npy` are read as counts

## Found by

Independent testing with 46 files that pandas and NumPy wrote from one matrix.

## Symptom

A frame of `layer_id`, `expert_id` and `count` that was saved with `numpy.save` or `to_json(orient="values")` became one layer of three experts for each row.
Also, each file from pandas' `to_csv` with its default index was refused with "column 1 is empty".

## Cause

The rule of [NW90](NW90-ids-read-as-counts.md) for two or three columns applied only to text tables. The table's splitter took the unnamed index's header for a missing count.

## Fix

The rule applies to the parsed matrix of any format. `placer/counts_frame.h` removes pandas' labels before a table is parsed.

## Cost

A model with two or three experts and more layers needs `--experts` for JSON and `.npy` too.

## A transposed matrix, and ids from 1

Both loaded as another model without `--experts`, and I first took that for undecidable. But every layer routes the same tokens, so the layers' sums are equal, and the experts' are not.
A matrix is now refused if its columns' sums are closer than its rows', and either are equal within 0.1% or are fewer than the rows. Records are refused if they name every expert but 0. `--experts` decides both.

PL120: that rule compared the extreme sums. So one layer with fewer tokens hid a transposition with few experts, and had an ordinary matrix with many layers refused. It now compares quartiles.
A matrix with no more rows than columns is refused if its columns' spread is under a quarter of its rows'. `--layers` decides too. If most layers' sums differ as much as the experts', the shape is inherently ambiguous.

Two more readings were taken silently: ids from 1 with one absent expert, and a transposed matrix whose layers were divided by their maxima. The rules now ask for evidence instead of suspecting one case.
Records need `--experts` unless every id up to the highest has a line, and a matrix with more rows than columns needs it unless its rows have equal sums.
A file cannot show that only its last experts are absent, and a wide matrix without equal sums is still read as `[layers, experts]`.

## Test

`test_invalid_counts_file_names_the_cause` and `test_counts_table_gives_most_replicas_to_its_hot_experts` in `tests/placement/test_place.py`.
