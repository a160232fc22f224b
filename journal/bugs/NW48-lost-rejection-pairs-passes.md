# NW48: a rejection that reaches no node pairs different passes

## Found by

The simulator's campaign, once in about 130,000 seeds.

## Symptom

A client with two ranks made an invalid call, synchronized and restarted its pass. Its first layer was paired with its peer's seventh.

## Cause

One of its machines was paused, and its connection to the other one broke before the root had the rejection. The step committed without both ranks. No join
followed, since the second rank had returned while the first still counted as active. The client took it for certain that a rejection fails its step.

## Fix

Later calls name the latest rejection as they do an unresolved `OutcomeUnknown`. If its step has committed, the next one fails with `REJECTED` on all ranks.

## Cost

One failed step in that case.

## Test

`FaultScenarioTest.PairsNoCallAfterARejectionThatReachedNoNode` and `ClientSessionTest.NextCallNamesARejectionAsUnresolved`.
