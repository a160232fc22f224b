# ST4: an idle node counts the copies of deleted files

## Found by

Independent testing of the storage and of the operator's tools.

## Symptom

After the data directory of an idle node was deleted, the status showed no under-replicated result, and the loss of the next disk lost results.

## Cause

The only check of the path followed a write, and covered only the file being written.

## Fix

Every second, the writer's thread checks the inode of its current file and the existence of up to 64 segments, in turns. The node stops if one is
gone.

## Cost

One wake-up a second on each node.

## Test

`FileDiskTest.IdleDiskFailsAfterItsDirectoryIsRemoved` and `IdleDiskFailsAfterASegmentOfAnEarlierProcessIsRemoved`.
