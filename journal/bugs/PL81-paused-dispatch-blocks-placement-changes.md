# PL81: a paused process with an open dispatch blocks every later placement change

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

## Repairs

Repairs still waited for a live client's handle, 10 minutes for a blocked `load_fn`, and 10 s for a worker that was paused in its load. A repair now [overlaps a retirement, and replaces a blocked preparation](../overlapping-repairs.md).

## Remaining waits

A repair waits if no worker has a free slot beside the experts of the open handles, since those weights are in use. It waits for an explicit placement until that request's timeout, and `place --exclude-dead` for any load.
A change that ends no refusal waits as before. The status reports these waits.

## Cost

A pause after the dispatch's `timeout` can fail a step that would have committed later, even if the paused rank has combined.

## Test

`tests/placement/test_placement_open_dispatch.py`, the tests of `PlacementChangeTest` and `RebalancerTest` whose names begin with `Repair`, and `RootRoleTest.FailureOfAPolledCallNamesThePausedRank`.
