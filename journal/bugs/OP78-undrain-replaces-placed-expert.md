# OP78: `undrain` replaces an expert that was placed on the drained machine

## Found by

Independent testing of the fix of OP70.

## Symptom

A placement gave a drained machine expert 7, and a worker without a callback started for it. `undrain` gave it expert 0, and 92 of 700 tokens were wrong.

## Cause

`undrain` assumed that each drained machine's worker has the weights from before the drain.

## Fix

The registry records the experts of each worker without a callback: those of its machine when it first attached, plus those of later explicit placements.
On an emptied, drained machine they are the ones that `undrain` restores (see OP96), or its predecessor's if that had started for a placement during the drain.
The root abandons each computed placement that gives an attached worker another expert, and rejects a worker that got one while it was absent.
A further drain no longer adds experts to those that are saved for a drained machine.

## Failed attempts

`undrain` refused only if the machine had other experts at that time. It missed a subset of the earlier experts, and those that a further drain had removed.

The switch to such a placement made it the one to restore. But `undrain` installs its own placement while the machine is still drained, and that could be
taken for an operator's: temporary replicas stayed, and workers that started with the original experts gave wrong tokens. It was also wrong for a worker
that had kept its original expert.

## Cost

A log entry for each computed placement, and trailing fields of the snapshot with about the size of a placement. A rejected worker must start again.
Explicit placements stay unconditional, as documented: they assert that the workers have the weights.

## Test

`test_undrain_gives_no_other_expert_to_a_worker_without_a_callback` in `tests/operations/test_drain_safety.py`, and all of `tests/placement/test_static_workers.py`.
