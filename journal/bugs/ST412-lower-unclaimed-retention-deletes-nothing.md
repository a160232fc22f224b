# ST412: lowering `--retain-unclaimed` deletes nothing for hours

## Found by

Independent testing of the operator's tools, with real processes.

## Symptom

After `configure --retain-unclaimed 2s` from `7d`, neither earlier nor later unclaimed results expired within 60 s.

## Cause

Time marks are rounded up to 1/64 of the period. Those of the old period lay in the future, and later steps were merged into them.

## Fix

A change of the period clamps the marks to the serving time, by which all their steps were decided.

## Cost

None.

## Test

`ResultRetentionTest.LowerUnclaimedRetentionAppliesToEarlierAndLaterSteps`.
