# JB417: a high-priority step waits for a prefill on another rank of its worker

## Found by

A test of latency on real processes.

## Symptom

A step of two tokens waited up to 4 s for another job's batch on another rank of the same worker.

## Cause

Each rank decided from its own requests whether the worker had several jobs, and limited its batches only then. But all ranks share the worker's calls.

## Fix

The worker counts each arrival and each batch, on any rank, whose job is not the previous one. Every rank limits its next 64 batches after that count has changed.

Counting only arrivals was not enough. Once the whole prefill had arrived, only the small job's requests did, so the limit lapsed: batches had up to 7,540 rows, and the step took up to 1.7 s.
Now the largest batch has 512 rows, and the slowest step takes 0.21 to 0.22 s at a load average above 100.

## Cost

A worker whose ranks serve different jobs has batches of about 20 ms on each. The order of the ranks was [another bug](JB841-a-batch-of-every-rank.md).

## Test

`ClientTest.LimitsTheBatchesOfARankWhileAnotherRankServesAnotherJob`, and `test_prefill_on_another_rank_of_a_worker_yields_to_a_high_priority_job` in `tests/client/test_job_isolation.py`.

That test first limited the rows of a batch while its calls had different sizes. Delays of 0.5 s in six small calls then counted as a fixed cost, and failed 2 of 3 runs. Now each call has one row and exceeds a turn, so a delay cannot enlarge a batch.
