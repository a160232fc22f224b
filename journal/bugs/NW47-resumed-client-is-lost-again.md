# NW47: the ranks of a resumed client are lost again

## Found by

The simulator: seed 93028935 on `1e49a0c`.

## Symptom

A client with four ranks was lost while it was paused. After its return, a step committed without three of them.

## Cause

The client attaches through one node. The log entry reached its other nodes before its next heartbeat, so they still counted it as paused, and declared it lost at once.

## Fix

A new attachment in the log counts as a heartbeat of its client.

## Cost

A client that is paused again before its attachment is recorded counts as running for up to 0.7 s more.

## Test

`FaultScenarioTest.LosesNoRankOfAResumedClientAgain`.
