# JB1170: the simulator knows no cause for a mismatch at a non-durable job's first start

## Found by

The simulator's campaign: seed 601854.

## Symptom

"Nothing explains" a `MODEL_MISMATCH`.

## Cause

It is [JB822](JB822-checker-misses-two-workers-at-a-start.md) in a job whose own node decides. The successor's attachment had reached etcd 0.8 ms earlier, but neither that node nor the successor, so the call was concurrent with it.
A step may fail while two workers without a `model_id` are attached.

## Fix

The checker accepts the failure for a job that has no model and has never started, if the log had workers of two models within the 100 ms by which it lets a node lag.

## Cost

None.

## Test

`FaultScenarioTest.FailsTheFirstStartOfANonDurableJobBesideTwoUnnamedWorkers`. The seed no longer reaches that state, and no test covers the allowance for a lagging node.
