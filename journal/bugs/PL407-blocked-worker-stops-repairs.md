# PL407: a drained, blocked worker stops the repair of other machines' experts

## Found by

Independent testing of placements, on real processes.

## Symptom

Tokens were still refused 40 s after the death of two other workers.

## Cause

Each preparation awaits every available worker, and this one's drop waited for its blocked call.

## Fix

A blocked worker is unavailable (PL401), so a change that gives it nothing does not await it. One that needs it is abandoned after 10 s, as for a paused worker.

## Cost

None.

## Test

`test_blocked_worker_delays_no_change_that_gives_it_no_expert` in `tests/client/test_worker_state.py`.
