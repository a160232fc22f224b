# NW81: at a long round trip, a machine in a fast crash loop stops all steps (partly open)

## Found by

Independent testing of the core.

## Symptom

With 280 ms between hosts, one machine was killed every 1.5 s and restarted after 50 ms. No step of the other machines committed in 60 s and 78 epochs.

## Cause

The fix of NW35 delays only the join of an evicted machine. Here the new process had its first links before the remote neighbors had confirmed the loss of
the old one, so the epoch for that loss admitted it. Its remaining links caused a second epoch.

## Fix

An epoch omits a member that has restarted and that `RestartHistory` does not yet count as stable, unless the others need it for a path or a quorum.
It then joins as in NW35 and NW38. The same run commits 26 steps in 50 s, the slowest in 5 s.

## Cost

From its third short stay on, such a machine returns as late as one that restarts slowly. A machine that is the only path to others still causes an epoch at each restart.
So do two machines in alternating crash loops, since the epoch that evicts one admits the other: at a round trip of 280 ms, one step lasted the whole 25 s of that fault. No fix was tried, and no test shows it.

## Test

`FlappingTest.MachineThatRestartsBeforeItsEvictionStopsCausingEpochs`, `HeldDownLinkReplacesThePathThroughAMachineInCrashLoop` and
`MachineInCrashLoopStaysAMemberIfItIsTheOnlyPathToAnother`.

`CrashLoopTest.CommitsStepsWhileTheOnlyPathToOtherMachinesIsInACrashLoop` is an expected failure: on a simulated line of five machines, no step commits
in 60 s while the middle one restarts every 1.5 s. It passes on a ring. Of 24 seeds, 22 commit no step, one 2 and one 26, so the test requires all of its four seeds to commit.
