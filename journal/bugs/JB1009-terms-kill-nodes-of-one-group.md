# JB1009: the terms of a two-call step kill the nodes of one control group

## Found by

A test on real processes under limits on their memory.

## Symptom

Eight nodes shared 640 MiB. A dispatch of 1,000 tokens a rank succeeded, and the kernel killed two or three nodes during the combine.

## Cause

Each host reserved its terms against the same free memory, and stored them without measuring again.

## Fix

A host checks the memory for each reply. Without it, it answers the token as dropped, and the repeated attempt brings both sizes to the source, which fails the step. The host's own rank cannot, since it may have reported already.
Requiring the reservation once for each node of the host would refuse a single hot machine's step on a large host.

## Cost

A lock for each reply.

## Test

`FlowControlTest.TwoCallStepFailsIfItsTermsFindTheirMemoryTaken`.
