# ST1056: readers behind a slow link block all fetches at a holder

## Found by

A test of this release's fix, on real processes.

## Symptom

A holder had 32 MiB to spare, and 80 fetches through a link at 10%. A fetch on its own machine timed out three times after 40 s.

## Cause

After the first fix of [JB844](JB844-concurrent-fetches-kill-holders.md), all reads waited in one queue while any link's queue was full.

## Fix

Reads wait only for the disk. Each link's queue drops what it cannot take.

## Test

`RowLimitTest.BoundsTheSender`.
