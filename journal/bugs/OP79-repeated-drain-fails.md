# OP79: `drain` fails for machines that were drained and then stopped

## Found by

Independent testing of the fix of OP69.

## Symptom

`drain --machines 6-7` succeeded, and both stopped. Its repetition exited with 1: they "may have all --copies=2 of unclaimed results". Nothing is lost.

## Cause

OP69 counts all absent machines, and the log does not say whether a machine's drain had finished before it left.

## Fix

Open, and not attempted. Exempting drained machines would undo OP69, whose machine is drained too. A record of a finished drain would have to end whenever
fewer than `--copies` members are in service, since drained ones then take copies again.

## Test

`test_drain_can_be_repeated_after_the_machines_have_stopped` in `tests/test_drain_safety.py` is an expected failure.
