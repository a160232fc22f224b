# OP540: an interrupted `configure` overrides a later one

## Found by

Independent testing of the operator's tools, with real processes.

## Symptom

While etcd stalled, `configure --retain-steps 10` was interrupted, and `--retain-steps 1000` then exited with 0. In about half of the trials the cluster used 10, and deleted results.

## Cause

The root proposed the waiting changes in the order of their random ids.

## Fix

It proposes them in the order of their arrival. A node already discards the request of a closed connection, so no later epoch repeats it.

## Cost

None. A request that is still on a link when a later command reaches the root from another host can follow that one.

## Test

`SettingsChangeTest.RequestsInOneBatchApplyInTheirOrder`.
