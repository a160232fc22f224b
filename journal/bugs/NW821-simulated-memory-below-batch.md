# NW821: the simulator's small memory limit can be below a two-call step's need

## Found by

The simulator's campaign: seeds 410875 and 411031, "nothing explains" a `NO_CAPACITY`.

## Symptom

A step fails because a rank needs 16,797,952 bytes for its dispatched tokens and has 16,777,216.

## Cause

Every fourth seed limits the nodes to 16 MiB and assumes that the batches fit. Overlapping two-call steps of 150 tokens with 4,096 values do not. The node's answer is the documented one; the set-up is wrong.

## Fix

The memory of these seeds follows from the drawn set-up: the most that its overlapping dispatches can reserve, and at least the earlier 16 MiB. The buffers' margin grows with it, so each buffer still takes only one token.
The checker is unchanged. Accepting any `NO_CAPACITY` in these seeds was rejected, since it would hide a wrong refusal, and so was ample memory, which would hide a leaked reservation.

## Cost

None.

## Test

`CampaignTest.SeedsWithMinimalBuffersHaveMemoryForOverlappingDispatches` runs both seeds.
