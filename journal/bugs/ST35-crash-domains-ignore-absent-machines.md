# ST35: one crash cuts off all copies after another machine has left

## Found by

Independent testing of the core.

## Symptom

Machine 1 of `mesh:3x3x1` was drained and stopped. The status showed no under-replicated result, yet the crash of machine 3 made the results of rank 0
unreachable until it returned.

## Cause

The crash domains of ST27 were computed once, for the configured graph. An absent machine or link can make a machine an articulation point.

## Fix

They are computed for the members and live links of each epoch, as is the part that has priority in a takeover. The repair of ST31 then moves the copies.

## Failed attempts

With priority over a fast disk, as on a line, a repair that only added a crash domain blocked a node whose disk was stalled.

A search of the members alone, with all their links. A retest then made a result unreachable with a cut link and one crash.

## Cost

A fault in a ring or a small mesh makes repairs move more results, and backups travel farther meanwhile. While the only other crash domain
has a slow or full disk, results count as under-replicated, and `drain` waits. Each node searches the graph twice in each epoch.

## Test

`RepairTest.CrashAfterAnotherMachineHasLeftCutsOffNoResult`, `RepairTest.CrashWhileALinkIsDownCutsOffNoResult` and `RepairTest.CrashDomainOfABrokenRingWaitsForAFastDisk`.
Five tests of repairs expect the nearest machine as the target, which on a ring of four without one machine is now wrong. They run on the complete graph of
four machines, with their assertions unchanged. `test_host_that_connects_an_unfinished_drain_is_not_safe_to_stop` got its two adjacent copies
from this bug, and now gets them from a drain.

## Superseded

A fetch now reads from live non-members, so holders no longer depend on the graph. This fix is deleted, with the tests of its mechanism ([ST47](ST47-additional-copies-exceed-the-disk-bound.md)).
