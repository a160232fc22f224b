# OP805: a repeated `drain` says that drained machines stay in service

## Found by

Independent testing of the fix of OP562, on real processes.

## Symptom

The first `drain` of a dead host failed and left it drained. The host returned, and the repetition said "stay in service".

## Cause

`Drainer::Drain` reverts only `newly_drained`, but its message names all machines.

## Fix

Open. The message should name those that stay drained.

## Cost

None.

## Test

None in the suite.
