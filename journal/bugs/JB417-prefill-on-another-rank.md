# JB417: a high-priority step waits for a prefill on another rank of its worker

**Open.**

## Found by

A test of latency on real processes.

## Symptom

A step of two tokens waits up to 4 s for another job's batch on another rank of the same worker.

## Cause

As read from the code: each rank has its own `WorkerTurns`, but all ranks share the calls. `ExpertService::SelectTurn` does not limit the batch of a rank that has seen only one job.

## Test

`test_prefill_on_another_rank_of_a_worker_yields_to_a_high_priority_job` in `tests/client/test_open_client_bugs.py`, an expected failure.
