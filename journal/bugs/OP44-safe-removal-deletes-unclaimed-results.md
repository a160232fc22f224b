# OP44: `down --if-safe --remove` deletes the last copy of unclaimed results

## Found by

Independent testing of the operator's tools.

## Symptom

A crashed node had the last copy of unclaimed results beyond `--retain-steps`. The status counted no lost result, and `down --if-safe --remove` on its
host deleted them.

## Cause

The command took a count of zero as proof. The count omits such results if their tracker did not know them, and the first tracker is the dead machine
itself.

## Fix

With `--remove`, the command refuses while any machine of the host is not a member. OP69 covers `drain`.

## Cost

Start the host's crashed nodes before such a removal.

## Test

`test_host_with_a_dead_machine_is_not_safe_to_remove` in `tests/operations/test_stop_checks.py`.
