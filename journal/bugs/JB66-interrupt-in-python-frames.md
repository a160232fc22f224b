# JB66: an interrupt in the package's Python code pairs different passes

## Found by

Independent testing of the fix of JB62.

## Symptom

As in JB46, after Ctrl-C between the end of a native wait and the return of the call. That can take seconds: with gradients, the conversion
of a result waits for running expert calls (CN71). An exception such as `MemoryError` in that conversion had the same effect.

## Cause

Only native waits marked the next call. The Python frames above them had no handler, and a result counted as delivered once the native client had returned it.

## Fix

`result` and `get_outputs` mark their step on every exception other than a `hulmesh.Error`, and a repeated wait clears the mark even if its result is cached.
`exchange`, `submit`, `dispatch`, `submit_combine` and `synchronize` mark the client's latest step. A rejection would not do there: it uses an index,
which shifts a caller that continues with its next batch.

Marking without any exemption broke non-reentrant checkpointing, which ends its recomputation with an exception inside the call. Exempting every `Exception`
left the bug for `MemoryError`. So only that exception of `torch.utils.checkpoint` is exempt.

A few instructions at the entry and the return of a call, including the return of `get_outcome`, remain outside of the handlers (JB62). None of them blocks.

## Cost

With peers, one failed step after such an exception, unless the caller gets the result or the outcome first. The C++ API has two more methods, both named `RecordInterrupt`.

## Test

`test_interrupt_in_the_conversion_of_a_result_fails_the_next_step_unless_resolved` and `test_interrupt_after_the_native_call_fails_the_next_step` in
`tests/client/test_python_restarts.py`, and `test_interrupt_that_drops_a_handle_fails_the_next_step` in `tests/client/test_python_dropped_handles.py`.
Each runs with `KeyboardInterrupt` and `MemoryError`.
