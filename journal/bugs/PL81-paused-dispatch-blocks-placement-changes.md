# PL81: a paused process with an open dispatch blocks every later placement change (partly open)

## Found by

Independent testing of the core.

## Symptom

A worker was stopped between `dispatch` and `combine`, and the rebalancer replaced its experts. When a machine then died, another job's tokens were refused without end.
`place --exclude-dead --apply` failed, and the status did not name the cause.

## Cause

After its barrier, an uncombined dispatch has no deadline, so only a peer's wait could end it. Retire waits for it, and the next change waits for Retire.

## Fix

Once the dispatch's `timeout` has passed, each node whose tokens of that job use the retiring placement has the root check the job's clients every second. The step fails with `TIMEOUT` if one is paused, and the error names that rank.
The status has `placement_wait`, and after 10 s the problem `blocked_placement`, which names the ranks whose tokens or loads are awaited.

## Failed attempts

The first fix ended a node's checks at its own combine, so a paused peer without tokens blocked the Retire until the combine's timeout. Its message blamed the tokens' healthy source.

Sparing the step while only live ranks report an open combine blocked the Retire again: a paused rank that has received no rows reports none.

## Rejected alternative

Retiring at the barrier. `drain` relies on Retire to keep a machine until its combine, and only `drop_fn` waits for open handles: the next `placement_fn` call could replace weights that are in use.

A second change while one placement still retires. A worker would hold the experts of three placements, which its `expert_slot_count` is not sized for, and a snapshot of the registry has room for two.

## Remaining waits

A change still waits for a live client's open handle, since it must fail no step. So it does for a paused client that is no worker and has no peers: that sends no heartbeats, and cannot be told from a slow one.
A `load_fn` that blocks delays the rebalancer for 10 minutes. The status reports all three.
A worker that is paused while it gains experts delays repairs until it has been silent for 10 s. Abandoning that change at once would discard the other workers' loads after each short pause.

## Cost

A pause after the dispatch's `timeout` can fail a step that would have committed later, even if the paused rank has combined.

## Test

`tests/placement/test_placement_open_dispatch.py`, where the repairs beside a live client's open handle and beside a paused load are expected failures, and `RootRoleTest.FailureOfAPolledCallNamesThePausedRank`.
