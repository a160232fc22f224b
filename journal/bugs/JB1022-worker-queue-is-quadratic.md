# JB1022: a worker's scheduling takes time that is quadratic in its queue

## Found by

Independent testing of the clients at their limits, on real processes.

## Symptom

Eight jobs' prefills took 56 s instead of 25, with 20 s of CPU time instead of 5.

## Cause

Each batch scans the queued sets of requests, and interleaved jobs arrive as one set for each request.

## Fix

Once a rank has 64 sets queued, new requests fill their job's latest set up to 64 KiB, the size that one job's sets have anyway. A scan then visits about one set for each 64 KiB that the request budget admits.

## Cost

The scan remains. The reproducer now uses 8.7 s of CPU time, in one run at a load average above 300.

## Test

`ClientTest.MergesTheQueuedRequestsOfInterleavedJobs`.
