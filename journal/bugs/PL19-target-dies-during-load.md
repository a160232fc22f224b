# PL19: a change switches although the new host's worker has died while loading

## Found by

independent testing of placement changes

## Symptom

`drain` reported safe, and the moved expert's tokens were refused.

## Cause

A machine without a worker counted as loaded.

## Fix

A machine is not loaded while the log has a worker whose connection is gone. The root does not switch if a served expert would be left only
with workers that have left since Prepare. It abandons a computed request after a second, and an explicit one at its
deadline, so that it can survive a restart.

## Cost

None.

## Test

`AbandonsComputedChangeIfTheNewHostsWorkerDiesDuringItsLoad`, `ExplicitChangeAwaitsTheNewHostsWorkerIfItDiesDuringItsLoad` and
`ClosedWorkerIsNotLoadedUntilTheLogHasDetachedIt`.
