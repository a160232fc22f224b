# NW151-r: false suspicions make a short step hedge most of its tokens

**Fixed within a host; open between hosts.**

## Found by

A review of the fix of NW151.

## Symptom

On an overloaded host, single short steps had up to 1.54 times the usual links a token.

## Cause

A neighbor that waits for a CPU misses its probe's timeout.

## Fix

A neighbor on the same host is not reported while its event loop is runnable and has had under 4 ms of CPU time since the reply was due. With bursts of 24 busy processes on the four cores of 27 machines, 1 of 1,800 steps had over 1.1 times the usual links (1.14), against 6 (up to 1.54). A constant overload caused none either way.

Between hosts, a neighbor without a CPU cannot be told from a paused one, and only the budgets of reports and hedges bound the duplicates.

## Cost

Steps wait for a machine that alone lacks CPU time, instead of hedging around it.

## Test

`LinkProberTest.NeighborThatWaitsForACpuIsNotReported`. The reading of `/proc` has no test. `OverloadTest.BriefStallOfAHostAddsFewRecordsToItsStep` is an expected failure: in the simulator, a stall of 60 ms gave a step 6.2 records a token instead of at most 4.1.
