# ST410: steps fail with `NO_CAPACITY` beside empty disks

## Found by

Independent testing of the storage, with real processes.

## Symptom

Each of 18 machines of one host had its own disk. Once 8 were full, every step of one rank failed.

## Cause

The search gave up on a host after 8 full machines, assuming that they share a file system.

## Fix

It gives up on a file system. The members report their device numbers with their inventories, and the root distributes an index for each machine.

## Cost

Up to 2 bytes for each machine in one notice of each epoch, and none if each host has one file system. Until that notice, a restarted machine assumes one for each host.

## Test

`DiskFaultTest.EmptyFileSystemsTakeTheCopiesOfManyFullOnesOfTheirHost`.
