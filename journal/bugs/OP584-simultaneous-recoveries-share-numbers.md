# OP584: recoveries from two members in the same second share step numbers

## Found by

A test of the fix of OP150, with `recover` in a parallel shell.

## Symptom

Both printed the same next step, and both branches acknowledged it.

## Cause

A number that followed the clock ignored the member.

## Fix

Every recovery starts in its member's partition.

## Cost

A member that has missed a recovery from one with a higher index needs a second `recover` more often.

## Test

The case without a common recovery in `LogWriterTest.RecoveriesFromDifferentMembersShareNoStepOrJobNumber`.
