# NW415: steps with idle time between them are not hedged

## Found by

A fault test on real processes.

## Symptom

If steps of 10 ms are 0.5 s apart, one beside a paused relay takes 0.65 s.

## Cause

The prober took the interval between outcomes as a step's time, which is its least timeout.

## Fix

It takes the shorter of that interval and the duration in the outcome or the summary. A machine's own waiting time would not do: a relay waits only briefly in a long step. On 32 quiet cores, in three runs alternating with 0.5.0, the step took 15-18 ms instead of 0.63 s.

## Cost

Spaced steps now have probes.

## Test

`SingleRankHedgingTest.IdleTimeBetweenStepsDoesNotDelayHedges`. Only `--runxfail` runs the case on real processes, in `tests/network/test_open_routing_bugs.py`.
