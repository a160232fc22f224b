# NW1180: a step waits for a paused relay that only the backups of data threads pass

## Found by

A code review, and then the simulator.

## Symptom

A step of 0.02 s waited for the end of a pause of 0.5 s. Two earlier attempts on real processes had not shown it: a relay of tokens probes all links anyway, and so does one of the seal.

## Cause

A machine without state for a step probes only the ports that have taken its records. The prober read those of the node's connections, and never those of a plane.

## Fix

A plane reports its awaited ports with its counters, at most every 20 ms. The simulated step takes 0.04 s.

## Cost

A probe on a silent link that a plane has used.

## Test

`SingleRankHedgingTest.BackupsOfDataThreadsAvoidAPausedRelay`.
