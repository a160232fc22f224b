# JB80: `synchronize` blames the peers for the client's own dead machine

## Found by

Independent testing.

## Symptom

A rank's machine died after a failed step and `synchronize`. Its calls timed out, and its next `synchronize` said that the other ranks had not resumed the job, although they had.

## Cause

After `synchronize`, a client learns the index of its next call only from its own machines. The message assumed that one of them serves.

## Fix

The message names the disconnected ranks. A paused or cut-off machine stays connected, so the message about the peers names that cause too.
Each call still takes its whole timeout and raises `OutcomeUnknown`: it has no index, so no step exists in which it could be reported lost. The peers do not wait, and the rank joins when its machine returns.

## Cost

None.

## Test

`test_synchronize_names_the_dead_machine_that_prevents_resuming` in `tests/client/test_python_restarts.py`.
