# JB62: a restart after a late interrupt, or after early outputs, pairs different passes

## Found by

Independent testing of the fix of JB61.

## Symptom

As in JB46, in two cases. Ctrl-C arrived in the last 100 ms of a wait for a step. Or `get_outcome` timed out for a finished step after
`get_outputs` had returned.

## Cause

A wait did not check for an interrupt after its last interval, so Python raised `KeyboardInterrupt` and the next call stayed unmarked.
Early outputs counted as a known outcome, which exempts later queries from marking it.

## Fix

`run_iteration` ([iterations](../iterations.md)) needs no handler to run: the interrupted rank's next entry step cannot pair with the others' calls of the old iteration. Outside a scope, a restarted pass can still pair with the peers' next one, but no value changes: a one-call step's rows do not depend on the peers' batch, and a two-call step [must name its batch](../launch-and-batch-identity.md), so it fails with `MISMATCH`.

## In version 0.4.0

A wait for a step that has blocked ends with an interrupt check, and so does `get_outcome`. An interrupt marks the next call even if the
step has completed. Early outputs resolve only the queries that preceded them.

## Cost in version 0.4.0

On Python's main thread, such a wait acquires the GIL once more. The native client cannot see an interrupt that arrives after that check;
the Python package records it (JB66). No handler covers the first and last instructions of a call, so an interrupt there is like one in the caller's own code.

## Test

`test_interrupt_outside_of_all_handlers_fails_the_iteration` in `tests/client/test_python_iterations.py`.
`test_call_after_an_interrupt_just_before_the_end_of_a_wait_fails` and `test_early_outputs_do_not_resolve_a_later_timeout_of_a_query` in `tests/client/test_python_restarts.py`.
`test_dispatch_with_peers_pairs_only_with_the_batch_that_it_names` in `tests/client/test_python_model_identity.py`.
