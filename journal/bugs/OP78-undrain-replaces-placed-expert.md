# OP78: `undrain` replaces an expert that was placed on the drained machine

## Found by

Independent testing of the fix of OP70.

## Symptom

A placement gave a drained machine expert 7, and a worker without a callback started for it. `undrain` gave it expert 0, and 92 of 700 tokens were wrong.

## Cause

`undrain` assumed that each drained machine's worker has the weights from before the drain.

## Fix

It assumes that only if the machine has no other experts now. Otherwise it refuses, and `--keep-placement` applies.

That leaves two cases open: a further `drain` removes the new expert before the `undrain`, or the placement gives the machine a subset of its earlier experts.

## Failed attempts

The switch to such a placement made it the one to restore. But `undrain` installs its own placement while the machine is still drained, and that could be
taken for an operator's: temporary replicas stayed, and workers that started with the original experts gave wrong tokens. It was also wrong for a worker
that had kept its original expert.

Left to try: reject each placement that gives a drained machine experts unless it is `undrain`'s, or record which experts a worker had when it attached.

## Cost

None.

## Test

`test_undrain_gives_no_other_expert_to_a_worker_without_a_callback` in `tests/test_drain_safety.py`. Its cases with a further drain are expected failures.
