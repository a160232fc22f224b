# ST401: after safe disk replacements, an expired result is reported as lost

## Found by

Independent testing of the storage, with real processes.

## Symptom

All disks were replaced, one at a time and each after a complete repair. A fetch that had raised `ResultExpired` then raised `ResultLost`.

## Cause

Only a receipt shows that such a result has expired, and receipts were not repaired.

## Fix

In each epoch, the tracker sends a rank's receipts to further members, until their holders satisfy the policy for copies.

## Cost

One more notice and inventory for each idle rank in each epoch.

## Test

`RetentionTest.ExpiredResultStaysExpiredWhileAllDisksAreReplaced`.
