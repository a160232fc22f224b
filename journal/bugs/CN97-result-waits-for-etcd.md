# CN97: the result of an acknowledged step waits for etcd

## Found by

Independent testing of the fix of PL80, of which it is a regression.

## Symptom

With gradients enabled and two etcd members paused, `step.result(timeout=1)[0]` blocked for the connection's whole timeout.

## Cause

The search for the experts' parameters called `get_placement`, which needs a transaction.

## Fix

The search reads the node's placement without confirmation. The backward pass still confirms the placement.

## Cost

None.

## Test

`test_result_with_gradients_needs_no_quorum_of_etcd` in `tests/pytorch/test_python_torch_exchange_gradients.py`.
