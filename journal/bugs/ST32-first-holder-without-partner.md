# ST32: both copies begin in one crash domain if the hosts are unequal

## Found by

Independent testing of the fix of ST31.

## Symptom

On `mesh:8x1x1` with hosts of 6 and 2 machines, a crash directly after the acknowledgement made a result unreachable. Under plain load, the status was
critical, since each result waited for a repair.

## Cause

The rank's own machine was the first holder, although no other machine differed from it in both its host and its crash domain.

## Fix

The first holder is one that has such a partner, if any has.

## Cost

Such a rank sends both of its copies over links.

## Test

`HolderPolicyTest.FirstHolderLeavesASecondInAnotherHostAndCrashDomain`.
