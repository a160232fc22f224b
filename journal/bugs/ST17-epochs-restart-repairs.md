# ST17: each epoch restarts a long repair

## Found by

Independent testing of the core.

## Symptom

While a link flapped every 1.5 s, a repair that needed 10 s never finished.

## Cause

The end of an epoch dropped all downloads and their partial copies.

## Fix

A download keeps its rows, and asks its holder for the rest in the next epoch. Each chunk names its first row and the holder's order of rows, so a
lost chunk or a restarted holder is noticed. A repair goes on without its request; the tracker's next one joins it, and otherwise the target reports
the copy by itself.

## Cost

12 bytes in each chunk.

## Test

`DiskFaultTest.FetchAndRepairContinueAcrossEpochs`.
