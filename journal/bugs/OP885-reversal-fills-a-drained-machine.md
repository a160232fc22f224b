# OP885: the reversal of a failed command makes a drained machine an only host

## Found by

Independent testing of a fix, on real processes.

## Symptom

An `undrain` had emptied a spare machine with its first change. A `drain` of that machine then said that it was safe to stop. The second change failed, and the reversal moved an expert back to it.

## Cause

The fix of OP541 compared only the placement before it reverted. A drain of an empty machine changes no placement.

## Fix

A reversal fails if it would give an expert to a drained machine other than the command's own. The root checks the drained machines of each change, so a later drain repeats that test.

## Cost

Such a command leaves its first change, and says so.

## Test

`test_reversal_gives_no_expert_to_a_machine_that_was_drained_meanwhile` in `tests/placement/test_failed_changes.py`.
