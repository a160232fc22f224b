# JB900: the tables of the largest batch end a node before its admission

**Open.**

## Found by

Independent testing of a fix, on real processes.

## Symptom

A padded batch of 131,072 tokens at top-32 ended a node with 64 MiB to spare. With 80 MiB, the step failed with `NO_CAPACITY`.

## Cause

As read from the code: the `Submit` message of 24 MiB is buffered and decoded before `SourceBatch::AllocateRows` admits anything. No fix was tried.

## Test

`test_node_survives_the_tables_of_the_largest_batch` in `tests/network/test_node_memory.py`, an expected failure. Only `--runxfail` runs it.
