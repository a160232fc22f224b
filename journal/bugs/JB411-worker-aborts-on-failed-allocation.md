# JB411: another job's step aborts a worker

## Found by

A load test of a worker under a limit on its address space.

## Symptom

The whole Python process ended with SIGABRT, and the tokens were refused.

## Cause

The buffers of a batch, up to 64 MiB each, were allocated outside any handler.

## Fix

The worker [admits its requests](JB424-kernel-kills-worker.md). If a batch still gets no memory, its requests are answered as dropped, and their sources send fewer.
Only if the smallest batch fails do its slots fail, like those of an expert that raises, with both sizes.

## Cost

A worker with little memory runs small batches. The test's step, whose expert takes 0.2 s a call, then exceeds the default timeout, whose message names the machine.

## Test

`test_worker_survives_large_step_of_another_job` in `tests/client/test_client_limits.py`. No test reaches the failure of an admitted batch.
