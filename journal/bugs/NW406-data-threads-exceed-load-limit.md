# NW406: small batches on four data threads exceed the load limit

## Found by

A test of link loads on real processes.

## Symptom

Steps of 32 tokens a machine have a load ratio of 1.4 to 1.7, against under 1.2 with one data thread.

## Cause

A batch is dealt to the data threads, and `PacedBatch::IsSmall` classifies each part by itself. So a link-bound step is routed on shallow trees, like a latency-bound one.

## Fix

A plane classifies the rank's whole batch. Each also has random numbers of its own; they were equal. The case has 1.13, as with one thread. See [the design](../routing-layer-demand.md).

## Cost

None measured.

## Test

`test_data_threads_classify_a_batch_by_all_its_tokens` in `tests/tools/test_simulate.py`. `tests/network/test_load_limit.py` has the case on real processes.
