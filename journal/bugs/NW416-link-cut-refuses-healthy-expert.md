# NW416: a cut link gets the tokens of a healthy expert refused

## Found by

A fault test on real processes: a link was cut during an expert call that then raised.

## Symptom

Tokens were refused for an expert that never raised, in about one of five such steps.

## Cause

The resent token had only some slots of the request that its host had retained. If any slot of that request failed, all were reported as failed, and the source excluded the host for them.

## Fix

Only the slots that have failed are reported. If the attempt has none of them, the host answers that the terms are missing, and the source asks it again.

## Cost

None.

## Test

`ExpertHostTest.FailureOfAMovedSlotExcludesNoHostOfTheOtherSlot`.
