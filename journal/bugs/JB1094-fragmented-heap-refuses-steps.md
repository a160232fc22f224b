# JB1094: an idle node with a fragmented heap refuses every step

Open.

## Found by

`check-history limits --seed 1222 --faults 8`, in two of three runs. Seed 105 had the same symptom once.

## Symptom

A node with about the lowest `RLIMIT_DATA` at which it starts had been the source of 32 pipelined steps. It then refused each step of two tokens, although about 13 MB of its heaps were free.

## Cause

No admission takes the last 8 MiB, which are for the next regions of the pools. Free heap counts towards them only in the main arena, and only in blocks that can hold a region.

## Why it is open

No fix was built. Counting the smaller blocks, or waiving the margin for a small step, would admit a step whose first region ends the node. A fix needs pools that can use smaller regions.
A higher limit or a restart of the node ends the refusals.

## Test

Seed 1222 of `test_no_process_exits_at_the_lowest_limits`, which only `--runxfail` runs.
