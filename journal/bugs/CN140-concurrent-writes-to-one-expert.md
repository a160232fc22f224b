# CN140: an update loses the write of one of two threads

## Found by

Filling the parameters from a thread pool within `update_experts()`, as a loader of weight files does. Never released.

## Symptom

The update committed, and one parameter kept its old values. One of two processes showed it in the first run.

## Cause

The first write to an expert stages a copy of all its parameters. The copy releases the GIL, so two threads each made one, and the later copy replaced the one that had been written.

## Fix

`dict.setdefault` keeps the first copy.

## Cost

None.

## Test

`test_threads_that_write_one_expert_lose_no_write` in `tests/pytorch/test_python_torch_weight_versions.py`.
