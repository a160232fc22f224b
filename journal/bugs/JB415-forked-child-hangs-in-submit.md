# JB415: a forked child with its own connection hangs in `submit`

## Found by

A test that forks during steps.

## Symptom

About 1 child of 150 never returned from its first large `submit`.

## Cause

It inherited the mutex of a memory pool while another thread held it.

## Fix

All pools have one mutex, which a fork waits for. That also covers a child that frees an inherited result.

## Cost

The clients of one process share that mutex, for allocations of 128 KiB or more.

## Test

`MemoryPoolTest.ServesAChildThatIsForkedWhileAnotherThreadAllocates`.
