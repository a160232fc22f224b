# CN84: `sys.exit` with an error code hangs the job of a parallelized model (open with NCCL on Python 3.11)

## Found by

Independent testing of the connectors.

## Symptom

One process called `sys.exit("message")` and another waited in a barrier. The first served its experts in its exit handler, so `torchrun` saw no failure.

## Cause

Python discards a `SystemExit` before it runs the handlers of `atexit`, so the exit counted as successful.

## Fix

From Python 3.12, a `PY_UNWIND` callback of `sys.monitoring` sees the `SystemExit` that leaves the outermost frame of the main thread, however it was raised. It runs only when an exception leaves a frame, and nothing is patched.

On Python 3.11, or if other tools have both unreserved ids, importing `hulmesh.transformers` wraps `sys.exit`. The exit is a failure if the main thread's latest call had an error code, and none of its callers has run another instruction since.

`raise SystemExit(1)`, the built-in `exit`, and a `sys.exit` inside `try` or from before that import leave the status unknown: the outermost frame has not returned, and the wrapper has no record.
Such a process keeps serving, but first closes its gloo connections, as its exit would. A receive with a timeout of 1 ms does that. Its peers' collectives failed within 0.04 s, so the job ends whatever the code was.

## What remains

NCCL's collectives wait for their own timeout. Its `abort()` is untested, for lack of several GPUs.

## Failed attempts

Testing only that the program had not returned took a caught error code, followed by `raise SystemExit(0)`, for a failure.

Commit 8264335 replaced the attribute `code` of the built-in `SystemExit` with a property that recorded the interpreter's own read. That saw `raise SystemExit(1)`, `exit` and exits through `finally`, but in Python 3.11 still
not an earlier lookup of `sys.exit`. It was undone in review: CPython forbids changes of built-in types, so the import had to write the type's dictionary through `gc` and `ctypes`, in every user's process, for a hang that a `with` block avoids.

Closing the process group before serving would fail the peers' collectives, whatever the exit code. With PyTorch 2.13 and a `DistributedDataParallel` that holds the group, neither `abort()` nor `shutdown()` closed gloo's sockets: a peer's barrier failed only when the process ended, 5 s later.

Serving only after a known success would end the hang, and was not adopted. `raise SystemExit(main())` looks the same for each code, so every successful run with that line would stop serving and fail its slower peers, without any fault.

## Cost

On Python 3.11, `sys.exit` is a Python function. After an exit with an unknown status, a collective in a later handler of `atexit` fails.

## Test

`test_exit_with_an_error_code_fails_the_collective_of_a_peer` and `test_process_serves_at_its_exit_unless_it_has_an_error_code` in `tests/pytorch/test_python_torch_serving.py`, whose two expected failures on Python 3.11 show that the process still serves. Its six cases passed on 3.12 before the connections were closed.
