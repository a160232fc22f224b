# NW13: a report blames the placement although 1.2 is achievable

## Found by

Review of the history.

## Symptom

A step with a load ratio of 1.21 and an achievable ratio of 1.15 had `load_promise_cause` `placement`.

## Cause

`FindCauseOfMiss` first asked whether routing was within 10% of the optimizer, and only then whether 1.2 was achievable.

## Fix

It names routing whenever the optimizer reaches 1.2. Without the optimizer it names the placement only if the lower bound exceeds 1.2.

## Cost

None.

## Test

`StepRecordTest.BlamesPlacementOnlyIfNoRoutingKeepsTheLoadPromise`.
