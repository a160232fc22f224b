# JB20: `get_outcome` waits behind its own thread's open handle

## Found by

Review of the history.

## Symptom

The second of two overlapped dispatches timed out, and `get_outcome` for it waited until its own timeout.

## Cause

Outcomes are in order, and the first step needed the same thread's combine.

## Fix

For an undecided call of its client, `get_outcome` discards the thread's earlier handles, like every other wait for an outcome.

## Cost

None.

## Test

`test_get_outcome_discards_the_earlier_handle_of_its_thread` in `tests/client/test_python_dropped_handles.py`.
