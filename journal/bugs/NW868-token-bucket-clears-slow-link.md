# NW868: probes clear a slow link behind a token bucket

## Found by

Independent testing of the fix of NW411, on real processes in network namespaces.

## Symptom

A link at 10% with a bucket of 200 kB got its full share again in 4 to 6 of 29 steps. With `--link-rate`, it got up to 0.38 of the mean.

## Cause

A probe has 0.2 s of the measured rate, which the bucket passes at once.

## Fix

A faster sample of a link below 25% counts only once the link has exceeded 1.5 times its rate by 2 s of that rate. Until then, such a sample prolongs the probe, which so empties the bucket. The link got no token in the 29 steps after the first, with and without `--link-rate` (one run each).

## Cost

A recovery needs about 0.3 s more. A bucket of more than 2 s of the slow rate still clears its link.

## Test

`LinkComparatorTest.SlowLinkBehindATokenBucketStaysDegradedUntilItRecovers`.
