# OP1066: `down --if-safe` counts the copies of a drained machine

## Found by

Independent testing of the fix of OP1059, on real processes.

## Symptom

After a drain, one of the two other holders failed. During the repairs, `down --if-safe --remove` succeeded on the second. The removal of the drained host then lost all results.

## Cause

A drained machine now keeps its copies, so those results were not under-replicated, although they needed a repair.

## Fix

While repairs are pending, a drained member counts like one that the stop would disconnect: the command waits, and then refuses.

## Cost

Beside a drained machine, no other host is safe to stop during repairs.

## Test

`StopEffectsTest.CopyOnADrainedMachineMakesNoStopSafe`.
