# JB1082: a failed small allocation on the caller's thread leaves a call half sent

## Found by

A test of the fixes of JB1020 and JB1033 on real processes.

## Symptom

After a `MemoryError` from `exchange`, the client read the freed batch, or its next step waited for the timeout.

## Cause

The exception left the session in the middle of sending the call.

## Fix

The caller's thread repeats allocations too while it changes the session. Waiting alone cannot help a caller that holds the memory itself, so the handler first unmaps a reserve of 2 MiB. A call is rejected before it changes anything unless that reserve exists.

## Cost

2 MiB of address space in each process with a client.

## Test

`ClientTest.RepeatsAFailedAllocationWhileTheCallerChangesTheSession`, which calls the handler. Only the reproducer exhausts a real limit.
