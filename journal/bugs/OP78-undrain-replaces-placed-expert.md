# OP78: `undrain` replaces an expert that was placed on the drained machine

## Found by

Independent testing of the fix of OP70.

## Symptom

A placement gave a drained machine expert 7, and a worker without a callback started for it. `undrain` gave it expert 0, and 92 of 700 tokens were wrong.

## Cause

`undrain` assumed that each drained machine's worker has the weights from before the drain.

## Fix

The switch to such a placement makes it the one that `undrain` restores, with the experts of the other drained machines added. If a drained machine
still has experts that the saved placement lacks, `undrain` makes no assumption about its worker, and refuses.

## Failed attempts

That refusal alone. A further `drain` removed the new expert first, and the tokens were wrong again.

## Cost

After such a placement, `undrain` no longer returns to the one from before the drain.

## Test

`test_undrain_gives_no_other_expert_to_a_worker_without_a_callback` in `tests/test_drain_safety.py`.
