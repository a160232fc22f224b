# NW7: a healthy link stays degraded for a minute

## Found by

Review of the history.

## Symptom

Real links were listed as degraded for over 60 s after an overload.

## Cause

Probes take a tenth of a link's time at its estimated rate, so at the lowest estimate they were 52 s apart. This was reproduced with the estimator
alone, not on real links.

## Fix

Probes are at most 5 s apart, and none is sent while a backlog gives samples anyway.

## Cost

A link that really is at 1% spends more of its time on probes.

## Test

`RateEstimatorTest.LinkAtTheLowestEstimateRecoversWithinSeconds`.
