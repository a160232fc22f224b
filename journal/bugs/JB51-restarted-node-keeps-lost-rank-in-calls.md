# JB51: a step waits for a lost rank whose node has restarted

## Found by

A campaign of the simulator.

## Symptom

A client died after it had submitted a call, and its node then restarted. The step waited until its timeout, and so did a survivor in the group's next job.

## Cause

A lost rank stays in the calls that its node has whole. The restarted node no longer had them, but reported nothing for a rank that was already lost.

## Fix

A node also reports a lost rank whose recorded calls it lacks.

## Cost

None.

## Test

`FaultScenarioTest.DecidesCallOfLostRankWhoseNodeHasRestarted`.
