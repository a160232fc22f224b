# OP1057: concurrent `undrain` commands leave a machine without its experts

## Found by

Independent testing on real processes.

## Symptom

Four `undrain` commands for different machines all exited with 0. In about one trial of 30, one machine was in service without experts.

## Cause

`undrain` installs the placement, and then ends the drain. In between, another one still found that machine drained, and emptied it again.

## Fix

If it has seen other drained machines, `undrain` installs the placement once more after it has ended the drain. From then on, the root rejects each change that assumes the machine to be drained.

## Cost

One more request in that case, which usually changes nothing. Like any change, it waits for the dispatches from before the previous one.

## Test

`test_overlapping_undrains_restore_the_placement` in `tests/placement/test_placement_commands.py`.
