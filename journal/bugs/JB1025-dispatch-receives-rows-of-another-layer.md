# JB1025: a dispatch returns a dead peer's rows of another layer and label

## Found by

Review of the code, and independent testing on real processes.

## Symptom

A rank dispatched layer 1 and died. The others dispatched layer 0, received its rows for experts that they do not host, and committed.

## Cause

Calls are compared in the reports that lead to the barrier, and a lost rank has no report. Its tokens had already reached their hosts' clients.

## Fix

The end of a dispatch names the ranks that its barrier has not awaited, and the client refuses their requests. So a caller gets only rows of calls that were compared with its own.

The label in each step's tag would also separate them, but adds 8 bytes to the frames of all steps.

## Cost

One field of `DispatchComplete`. A rank that is lost before the barrier contributes no rows, also if its call was right.

## Test

`test_dispatch_receives_no_row_of_a_peer_that_is_lost_before_the_comparison` in `tests/client/test_python_model_identity.py`.
