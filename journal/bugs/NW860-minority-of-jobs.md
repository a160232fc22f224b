# NW860: a third of the jobs exceed the load limit

## Found by

An independent test of link loads on real processes.

## Symptom

With a job for each of 27 ranks, of which 9 had tokens in each step, half of the steps had 1.2 to 1.6. One job had 0.88.

## Cause

Jobs counted as concurrent only if half of all running ones had tokens. So each source took its step for a short one, and sent it without feedback.

## Fix

The root sends the number of sources in the layer's last two rounds, and sources pace for that many. The case has 0.72 to 0.92.

## Cost

None measured.

## Test

`AdaptivePolicyTest.JobsAreConcurrentAlthoughMostAreIdle`.
