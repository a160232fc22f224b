# NW71: a machine refuses tokens for a worker that has resumed

## Found by

The simulator: seed 101002301.

## Symptom

A worker was paused, and resumed while its machine was paused for 0.5 s. A call that began 0.2 s after the worker's return was refused,
although the machine was never evicted. Real processes showed the same if the node was stopped outside `epoll_wait`.

## Cause

The checker was right: the worker's heartbeats reached the machine before the token, and it read both in one round of its event loop.
`ClientSessions` told `ExpertHost` of the return only at the end of that round. The daemon also read its links before its clients.

## Fix

A worker's message ends its pause at once, and the daemon reads its clients first. The checker is unchanged.

## Cost

None.

## Test

`FaultScenarioTest.UsesWorkerThatHasResumedDuringItsMachinesPause` and `tests/client/test_resumed_workers.py`.
