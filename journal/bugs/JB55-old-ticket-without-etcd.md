# JB55: `get_outcome` resolves no old ticket on a host without a path to etcd

## Found by

Independent testing of the core.

## Symptom

A ticket that was more than 1,024 steps old raised `OutcomeUnknown` on such a host, although its steps committed.

## Cause

Only the result store's lookups went to the root (ST25).

## Fix

The queries of clients use the same finder.

## Cost

None.

## Test

`FaultScenarioTest.ResolvesArchivedOutcomeOnMachineWithoutAPathToEtcd`.
