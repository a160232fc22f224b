# OP78: `undrain` replaces an expert that was placed on the drained machine

## Found by

Independent testing of the fix of OP70.

## Symptom

A placement gave a drained machine expert 7, and a worker without a callback started for it. `undrain` gave it expert 0, and 92 of 700 tokens were wrong.

## Cause

`undrain` assumed that each drained machine's worker has the weights from before the drain.

## Fix

It assumes that only if the machine has no other experts now. Otherwise it refuses, and `--keep-placement` applies.

## Cost

None.

## Test

`test_undrain_gives_no_other_expert_to_a_worker_without_a_callback[0]` in `tests/test_drain_safety.py`.
