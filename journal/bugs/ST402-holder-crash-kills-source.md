# ST402: the crash of a holder kills the source

## Found by

Independent testing under memory limits, with real processes.

## Symptom

A holder was killed during a step of 20,000 tokens. The source, which had room for the step, exited with `std::bad_alloc`.

## Cause

It queued all rows for the new holder on a link at once.

## Fix

All rows pass through the holder's window; see [flow control](../backup-flow-control.md).

## Cost

See there.

## Test

`FlowControlTest.NewHolderGetsTheMissingRowsOneWindowAtATime`.
