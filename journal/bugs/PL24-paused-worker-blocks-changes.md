# PL24: a paused worker blocks every placement change

## Found by

independent testing of placement changes

## Symptom

With one worker stopped by a signal, the rebalancer's repair of that worker's own experts, and `drain`, waited until their timeouts. A
worker whose first load had failed vetoed every change.

## Cause

A Switch needed the reply of every attached worker.

## Fix

An unavailable worker that gains no expert counts as prepared. A paused one that gains an expert fails the change after 10 s. So does one
that would become the last host of an expert that is served.

## Cost

The `placement_fn` of a paused worker cannot veto a placement that gives it nothing new.

## Test

`ChangeAwaitsPausedWorkerOnlyIfItGainsAnExpertAndOnlyForTenSeconds` and `WorkerWhoseFirstLoadFailsPreventsNoChangeOfOtherMachines`.
