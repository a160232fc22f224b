# JB43: a joiner waits for good if all of its peers are paused

## Found by

Reading the code, beside [JB14](JB14-paused-peer-after-synchronize.md).

## Symptom

A restarted process joined a job whose other process was paused. All of its calls raised `OutcomeUnknown`, and the paused one kept its rank.

## Cause

Only a peer's call announces a join, so no step could time out.

## Fix

A joiner gives its node the timeout of its waiting call. When that expires, the root fails the job's next call if the clients of all active
ranks are silent, which loses them. A peer that is only idle loses nothing.

## Cost

None.

## Test

`test_joiner_replaces_a_job_whose_other_clients_are_paused` in `tests/client/test_python_restarts.py`.
