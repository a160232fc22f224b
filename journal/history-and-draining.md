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
