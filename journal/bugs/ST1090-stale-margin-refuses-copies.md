# ST1090: a stale margin makes every holder refuse a copy

## Found by

A test of this release's fix, on real processes.

## Symptom

27 nodes shared 400 MiB of free memory, and every durable step of one token failed: a holder asked for 444 MB for an index of 1 KB.

## Cause

The admission of [a copy's index](ST1008-index-of-results-kills-holders.md) added the credits of the host's other nodes as of its latest batch, when memory was ample. That value never expired.

## Fix

It expires with the credits, and applies only to memory that was reserved earlier.

## Test

`MemoryAdmissionTest.CreditsOfOtherNodesExpire`.
