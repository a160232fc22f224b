# OP402: `--retain-steps 0` deletes nothing, and misleads `drain`

## Found by

Independent testing of the operator's tools, with real processes.

## Symptom

After `configure --retain-steps 0`, results stayed until the next commit, and `drain` called the only holders of an unclaimed one safe.

## Cause

The first recent step was read from the window, and stayed as it was when that became empty. The steps were then recent, but not listed.

## Fix

The first recent step follows the last removed one. `drain` no longer depends on it (OP401).

## Cost

None.

## Test

`ResultRetentionTest.LimitOfZeroAppliesWithoutACommit`.
