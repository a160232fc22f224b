# NW802: restarted, drained machines evict the serving cluster if they are a majority

## Found by

Independent testing of the fix of NW570, on real processes.

## Symptom

On a ring of 9, machines 2-8 are drained and stopped. Machines 3-7 start before 2 and 8, and evict 0 and 1. Each later step fails. Version 0.5.0 does the same.

## Cause

The second clause of `HasQuorum` counts drained machines.

## Fix

Open. Untried: require an undrained machine in that clause, unless the log is idle. The takeover by size must keep the same measure, or NW800 returns.

## Cost

None.

## Test

None in the suite.
