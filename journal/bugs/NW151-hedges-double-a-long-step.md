# NW151: hedges after false reports double the traffic of a long step

## Found by

An independent check on real processes: `bench --torus 4x4x4 --workload many_hot --link-rate 25Mbit --hidden 2048`, without faults, on 32 cores at a load average of 200 to 270.

## Symptom

Steps had load ratios of up to 4.07 where 0.98 is achievable, and 24 links a token instead of 11.7. That breaks P5; all results were right.
In seven alternating runs of three steps, each had a step above 1.4, while version 0.4.0 stayed below 1.1. Short pauses of single machines did not reproduce it.

## Cause

Machines that waited for a CPU were reported as unresponsive. Each shard may hedge 256 tokens at once, and a source had 293. A trace counted up to 16,439 hedges in a step of 18,752 tokens.
Hedges are routed without prices, so the busiest link grew more than the total.

## Fix

A step whose links need at least 100 ms plus 100 latencies has no hedges. Its new tokens still avoid the suspects, and those in flight wait for an answer or for the epoch.
In six simultaneous pairs of runs, the largest ratio was 1.16 with the fix and 2.96 without it. A shorter step can still be hedged almost whole. In ten simultaneous pairs of runs, the largest ratio was 1.2001 with this change and 4.74 without.

A probe's timeout is now also a whole recent step, without the earlier limit of 200 ms, so that a long step has few false reports. That change has no test of its own.

## Test

`HedgeTest.LongStepHasNoHedges`.
