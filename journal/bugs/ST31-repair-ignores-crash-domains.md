# ST31: no repair restores the crash domains of a result

## Found by

Independent testing of the fix of ST30.

## Symptom

On a line, a step committed while one half was away, or a holder returned with an empty disk. The status then showed no under-replicated result, yet one
more crash made results unreachable.

## Cause

ST27 applied only to the choice of a holder. A tracker compared just the numbers of racks, hosts and machines, so two copies in one half were enough.

## Fix

A result in one crash domain counts as under-replicated, and is repaired, while the members have several. The copy that this makes surplus is dropped.

## Cost

Repairs after the return of a part. Where no two machines differ both in their host and in their crash domain, a result keeps one further copy.

## Test

`RepairTest.CopiesInOneHalfOfALineAreRepairedWhenTheOtherHalfReturns`.

## Superseded

A fetch now reads from live non-members, so holders no longer depend on the graph. This fix is deleted, with the tests of its mechanism ([ST47](ST47-additional-copies-exceed-the-disk-bound.md)).
