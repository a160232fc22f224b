# OP541: a failed `drain` or `undrain` leaves a changed placement

**Open.**

## Found by

Independent testing of the operator's tools.

## Symptom

If the workers have no free slot, the command needs two placement changes. When a `load_fn` raises in the second, the command exits with 1, but the first has dropped replicas. After `undrain`, a machine that is still drained can be the only host of experts.

## Cause

As read from the code: `InstallPlacement` applies the changes one by one, and neither `Drainer::Drain` nor `Undrain` reverts the completed ones.

## Test

`test_command_that_fails_in_its_second_change_keeps_the_placement` in `tests/placement/test_open_placement_bugs.py`, an expected failure.
