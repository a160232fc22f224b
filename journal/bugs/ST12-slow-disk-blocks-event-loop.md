# ST12: an avoided disk blocks its node's event loop

## Found by

Independent testing of the storage.

## Symptom

One second after a frozen file system had been avoided as slow, all ranks waited 30 s, and the machine was evicted.

## Cause

The idle log replaced its large segments with small ones, and waited for the new file on the event loop. State records, compaction and the disk's
probe waited in the same way, and with `--no-fsync` the loop also did small writes itself.

## Fix

All of these only start an allocation, and go on when it is complete. A copy waits up to 2 s for its file, and the holder then refuses it as slow,
unless the source has no other holder. All writes are on the disk's thread.

## Cost

With `--no-fsync`, a small step waits for one more thread's wake-up.

## Test

`DiskFaultTest.AvoidedDiskWaitsForNoFile` and `HolderThatCannotCreateAFileIsReplaced`.
