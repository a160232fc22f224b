# CN29: a process that dies while loading blocks all exits

## Found by

Independent testing of the connectors.

## Symptom

With replicas, the others generated and then never exited.

## Cause

Their final step waited 30 days, and a rank that had never connected was never lost.

## Fix

A step that times out now loses such ranks, which can still join. Once a rank is overdue by `timeout`, a finished process repeats its final step with a short timeout. Giving up instead would abandon ranks that still generate.

## Cost

Two failed steps.

## Test

`test_processes_exit_although_one_has_never_connected` in `tests/pytorch/test_python_torch_serving.py`.
