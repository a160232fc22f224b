# PL21: `undrain` returns experts to a machine that has died meanwhile

## Found by

independent testing of placement changes and of the operator's commands

## Symptom

After a drain, another machine died and its experts got new hosts. `undrain` moved them back, and their tokens were refused.

## Cause

It repaired the earlier rows only if they named a machine that was still drained.

## Fix

It also repairs rows that leave an expert without a serving host. It installs them in as many changes as the workers' slots need.

## Cost

None.

## Test

`test_undrain_returns_no_expert_to_a_dead_machine` and `test_undrain_needs_only_one_spare_slot`.
