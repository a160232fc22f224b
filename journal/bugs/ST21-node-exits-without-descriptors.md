# ST21: a node without free descriptors exits

## Found by

Independent testing of the inputs.

## Symptom

Idle connections used all file descriptors of a node, which exited at its next new segment.

## Cause

Connections could take every descriptor, and the disk's threads treated `EMFILE` as a failure of the disk.

## Fix

The listeners for clients and administration leave the last 32 descriptors below the current limit. The disk's threads wait for a descriptor, so a
good copy is never taken for a missing one.

## Cost

Three system calls for each accepted connection.

## Test

`test_idle_connections_leave_a_node_the_descriptors_for_its_files` and `FileDiskTest.ThreadsWaitForAFreeDescriptor`.
