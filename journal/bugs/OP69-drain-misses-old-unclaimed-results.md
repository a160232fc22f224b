# OP69: `drain` reports a dead machine with the only copy of an older unclaimed result as safe

## Found by

Independent testing of the operator's tools.

## Symptom

With `--copies 1`, a machine stalled during its `drain`, which succeeded. After its disk was replaced, an unclaimed result beyond `--retain-steps` was lost.

## Cause

As in OP44, the count of lost results omits such a result.

## Fix

If one of its machines is absent, `drain` succeeds only if the absent machines span too few machines, hosts or racks to hold all copies of a result.

## Cost

Otherwise it moves the experts and exits with 1, even if no such result exists. That includes each dead machine with `--copies 1`.
A result that an earlier fault had left with fewer copies is still not seen.

## Test

`test_dead_machine_with_an_old_unclaimed_result_is_not_safe_to_stop` in `tests/test_drain_safety.py`.
