# NW802: restarted, drained machines evict the serving cluster if they are a majority

## Found by

Independent testing of the fix of NW570, on real processes.

## Symptom

On a ring of 9, machines 2-8 are drained and stopped. Machines 3-7 start before 2 and 8, and evict 0 and 1. Each later step fails. Version 0.5.0 does the same.

## Cause

The second clause of `HasQuorum` counted drained machines.

## Fix

A majority of all machines is a quorum only if it is also one of the undrained machines. Any other majority takes over like an evicted side: by its size if it has no fewer undrained machines, or once the log is idle.
The change only removes immediate takeovers, so the sides of NW800 cannot alternate.

## Cost

If the last members are dead, a mostly drained majority serves after about 20 s, and not at once.

## Test

`DrainedMachinesTest.RestartedMajorityTakesOverOnlyFromDeadMembers`.
