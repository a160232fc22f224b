# ST30: surplus copies fill a disk of the documented size

## Found by

Independent testing of the core.

## Symptom

After two machines had restarted one after the other, every step failed with `NO_CAPACITY` on a disk for 10 steps, with 8 retained.

## Cause

The copies of a repair stayed when the original holder returned. A reclamation frees only dead bytes, and a failed step expires nothing.

## Fix

A tracker has a copy dropped if the others cover as many racks, hosts, machines and crash domains, up to `--copies`, both with and without the drained
machines. Each remaining holder first reads its copy from the disk, checks it and syncs it. The requests end with their epoch, and a result has one
removal at a time, so two removals cannot count on each other's copies.

A step that finds no space has the members reclaim some. Each answers only once its tracker has tried its removals, and that counts as freed space, so the step tries again.

A copy can now move within an epoch, so one round of all members no longer proves that none exists. A fetch asks the tracker once more at its end.

## Cost

A machine's return makes the holders read each repaired result once. If it leaves again, the repair is repeated. A step
on a nearly full disk waits for the removals. `RepairRequest` has a further field.

## Test

`SurplusTest`, with `BackupWaitsForTheSpaceOfSurplusCopies`.
