# NW570: restarted, drained machines evict a smaller serving cluster

## Found by

A test of the fix of NW320 with maintenance of most machines.

## Symptom

Three drained machines started without a link to the two that served, and took over. No step ran afterwards.

## Cause

The fix let any larger side take over, new processes after 10 s. That wait was meant for links that connect late, and does not help if a machine between the sides is off.

## Fix

Only a side that has been evicted takes over by its size, and only if it has no fewer undrained machines.

## Cost

A restarted side without a quorum waits, as in 0.5.0.

## Test

`RestartedSideWithoutAQuorumEvictsNoSmallerOne` in `MembershipTest`.
