# PL1065: a busy worker with invalid rows confirms the return of an expert late

## Found by

Independent testing of the fix of PL1029, which caused it, on real processes.

## Symptom

A change that returned an expert to a saturated worker took 2 to 10 s, and timed out at 20 s in 2 of 14 runs.

## Cause

The load's probe waited behind those that invalid rows had caused, and the reply waited for all of them. Such rows could also keep a recovery from ending.

## Fix

A load's probes go first, and its reply waits only for those. Failed calls add no probe during a recovery.

That first fix still took 16 s in 4 of 8 further runs: the expert had a probe in each of 12 layers, and each waited for a long batch. A turn of probes now lasts as long as the latest batch. Ten runs then took at most 0.5 s.

## Cost

While probes are queued, a busy worker gives them up to half of its time, or one slow probe for each batch.

## Test

The two tests in `src/client/library/failure_tracker_test.cc`. The length of the turns has no test, since it would assert a speed.
