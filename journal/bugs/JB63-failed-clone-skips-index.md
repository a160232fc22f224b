# JB63: an exception while `exchange` clones its inputs shifts all later calls

## Found by

Independent testing of the fix of CN47.

## Symptom

A rank had no memory for the copy of a differentiable input. Its `exchange` raised, no step failed, and its later batches paired with the peer's
earlier ones. `submit` raised with its step in flight.

## Cause

Both cloned their inputs outside of the handler that turns an exception into a rejection (JB11).

## Fix

They clone them inside it, before the step that follows a backward pass, so that the call uses one index, as with an invalid argument.
`combine` needs no change: its exception leaves the handle open.

## Cost

`submit` starts its step after the copy instead of before it.

## Test

`test_failure_to_clone_the_inputs_fails_the_step_of_the_peer` in `tests/pytorch/test_python_torch_exchange_gradients.py`.

## Superseded

`exchange` no longer probes or repeats the expert function, or copies its inputs ([gradients](../gradients.md)). This fix is deleted, with the tests of its mechanism.
