# ST90: free row blocks counted as used memory

## Found by

A sweep of `RLIMIT_DATA` with four data threads, soon after [backups moved to them](../backups-on-data-threads.md). No release had the bug.

## Symptom

Near the limit, a step committed and the same step then failed with `NO_CAPACITY`, until the node had been idle for 5 s.

## Cause

The available memory includes what malloc has freed. The retained results had moved from malloc to a pool, whose free chunks it did not include.

## Fix

Before it refuses a step, the node unmaps the free regions of its shared pools and measures again.

## Test

`test_free_row_blocks_of_data_threads_count_as_available` in `tests/network/test_node_memory.py`.
