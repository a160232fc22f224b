# NW421: probes saturate a lossy link that is far below `--link-rate`

## Found by

A test on real processes in network namespaces.

## Symptom

With `--link-rate 100Gbit`, a round trip of 100 ms and 5% loss, steps take about 40 s instead of 7 s.

## Cause

Probes and the kernel's queue were sized by an estimate that never fell below 1% of the nominal rate, and a probe had no end.

## Fix

Both follow the measured rate, and only the reported fraction has that floor. A probe ends after twice its expected time. The steps took 5.8-9.9 s in one run.

## Cost

The four idle hosts still send 0.37 MB/s of probes, against 1.1 before.

## Test

`RateEstimatorTest.ProbesOfALinkFarBelowItsNominalRateTakeATenthOfItsTime`. Only `--runxfail` runs the case on real processes, in `tests/network/test_open_network_bugs.py`.
