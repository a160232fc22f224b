# JB16: a paused peer blocks the job behind a dropped handle

## Found by

Independent testing of the clients, and a check of recorded histories.

## Symptom

A peer was paused before its combine, and the caller had dropped its handle of that step. All later calls raised `OutcomeUnknown`.

## Cause

Only a combine gives a dispatched step a timeout, and nodes expire only the job's next call.

## Fix

When a later call is about to time out behind a discarded dispatch, the client sends a `Combine` with a short timeout for it. A wait in
`synchronize` does so after the longer of its own timeout and that of the dispatch, so polling fails no step before the latter has passed (JB65).

## Cost

None.

## Test

`test_peer_that_is_paused_before_its_combine_is_lost_behind_a_dropped_handle` in `tests/client/test_python_dropped_handles.py`, and
`DiscardedDispatchTest`.
