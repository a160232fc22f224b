# JB1092: idle clients keep their rings' pages in the node's control group

## Found by

A test on real processes under limits on their memory.

## Symptom

In a control group of 160 MiB, every step failed with `NO_CAPACITY` once 31 to 50 jobs had each run one step and stayed connected.

## Cause

The node writes the pages of an output ring first, so they count against it. Nothing freed them.

## Fix

Before it refuses anything, a node returns the pages of the output rings that their clients have read.

## Cost

After a refusal, the next output takes page faults.

## Test

`SharedStreamTest.ReleasesOnlyOutputThatThePeerHasRead`.
