# ST10: dead bytes refuse steps on a disk of the documented size

## Found by

Independent testing of the storage.

## Symptom

On a disk for 10 steps, with 8 retained, every step failed with `NO_CAPACITY` from about the eleventh on, also after idle time.

## Cause

A reservation failed without reclaiming anything. Segments that were at least half live kept their dead bytes, and spare files stayed. Failed steps
expire nothing, so that never changed.

## Fix

A source that finds no holder keeps its rows and asks the root for a reclamation. Each member that is short of space then removes its spare files and
rewrites the segments with waste, and answers when the space is free, or after 2 s. The source tries again. All members take part, since those that
refuse need not be the ones with the waste. A compaction allocates its whole destination first, from half of the headroom, so machines cannot all stop
halfway. A tracker whose repairs find no space asks in the same way.

## Failed attempts

At first a machine gave up a segment when its one allocation failed. Eight machines with segments of 5 MB then competed for 5 MB of headroom, all
failed, and so did the step. Segments are now small in comparison with the headroom, and a failed allocation is repeated after a random delay.

## Cost

On a disk of 9.3 steps, steps of 17 MB took 0.1 to 0.8 s instead of 0.01 s (real processes on tmpfs, on a loaded host). A step that fits no disk fails
after at least two reclamations. Segments are at most 1/256 of a file system.

## Test

`DiskFaultTest.DeadBytesRefuseNoStep`, `BackupThatWaitsForSpaceIsNotConfirmed`, and `test_no_step_fails_on_a_disk_of_the_documented_size`, which
permits no failure.
