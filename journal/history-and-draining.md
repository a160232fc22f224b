# The operator's history, and draining

## Where the history lives

Clients saw a step of 3 s that nothing had recorded, because the root kept 128 steps in memory and had just changed.

| Option | Verdict |
|---|---|
| A file on the root | The step that one wants to see is the one in which the root lost power |
| Entries of the log, kept by every machine | Events would cross every link, and sit in every snapshot |
| **Keys that the root's transactions carry along, read directly from etcd** | No additional transaction under load, and it works while no root serves |

Outcomes were already archived, so a step costs only its timing: 27 bytes. Slow and failed steps are also written to a
ring of their own, because at 3,000 steps a second the archive reaches back only 10 minutes.

Hosts' clocks are not synchronized, so reports carry ages and not times. Each machine adds the time for which it held a
report. The time on the wire is lost, which is about a millisecond a hop. An outcome cannot contain the duration of its own
transaction, so a slow one is written with the next.

## Draining is part of the epoch

A log entry was the obvious place. But the spanning tree, the root, the holders of copies and the routers' view all change
only with an epoch, so the entry would have needed one anyway. The set is a field of the epoch's record, which later epochs
inherit, and the change is one epoch between two steps.

A drained root stops committing before its successor reads the log. Otherwise the successor's compare-and-swap would keep
losing against the commits of a busy root.

`undrain` first had no memory, and would have left the experts where `drain` put them. An expert with two replicas loses
one in a drain, so restarting every host in turn would have ended with one replica each. The registry now keeps the placement
from before the first drain.

## Confirming a drain

A root may be evicted without knowing it, so it answers only after a write. That write was an epoch, which voids all relay state, even if nothing changed.
It is now the entry that confirms an unchanged placement.

The first version gave each arrival a new id. The simulator then found endless epochs in 2 of 2,500 seeds: with a drain and an undrain of one
machine pending, each one's epoch voided the other's confirmation. A change now waits until the pending confirmations are proposed, and a request keeps
its id across epochs, so one that is recorded never acts again.

## The step histogram

| Option | Verdict |
|---|---|
| In the root's memory | Restarts with the root, in the step that matters most |
| The exporter reads all outcomes from etcd | About 4 MB a scrape at 3,000 steps a second, beside the commits |
| **A function of the log, in its snapshots** | Chosen: about 250 bytes |

An outcome cannot hold the time of its own transaction, and a cumulative histogram cannot move a step to a later bucket. So the last batch stays
pending until the next, which says if it was slow. If the root resigns or dies during the transaction, the next root dates the batch by its
decision time; before that, a step that waited 20 s for etcd showed as 80 ms.

With 16 idle connections, a scrape of 27 machines took 4.0 and 5.0 s, and now 1 ms: each occupied one of 16 threads. There are now 512.

## Cancel

A cancelled step ended at once on the nodes, but its rows were already queued at the worker. With experts that take 2 ms a row, all 16,000 rows were
computed, and the next step took 31.8 s instead of 0.1 s. No test had looked at the worker. The node now names the cancelled requests. The worker drops
batches that have no other, and stops a running one between two experts; a call of its function cannot be interrupted.
It then computed 280 rows, and the next step took 0.32 s. With `--expert-row-time 2ms`, that step went from 3.9 s to 0.07 s.
