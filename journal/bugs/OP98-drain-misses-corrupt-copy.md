# OP98: `drain` reports the dead holder of the last intact copy as safe

## Found by

Independent testing of the fix of OP69.

## Symptom

One holder of an old unclaimed result died, and the other's copy was corrupt. After a restart of the latter, `drain` of the dead one exited with 0.
With a new disk in it, the result was lost.

## Cause

The repair counted the result as lost, and was recorded as complete without a sole holder. The tracker forgot the result at its restart.

## Fix

If a report has a lost result while a repair is incomplete, the root logs `RepairResumed`. Each machine that has left since the last complete repair
then counts as a sole holder until it returns.

## Cost

One more log entry for each such repair. The lost result may be unrelated to the machine that `drain` refuses.

## Test

`test_dead_machine_is_not_safe_to_stop_if_the_other_copy_was_corrupt` in `tests/operations/test_drain_safety.py`.
