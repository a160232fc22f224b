# CN88: the search for an expert's parameters overwrites a reused output

## Found by

Independent testing of the clients.

## Symptom

With `tensors=True`, gradients enabled and an expert function that returns a preallocated buffer, up to 1.2% of the overlapped steps had tokens without one of their terms, and raised nothing.

## Cause

The worker released its slot of `expert_concurrency` before the native client had copied the output. The call on rows of zeros that finds the parameters (CN55) then overwrote the buffer.

The backward pass had the same mistake: it read the outputs of several calls after the last one, and so called such a function random.

## Fix

The native client copies the output while the slot is held. The backward pass copies each output without a graph before the next call.

## Cost

One function object for each expert call, and one copy of the outputs in each call that the backward pass makes without gradients.

## Test

`test_reused_output_is_copied_before_another_call_can_begin` and `test_function_that_reuses_its_output_without_gradients_is_not_random` in `tests/pytorch/test_python_torch_exchange_gradients.py`.

## Superseded

`exchange` no longer probes or repeats the expert function, or copies its inputs ([gradients](../gradients.md)). This fix is deleted, with the tests of its mechanism.
