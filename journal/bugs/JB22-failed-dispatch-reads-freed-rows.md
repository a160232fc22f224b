# JB22: the handle of a failed dispatch reads freed rows

## Found by

Independent testing of the clients.

## Symptom

A C++ process died of SIGSEGV when it destroyed the handle of a dispatch that had failed before its rows were sent.

## Cause

The error released `StepOptions::storage`, but the step kept its views of the unsent rows. Discarding the handle then copied them.

## Fix

`RankConnection::ReleaseStep` clears the views when the step does not continue.

## Cost

None.

## Test

`ClientTest.ReadsNoRowsOfFailedDispatchWhenItsHandleIsDestroyed`.
