# ST39: one crash cuts off all copies while whole branches are drained

## Found by

Independent testing of the fix of ST37, which had widened it.

## Symptom

Machine 0 had the branches 1-3, 4-5 and 6-7, and the last two were drained. The status showed no under-replicated result, yet the crash of machine 1
made the results of ranks 2 and 3 unreachable until it returned.

## Cause

The crash domains were one partition of the members, computed without regard to drains and disks. If only one domain had usable machines,
the copies were placed as if no crash could split the graph.

## Fix

`ListContinuingParts` and `ListPartsAfterGroupCrashes` replace the partition: they list each part that may continue after one crash.
`SelectHolder` searches the usable machines for holders such that each part has one. If none exist, the parts of a machine's crash have priority.

## Failed attempts

Computing the partition again for the undrained machines was rejected unbuilt. It would miss full and slow disks, which differ from one backup to the next.

## Cost

On a graph that one crash can split, each node keeps a bitmap for each part, and each selection of a holder scans them.

## Test

`test_crash_beside_drained_branches_cuts_off_no_result`, and `RandomGraphTest`, which compares the policy with an exhaustive search
under drains, full and slow disks, cut links and absent machines. It replaces the two random tests of the partition.

## Superseded

A fetch now reads from live non-members, so holders no longer depend on the graph. This fix is deleted, with the tests of its mechanism ([ST47](ST47-additional-copies-exceed-the-disk-bound.md)).
