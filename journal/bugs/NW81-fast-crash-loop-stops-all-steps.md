# NW81: at a long round trip, a machine in a fast crash loop stops all steps

## Found by

Independent testing of the core.

## Symptom

With 280 ms between hosts, one machine was killed every 1.5 s and restarted after 50 ms. No step of the other machines committed in 60 s and 78 epochs.

## Cause

The fix of NW35 delays only the join of an evicted machine. Here the new process had its first links before the remote neighbors had confirmed the loss of
the old one, so the epoch for that loss admitted it. Its remaining links caused a second epoch.

## Fix

The links of such a machine are [on probation](../flap-damping.md), so it does not join until it has lasted twice as long as before, unless a member needs it ([NW230](NW230-probation-evicts-healthy-machines.md)). The root moves to the largest remaining side.

## Failed attempts

The first fix omitted a restarted member only if the others did not need it for a path or a quorum. The run above then committed 26 steps in 50 s, but a machine that was the only path to others still caused an epoch at each restart.

## Cost

From its third failure on, such a machine returns up to 5 s late, and so do the machines that its crash has cut off.

## Test

`CrashLoopTest` has a simulated line of five machines whose middle one restarts every 1.5 s. It committed no step in 60 s with 22 of 24 seeds, and now commits 45 to 47 with its four. It also has two machines in alternating crash loops.
`FlappingTest.MachineThatRestartsBeforeItsEvictionStopsCausingEpochs`.
