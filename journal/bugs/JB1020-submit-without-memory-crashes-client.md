# JB1020: a client that lacks the memory to encode a call crashes

## Found by

Independent testing of the clients at their limits, on real processes.

## Symptom

`exchange` raised `MemoryError`, but its call stayed in the session and later read the freed batch. With pipelined calls, the process aborted with `std::bad_alloc`.

## Cause

The session copied a call's expert ids and weights twice when it sent them, on whichever thread opened the window.

## Fix

They are sent from the step's own vectors, so the session allocates nothing that grows with a batch. The one exception, the copy of a discarded dispatch's unsent rows, is admitted, and a refusal cancels that step.
[JB1033](JB1033-worker-aborts-at-its-programs-limit.md) covers the small allocations.

## Cost

None: two copies less.

## Test

`test_call_that_lacks_memory_for_its_expert_ids_fails_alone` in `tests/client/test_client_limits.py`. No test covers the discarded dispatch.
