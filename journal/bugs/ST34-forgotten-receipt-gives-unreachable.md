# ST34: an expired result is unreachable while a machine is absent

## Found by

Independent testing of the core.

## Symptom

A rank received a step and then left 1,500 steps unclaimed. While another machine was dead, a fetch of the first gave `ResultUnreachable`, and else `ResultExpired`.

## Cause

The cluster remembered 1,024 ranges of a rank's receipts. Without the receipt, it cannot tell this step from an unclaimed one whose only copy is on the absent machine.

## Fix

Beyond 1,024 ranges, only those that are older than `--retain-unclaimed` are forgotten. The others are separated by stored results, so they grow only with the stored data.

## Cost

16 bytes in each state record for each such gap. A rank's receipts must fit one message, so the old answer remains beyond 32,768 separate unexpired gaps of one rank.

## Test

`RetentionTest.ReceivedResultIsNotCalledUnreachableAfterManyUnclaimedSteps`.
