# NW49: a client that reconnects without attaching blocks its job

## Found by

The simulator's campaign, once in about 160,000 seeds.

## Symptom

A job whose clients were all joining never decided another step. A rank had been lost with a complete call on its node, and that node had then restarted.

## Cause

A restarted node reports that it has lost such calls, but only if their client is not connected, since a connected one attaches again. A joiner or a paused client does not.

## Fix

The node reports the lost calls of a lost rank whether or not its client is connected.

## Cost

None.

## Test

`FaultScenarioTest.DecidesCallOfLostRankWhoseClientReconnectsWithoutAttaching`.
