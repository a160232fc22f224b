# CN116: `expert_parallelism.close(wait=False)` waits for unacknowledged steps

## Found by

Review of the connectors.

## Symptom

A pass raises after an MoE layer while etcd is paused. `close(wait=False)` then blocks until the step has an outcome or times out.

## Cause

`close` leaves its `ExitStack` without an exception, so each client's `__exit__` calls `close(wait=True)`.

## Fix

It passes `wait=False` on to both clients, in the same order as before.

## Cost

None.

## Test

`test_close_without_wait_does_not_wait_for_an_unacknowledged_step` in `tests/pytorch/test_python_torch_serving.py`.
