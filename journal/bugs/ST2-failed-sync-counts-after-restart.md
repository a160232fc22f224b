# ST2: a copy whose sync has failed counts after a restart

## Found by

Review of the history.

## Symptom

On a file system without direct I/O, a node exited on a failed sync, restarted, and reported the copy, which was only in the page cache. A power loss
and the loss of the next disk then lost the result.

## Cause

Linux marks the pages of a failed sync clean and keeps them. Recovery read them, and the sync at the start had nothing to write.

## Fix

Files are opened with `O_DIRECT`. Where that gives `EINVAL`, the node rewrites each file in place before it syncs it. It then drops the file's cached
pages, for file systems that accept the flag and cache anyway. Checking the result of `fcntl(F_SETFL, O_DIRECT)` would not do: it succeeds on FUSE.

## Cost

Without direct I/O, each start writes all stored results once more.

## Test

`tests/storage/test_failed_sync.py`, on a FUSE file system that behaves so. The simulator's disk keeps such writes too, but it replaces the code that has this fix.
