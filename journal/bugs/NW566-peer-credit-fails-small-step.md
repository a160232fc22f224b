# NW566: the credits of other nodes fail a small step

## Found by

A review of the memory bounds, and then a test on real processes under a limit on their address space.

## Symptom

A node's limit fell to 80 MiB during a step with 4 MiB of results. The step failed, and said that it needed 117 MB. Release 0.5.0 completed it.

## Cause

A node keeps free what the host's other nodes may allocate without a measurement. It required that also of a limit that applies only to its own process.

## Fix

Those credits count only against the host's memory, and against control groups with more than one process.
If such shared memory falls below the credits during a step, the step still fails, since the other nodes may use them.

## Cost

One more measurement before a step would fail.

## Test

`MemoryAdmissionTest.CreditsOfOtherNodesCountOnlyAgainstSharedMemory` in `src/dataplane/api/memory_admission_test.cc`.
