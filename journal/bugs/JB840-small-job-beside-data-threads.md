# JB840: with data threads, a small job loses its turn on a busy emulated link

**Open.**

## Found by

A test of latency on real processes.

## Symptom

Beside another job's backups on a link at 10% of 800 Mbit/s, a high-priority step of 8 tokens takes 0.24 to 0.47 s with two data threads, and 0.025 s with one. Version 0.5.0 has it too.

## Cause

Jobs take turns within one queue. A small batch stays on the node's own connection, which shares the link's token bucket with those of the planes.
Unless its backlog is below 1.5 ms of the link, it needs as much credit as they do, and whichever thread asks first takes all of it.

## Attempt

None was built. Making the node's connection always urgent would let a stream of small steps, a fetch or a repair starve the planes. A fix needs the jobs' turns in the shared bucket.

## Test

`RateLimiterTest.SmallStepGetsAShareBesideTheBacklogOfAnotherThread`, an expected failure.
