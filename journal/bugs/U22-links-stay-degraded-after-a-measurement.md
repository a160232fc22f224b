# U22: healthy links stay degraded for a minute after `links measure`

**Fixed as [NW7](NW7-link-stays-degraded-after-overload.md); not rerun at 8x8x8.**

## Found by

A run of `tools/real_links.py` on 8x8x8, which overloaded its host.

## Symptom

Some healthy links were still degraded 60 s later. At 4x4x4, the recovery took 15 s.

## Cause

Probably the interval of 52 s between the probes of a link at the lowest estimate. The run was not traced.

## Fix

Probes are at most 5 s apart. With `--torus 4x4x4 --mbit 20 --tokens 64 --steps 2`, on 32 cores at a load of about 170, no link was degraded 10.2 s after the measurement (one run).

## Cost

None beyond that of NW7.

## Test

`RateEstimatorTest.LinkAtTheLowestEstimateRecoversWithinSeconds`.
