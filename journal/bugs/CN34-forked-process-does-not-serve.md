# CN34: a forked process exits without serving

## Found by

Independent testing of the connectors.

## Symptom

With `multiprocessing`'s fork, the first rank to finish exited, and the other's tokens were refused.

## Cause

Such a process runs no handler of `atexit`.

## Fix

A finalizer of `multiprocessing` closes too, after the process's threads have ended. It does not wait after an exception or a nonzero exit code.

## Cost

None.

## Test

`test_forked_process_serves_until_the_other_has_finished_unless_it_fails` in `tests/pytorch/test_python_torch_launchers.py`.
