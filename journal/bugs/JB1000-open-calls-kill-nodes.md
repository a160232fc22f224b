# JB1000: the open calls of many jobs kill nodes

## Found by

A test on real processes under limits on their memory.

## Symptom

128 jobs pipelined steps of one token. Up to four of eight nodes with 128 MiB to spare exited, and no step failed first.

## Cause

A call cost 20 to 80 KB, of which only its rows were admitted. A link queue took a chunk of 16 KiB for each call and priority. The margin of an admission was as small as its batch.

## Fix

A source reserves 24 KiB for each call, and no admission takes the last 8 MiB. Beyond 16 buckets, a link queue keeps a bucket's first 8 KiB in the heap, and copies them into a shared chunk when they leave.

## Cost

One more copy of small records, only on a link with over 16 buckets. A node with under 8 MiB free refuses every step of its rank.

## Test

`test_open_calls_of_many_jobs_kill_no_node` in `tests/network/test_node_memory.py`, `ByteQueueTest.DeferredQueuesShareTheirChunks`, and seed 6 of `test_no_process_exits_at_the_lowest_limits`.
