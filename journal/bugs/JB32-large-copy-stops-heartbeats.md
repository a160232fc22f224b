# JB32: a large copy stops a healthy worker's heartbeats

## Found by

Independent testing of the clients.

## Symptom

While a worker submitted 1.9 GB of padding, another job's tokens were refused.

## Cause

The client copied the unsent rows, or the unsent terms of a combine, under the lock that its heartbeats need.

## Fix

Once a rank has all of its results, zeros replace its unsent rows. Terms are copied in parts of 8 MiB, between which the lock is free, and
releasing a step copies only the rows of one message. Discarding a dispatch before its upload has ended still copies its rows at once.

## Cost

0.1 ms for each 8 MiB of a combine that do not fit the shared memory.

## Test

`ClientTest.SendsZerosForPaddingWithoutReadingItsRows` and `MessageStreamTest.CopiesBorrowedBytesInBoundedParts`.
