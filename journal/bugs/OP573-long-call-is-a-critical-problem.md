# OP573: one long expert call is a critical problem

## Found by

A test of the earlier fixes on real processes.

## Symptom

During a call of 4 s, `status --check` reported `unhosted_experts`, although the step waited and refused no token.

## Cause

A worker is blocked a second after its reply is overdue, and the status took every blocked worker for an absent one.

## Fix

The link state tells whether all steps still wait for the call. Until one is cancelled or times out, the worker's experts count as hosted, and it is only in the warning `absent_workers`.
The worker still becomes blocked: only that state reroutes the tokens of a long step, which are not hedged.

## Cost

One more byte in a link state.

## Test

`test_long_call_leaves_experts_hosted_until_its_step_is_cancelled` in `tests/client/test_worker_state.py`.
