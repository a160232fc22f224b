# NW73: the status lists only one direction of a slowed link

## Found by

A run of `scripts/check-history` on `2x2x5` with five hosts and the seed 97500002, on a loaded host.

## Symptom

The checker reported P6 for one sample: three steps after a link was slowed, `degraded_links` had only its reverse direction.
The next sample had both, with no bytes. The steps in between took their usual time, so the traffic had drained.

## Cause

Each end measures its own direction, from 512 sent bytes. Routes and control traffic avoid both directions once either is slow.
If one end measures first, the other sends little but heartbeats, and its sample can take over a second.

## Fix

A machine sends a probe as soon as it learns that the inbound direction is degraded. The checker is unchanged.

## Cost

512 bytes each time that a link becomes degraded.

## Test

`FaultScenarioTest.MeasuresIdleDirectionOfALinkWhoseOtherDirectionIsSlow`. The cause was read from the record. An idle cluster listed the second direction
up to 1.25 s late, but 53 further episodes under load did not repeat the violation.
