# PL14: a resumed root repeats an ended request

## Found by

independent testing of placement changes

## Symptom

The root was paused during a change of its rebalancer. When it resumed after 70 further changes, it installed that old placement again.

## Cause

A node repeats its requests in each epoch, and the log remembers only the latest 64 results.

## Fix

The rebalancer's request names the version that it assumed, so a repetition is abandoned. A client's request ends with its connection, which
the client closes after 5 s without an answer.

## Cost

None.

## Test

`AbandonsComputedRequestWhoseBasisHasChanged`.
