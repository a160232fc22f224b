# ST8: an outcome expires up to 30 s early

## Found by

Independent testing of the core.

## Symptom

At high step rates, `get_outcome` stopped resolving a ticket after 9.5 minutes.

## Cause

A retention marker has the serving time of the tick before it, which is up to one interval of 30 s old.

## Fix

`MakeRetentionEntry` adds one interval.

## Cost

Outcomes stay up to 30 s longer.

## Test

`DecisionLogTest.KeepsOutcomeUntilTheTickAfterItsRetentionTime`.
