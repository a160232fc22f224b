# ST27: one crash cuts off all copies of a result

## Found by

Independent testing of the core.

## Symptom

On a line, a tree or any graph with an articulation point, one crash made results unreachable until the machine returned.

## Cause

A rank's holders were its machine and the nearest other one, which is the articulation point for a machine behind it.

## Fix

Crash domains (since ST39, the list of `ListContinuingParts`) group the machines that one crash removes from the part that continues, and a result's first two holders are in different groups
if any can be. The middle of an odd line holds no copies, since either half may continue. Racks and hosts keep their priority.

## Cost

On such graphs, backups travel farther, and gather on the machines next to an articulation point.
The groups were those of the whole graph until ST35.

## Test

`CrashDomainsTest` and `RepairTest.PartOfALineThatContinuesAfterACrashHasEveryResult`.

## Superseded

A fetch now reads from live non-members, so holders no longer depend on the graph. This fix is deleted, with the tests of its mechanism ([ST47](ST47-additional-copies-exceed-the-disk-bound.md)).
