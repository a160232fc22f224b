# ST1032: a node that does not know of its eviction serves a released result

This is open, as a limit. The rows are the step's own.

## Found by

A test of a lead from reading the code, on real processes. Version 0.5.0 has it too.

## Symptom

A node is paused and evicted, and `release` returns. A later fetch reaches that node just after it has resumed, and gets the rows instead of `ResultExpired`, in 2 to 5 of 8 attempts.

## Cause

A fetch asks the rank's own machine first, which answers from its copy and its log.

## Why it has no fix

Take a machine with a copy that reaches neither the other machines nor etcd. Either the others have crashed, and then P4 requires it to serve the fetch ([ST409](ST409-fetch-waits-for-dead-tracker.md)), or they have continued without it and released the result.
It cannot tell these apart. A release could instead wait for every holder, but then one dead machine would keep the space of all its results on the live disks.

Asking the root first after a pause was considered. It shortens the interval, but within milliseconds the resumed node has lost its links and is in the state above.

## Test

The expected failure in `tests/storage/test_release_during_eviction.py`, which only `--runxfail` runs.
