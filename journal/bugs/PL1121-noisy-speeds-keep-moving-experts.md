# PL1121: the rebalancer never settles if workers are slow in turn

## Found by

Independent testing on a loaded host. It was reproduced with the rebalancer's driver, and not on real processes.

## Symptom

Six workers of varying speed caused about 250 placement changes in 2,500 steps of steady traffic.

## Cause

Each newly slow host started a search of all layers at once, and that search moved hot experts off it.

## Fix

A search starts, and counts a host as slow, only if that has lasted for a number of steps. The number begins at one, and doubles with each such search, up to 1,024.

## Cost

After ten such searches, a worker that stays slow keeps its experts for 1,024 steps, until the root changes. Routing avoids it at once, where its experts have replicas.

## Test

`RebalancerTest.WorkersThatAreSlowInTurnSoonMoveNothing`.
