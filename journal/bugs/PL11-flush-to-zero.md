# PL11: a worker with flush-to-zero loses subnormal terms

## Found by

review of the history

## Symptom

After `torch.set_flush_denormal(True)`, an expert that does no arithmetic gave 0 where the reference has a subnormal number.

## Cause

The client multiplies by the weight on the expert's thread, in that thread's floating-point mode.

## Fix

`ComputeTerm` sets the default mode if the thread has another, and restores it.

## Cost

One read of a control register for each row.

## Test

`ComputesTermIndependentlyOfTheThreadsFloatMode`.
