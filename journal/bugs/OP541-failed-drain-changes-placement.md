# OP541: a failed `drain` or `undrain` leaves a changed placement

## Found by

Independent testing of the operator's tools.

## Symptom

If the workers have no free slot, the command needs two placement changes. When a `load_fn` raised in the second, the command exited with 1, but the first had dropped replicas for good. After `undrain`, a machine that was still drained could be the only host of experts.

## Cause

`InstallPlacement` applied the changes one by one, and nothing reverted the completed ones. `drain` then ended the drain, with which the root forgets the earlier placement.

## Fix

`InstallPlacement` reverts its own changes after a failure, so `place --apply` does too.

## What remains

The reversal needs loads too. If a full worker can load nothing, it cannot regain the replica that it had to drop before its first load, and nothing shows that earlier.
The machines then stay drained, the message says that a part of the placement is in use, and `undrain` restores the earlier one once loads work.

No order of the changes avoids that. Take a cluster whose loads work and one whose loads fail, both with full workers. They look alike until the first load, which needs a slot, and so a drop. Only refusing both drains would keep the second unchanged.

## Cost

A command can end up to 10 s after its `--timeout`.

## Test

`tests/placement/test_failed_changes.py`. Its expected failure shows what remains.
