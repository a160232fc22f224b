# ST563: a holder with a slow disk and little memory restarts a copy forever

## Found by

A review of the memory bounds, and then a test on real processes with a throttled disk.

## Symptom

With 48 MiB to spare and a disk of 40 MiB/s, the only holder wrote 480 MiB for a copy of 20 MiB, and the step timed out. Release 0.5.0 committed it in 0.55 s.

## Cause

When the rows behind a backlog fitted no memory, the holder dropped the whole copy. The source began again at the first row, with the same window.

## Fix

The holder keeps its rows, and discards only those that do not fit. After the backlog it sends its token bitmap, as after an inquiry, and the source sends the missing rows. Each backlog stores at least 1 MiB.
A holder whose disk stalls is replaced through its seal, like one that has memory. The step now takes 0.57 s, and the holder writes 20 MiB.

## Cost

A discarded row crosses the links again: at the minimum, up to a window of 16 MiB for each backlog.

## Test

`FlowControlTest.HolderWithoutMemoryCompletesACopyOverManyBacklogs` in `src/storage/replication/flow_control_test.cc`.
