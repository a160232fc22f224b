# CN84: `sys.exit` with an error code hangs the job of a parallelized model

## Found by

Independent testing of the connectors.

## Symptom

One process called `sys.exit("message")` and another waited in a barrier. The first served its experts in its exit handler, so `torchrun` saw no failure.

## Cause

Python discards a `SystemExit` before it runs the handlers of `atexit`, so the exit counted as successful.

## Fix

Importing `hulmesh.transformers` replaces the attribute `code` of `SystemExit` with a property. A read without a Python caller is the interpreter's, for an uncaught exception, and gives the exit code.
Python 3.11 creates no exception object for a `sys.exit` that meets no handler, so there a wrapper of `sys.exit` adds one.

## What remains

In Python 3.11, a `sys.exit` that was looked up before that import, and is outside any `try` or `with` block, counts as a success. An example is `sys.exit(main())` if `main` has the import.
Only a trace function would see it, which slows all Python code and displaces debuggers. A subclass of `SystemExit` that defines `code` in its class also counts as a success.

## Failed attempts

Testing only that the program had not returned took a caught error code, followed by `raise SystemExit(0)`, for a failure.
Testing that the callers of `sys.exit` had run no further instruction missed `raise SystemExit(1)`, the built-in `exit`, and a `finally` block.

## Cost

The import modifies a built-in type, through CPython's API. In Python 3.11, `sys.exit` is a Python function.

## Test

`test_process_serves_at_its_exit_unless_it_has_an_error_code` in `tests/test_python_torch_serving.py`, with an expected failure for the earlier lookup.
