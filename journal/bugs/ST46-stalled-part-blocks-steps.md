# ST46: steps wait for, or fail beside, a part whose disks stall

## Found by

Independent testing of the fix of ST41.

## Symptom

On 4x4x6 with three interleaved racks and two stalled hosts, a step took 18-22 s instead of 0.02 s; ST41's fix caused that. On `mesh:2x2x3` with one stalled host, each step timed out; version 0.3.0 took 0.2 s.

## Cause

A backup tried each machine of the stalled part in turn. And its only replacement of a slow holder came from the same part, which was the same host and disk.

## Fix

After three full or slow holders, a backup leaves its missing parts to a repair; it still needs `--copies` synced holders. A replacement prefers another host. The backoff of a holder's reports no longer delays the report on a new copy.
That preference made a step time out if the other host stalled too. So a second and a third slow holder, on distinct hosts, are now replaced, each after its sync has waited 2 s.

## Cost

Such a step takes about 0.5 s, and its results are under-replicated until the repair. On `mesh:6x1x1`, each step waits while the stall lasts; version 0.3.0 delayed only the first. One of 12 took 2.65 s, for an unknown reason.
A step still times out if four holders in sequence stall, two of one host, or all of its initial ones.
It does in version 0.3.0 too, but that one selects other holders on a mesh: with the disks of machines 0 and 4 of `mesh:2x1x3` stalled, its step took 0.2 s.

## Test

`BackupDoesNotTryEachStalledDiskOfALargePart` and the two tests after it in `src/storage/replication/additional_copy_test.cc`. The change of the backoff has no test of its own.
`BackupIsConfirmedIfEnoughDisksAreHealthy` is an expected failure for the remaining timeouts.
