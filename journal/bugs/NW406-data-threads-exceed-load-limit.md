# NW406: small batches on four data threads exceed the load limit

**Open.**

## Found by

A test of link loads on real processes.

## Symptom

Steps of 32 tokens a machine have a load ratio of 1.4 to 1.7, against under 1.2 with one data thread.

## Cause

As read from the code: a batch is dealt to the data threads, and `PacedBatch::IsSmall` classifies each part by itself. So a link-bound step is routed on shallow trees, like a latency-bound one.

## Test

`test_small_batches_on_four_data_threads_meet_the_load_limit` in `tests/network/test_open_routing_bugs.py`, an expected failure.
