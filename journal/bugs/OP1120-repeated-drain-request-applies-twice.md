# OP1120: a drain request that is repeated through another node applies twice

## Found by

Reading the code. It was not shown on real processes.

## Symptom

A request that a slow node forwarded after the command had moved on could undo a later `undrain` or `drain`.

## Cause

The root identified a `DrainRequest` by the forwarding node and that node's counter.

## Fix

The command draws a random id, as for placements and settings.

## Test

`PlacementChangeTest.DrainRequestThatAnotherNodeRepeatsChangesNothing`.
