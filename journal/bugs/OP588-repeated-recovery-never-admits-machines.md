# OP588: after a missed recovery, no repetition of `recover` admits the machines

## Found by

Independent testing of the fix of OP150, on real processes.

## Symptom

One member missed two recoveries, and was then recovered twice. Both branches had epoch 70,000,001. A node of the first exited after each further recovery.

## Cause

Recoveries from all members skipped to the same epochs. A recovery keeps the history of epochs, so the other record with that number stayed in it.

## Fix

A recovery adds 1,250,000 epochs for each index of its member. Two disks of one member still share epochs, as they share steps (OP150).

## Failed attempts

Forgetting the history at a recovery was rejected, and not built: it is the only check that stops a node from a branch with the same step numbers.

## Cost

A recovery from a member with a lower index that has missed another one has a lower epoch for up to 29 days, and must then be repeated.

## Test

`LogWriterTest.RecoveriesFromDifferentMembersShareNoEpoch`.
