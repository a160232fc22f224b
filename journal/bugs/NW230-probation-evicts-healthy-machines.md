# NW230: the probation of a machine evicts the healthy ones behind it

## Found by

A comparison of the guarantees with those of 0.4.0. No release has this bug.

## Symptom

A machine restarted every 1.5 s, and was the only path to a healthy member. From the third restart on, that member was evicted too, although all links between it and the root were up.
Its rank was lost, and its experts refused tokens.

## Cause

The fix of [NW81](NW81-fast-crash-loop-stops-all-steps.md) omitted everything behind a link on probation. The test that forbade this was replaced by one that expected it, and the manual got an exception.

## Fix

An epoch keeps each member that live links connect to the root, and admits machines on probation if that needs them. A member leaves only while the graph is really split.

That alone brought NW81 back: on a line of five, each crash of the middle leaves two halves, and a half waits for 2 s without a change of the links before it continues. Each restart renewed the wait.
If the link to the middle is on probation, the root's half now counts the 2 s from the latest commit. The wait exists for a larger side with a live bridge, and a probation has already moved the root there.

The new test then found a race that 0.4.0 has too. A restarted bridge connects to one half first, which gave that half a majority at once, and evicted the other. A new process now adds nothing to the quorum of such a half.

Simulator, a line of five at a round trip of 280 ms, commits of a job beside the root during 40 restarts of the middle:

| Period of the restarts, s | 0.7 | 1 | 1.25 | 1.5 | 2 | 2.5 | 3 | 4 |
|---|---|---|---|---|---|---|---|---|
| Connected members stay | 0 | 0 | 38 | 11 | 0 | 1 | 16 | 48 |
| And the wait counts from the commit | 21 | 30 | 38 | 48 | 63 | 80 | 92 | 48, with all five |

## Failed attempts

Two rules were rejected unbuilt. Without any wait, a half would evict the other on a local network, where steps commit between two crashes. And a wait from the first of several splits lets the smaller side win after two unrelated faults.

## Cost

Each restart of a machine that members need starts an epoch, as in 0.4.0.

## Test

`FlappingTest.MachineInCrashLoopStaysAMemberIfItIsTheOnlyPathToAnother` is back, and checks after each restart. The three tests after it are new, and so is `FaultScenarioTest.EvictsNoHealthyMachineWhileStepsCommitThroughOneInACrashLoop`.
`CrashLoopTest` is unchanged.
