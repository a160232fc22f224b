# Repairs beside a blocked change

## Problem

All changes shared one phase, although an open handle or a load holds only some workers. A dead machine's tokens were refused until the handle was combined, or the load had ended ([PL81](bugs/PL81-paused-dispatch-blocks-placement-changes.md)).

## An open handle

The options were compared by reasoning; only the chosen ones were built.

| Option | Verdict |
|---|---|
| Retire at the dispatch's barrier, and let each worker report the experts that its handles use | `drain`, `placement_fn` and the data plane all rely on Retire, and each would need the reports |
| Keep a list of retiring placements | It has no bound |
| **Pin the retiring experts when a repair is prepared** | Chosen. The required experts only grow until the next Retire, whose condition is unchanged: no call uses an earlier version. The slots bound them |

A wrong guess was that the workers needed no change: `placement_fn` may free what it is not told about ([PL1060](bugs/PL1060-repair-replaces-weights-in-use.md)).

Only a repair overlaps, or searches would fill the slots that it needs. A repair is a change that lowers the number of experts without a serving host, counted for the cluster and for each model and two-call job.

## A load

A load cannot be interrupted, so the question is when to discard the other workers' loads.

| Option | Verdict |
|---|---|
| At each death | A second death would discard the first repair, and a short pause a reorganization |
| A shorter timeout for loads | A slow load would never succeed |
| **If a repair without the waiting workers leaves fewer experts unserved** | Chosen. The count falls with each preemption, so they end |

A repair whose own load blocks looks like a slow one. After 30 s it counts as ending no refusal, and that time doubles with each such preemption. So a slow load is repeated for at most about twice its duration.

Each worker approves each placement, so the blocked one would also block the repair. A worker whose request is older than an abandonment says so in its link state. The rebalancer gives it nothing, and a computed change does not wait for its approval.
An explicit placement still does, since `placement_fn` may reject it; and it is never preempted, since its caller does not compute it again.

## Cost

A trailing field of the snapshot, and a byte in a link state. While a change is blocked and an expert has no host, the root plans one repair a second.
