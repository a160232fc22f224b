# NW1182: a majority with machines on probation alternates with another side

## Found by

A code review, and then a test of the control plane in virtual time.

## Symptom

A line of nine split into five and four machines, and a link that kept failing joined two of the five. The sides evicted each other, with 18 epochs in 64 s.

## Cause

The five had the quorum of a majority, but recorded only the three that were not on probation. The four were more than that, and took over in turn, as in [NW800](NW800-sides-alternate-after-drain.md).

## Fix

The majority counts only the machines that its epoch would have.

## Cost

Such a majority waits for the end of the probation, at most 5 s, or as long as a minority.

## Test

`ProbationTest.MajorityThatWouldRecordFewerMembersDoesNotAlternateWithAnotherSide`.
