# PL1065: a busy worker with invalid rows confirms the return of an expert late

## Found by

Independent testing of the fix of PL1029, which caused it, on real processes.

## Symptom

A change that returned an expert to a saturated worker took 2 to 10 s, and timed out at 20 s in 2 of 14 runs.

## Cause

The load's probe waited behind those that invalid rows had caused, and the reply waited for all of them. Such rows could also keep a recovery from ending.

## Fix

A load's probes go first, and its reply waits only for those. Failed calls add no probe during a recovery. The reported case now takes 2 s, against none before probes existed.

## Test

The two tests in `src/client/library/failure_tracker_test.cc`.
