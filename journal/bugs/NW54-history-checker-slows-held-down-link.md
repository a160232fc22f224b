# NW54: the history checker slows a link that is held down

## Found by

A run of `scripts/check-history` with the seed 730103.

## Symptom

The checker reported P6: a slowed link was listed as down, not as degraded.

## Cause

The previous episode had flapped the same link, so it was still held down, as documented. The cluster was right.

## Fix

The episode `drain` waits for the link's return before it slows it, if an earlier episode has affected one of its ends. The rule P6 is unchanged.

## Cost

Such an episode takes up to 2 minutes longer.

## Test

`test_drain_waits_for_a_link_that_is_held_down`.
