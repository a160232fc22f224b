# CN50: `sys.exit(0)` in a `with` block stops serving

## Found by

Independent testing of the connectors.

## Symptom

A rank that exited successfully inside `with model.expert_parallelism` left at once, and the others' tokens were refused. A `Client`'s block cancelled its steps.

## Cause

Both took every exception for a failure.

## Fix

A `SystemExit` without an error code closes as the end of the block does.

## Cost

None.

## Test

The two tests of a successful exit in `tests/pytorch/test_python_torch_serving.py`.
