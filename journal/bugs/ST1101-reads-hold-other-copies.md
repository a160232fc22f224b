# ST1101: a read holds the rows of all copies between its own

## Found by

`check-history limits`, the seeded run under limits.

## Symptom

Seeds 56 and 62 ended a holder in a compaction and in a read, with small rows of many copies.

## Cause

The log reads adjacent records in one piece, with what lies between them, and keeps all pieces until the last. Among the interleaved rows of many copies, a window or a compaction's batch spanned that many times its size.

## Fix

A window ends once its gaps have three times its size. A compaction's batch is one range of 1 MiB of the file, whichever copies it has.

## Cost

A copy that is interleaved with more than three others needs more round trips for the same reads.

## Test

`CopyStoreTest.ReadOfInterleavedRowsSpansFewTimesItsBudget`.
