# JB50: a survivor's first step in its peers' next job fails with `MISMATCH`, not `JOIN`

## Found by

A campaign of the simulator.

## Symptom

A client outlived its job, and entered its peers' next one in the middle of its pass. A third rank was late. The step failed with `MISMATCH`, although no
caller had passed a wrong layer, and the message did not name the late rank.

## Cause

Such a call fails with `JOIN` once the job starts, so its node's report has no shape (JB29). Its answer to the root's inquiry still had one.

## Fix

The answer says that the call needs a join, and the diagnosis does not compare its shape. The step fails with `TIMEOUT`, and the next one with `JOIN`.

## Cost

One more field in `CallProgress`.

## Test

`DiagnoseWaitTest.IgnoresTheLayerOfACallThatNeedsAJoin`.
