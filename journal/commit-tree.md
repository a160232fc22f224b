# A commit tree that avoids silent machines

## Problem

[Hedging](hedging.md) saved the tokens of a step, but not its acknowledgement. Reports, commit requests, barriers and the log used the epoch's spanning tree, so a pause of any ancestor of a rank
stalled `synchronize` for the detection time, 0.7 s, or for the whole of a shorter pause. The first measurements had hidden that: their faulty machine was a leaf.

## Options

| Option | Verdict |
|---|---|
| Tunnel each tree edge around a silent link | Not built. It cannot replace a silent *machine*, which holds its children's merged reports |
| While there is a suspect, each rank also reports to the root by unicast | Not built. Totals are sums, so the root needs a second aggregator; a false suspicion costs a routed message for each rank and step; and the log still needs another path |
| An epoch that makes the suspect a leaf | Not built. It writes to etcd and voids all seals on a suspicion of 20 ms |
| Numbered trees, each with its own reports | Not built. A machine can skip a tree or see it late, so it would buffer the reports of trees that it may never have |
| **Each machine derives the tree from its link states, and all messages may be repeated** | Chosen |

The chosen design needs no agreement on the tree for safety. A report says "these ranks have these totals", which is true on any tree. A parent keeps the latest report of each port, and adds one only if its ranks
equal those that the parent now expects behind that port. The expected sets are disjoint, so no rank counts twice. Progress needs only that the link states converge.

The log was idempotent already, so a child moves its subscription. The root's broadcasts got numbers, and each machine keeps those of undecided calls for a new child.
Commit requests were unicasts, one for each rank; they now go up the tree, and each machine passes on only a higher one.

Two orders that the fixed tree had given are gone. A parent's log can be behind its child's, so a report waits for its version. And a barrier can follow the log entry that loses a rank,
so it names its version and is ignored in another one, like a barrier that an epoch has dropped.

## What failed

- **A holder that is no rank.** With the tree rerouted, 6 of the 126 cases with a cut link still waited for the link's return. A holder defers the sync of a call until its own log says that the call is next.
  Its ancestors relayed no report, so none of them probed the link that kept the log from it. Probing all tree links at each commit would wake idle machines.
  Instead the source, which already announced a job's next call to its holders, now does so whenever a call becomes next, and the holder believes it.
- **A budget for each report.** A paused machine has up to six reporters. Pauses 0.4 s apart used up the cluster's budget, and then lasted their full 0.2 s. The budget now counts new suspects.

Only machines that wait probe their links, so one that holds a report, a commit request or a sync request now counts as waiting. And a holder's reply takes its own shortest path,
so a source avoids each holder for which *any* shortest path is blocked.

## Gain

Simulator, the setup of `hedging_test.cc` with the fault at each of the 63 positions in turn, once with a caller that waits for each acknowledgement and once with one that pipelines.
The longest time between two commits; a healthy step takes 9 to 13 ms.

| Fault | Cases | Tree alone | And the holders' announcement |
|---|---|---|---|
| A pause of 400 ms, of any machine but the root and the ranks | 114 | 29 ms | 32 ms |
| A cut of 300 ms, of any link of the tree, in both directions and then in each | 126 | 307 ms | 36 ms |

## Overload

Simulator, `OverloadTest`: 64 machines at 1 Gbit/s, of which a random one, rank and root included, stalls for up to 60 ms at the given mean interval. A token has 3.0 dispatch records without stalls, and a step 12.9 kB of control messages.

| Interval | | No probes | Budget of 32 reports | Budget of 8 suspects |
|---|---|---|---|---|
| 25 ms | Steps in 10 s | 679 | 721 | 690 |
| | Records a token | 3.00 | 2.99 | 2.98 |
| | Control kB a step | 13.1 | 22.2 | 22.4 |
| 5 ms | Steps in 10 s | 173 | 184 | 171 |
| | Records a token | 3.01 | 3.03 | 3.00 |
| | Control kB a step | 15.2 | 37.3 | 35.1 |
| 1 ms | Steps in 10 s | 60 | 65 | 68 |
| | Records a token | 3.01 | 2.95 | 3.06 |
| | Control kB a step | 22.2 | 59.3 | 45.8 |

These are single runs with random tokens, so 2% in the records is noise. Hedging neither helps nor harms there: its cost is the floods, not the tokens. No run had an epoch.
At a round trip of 300 ms that the nodes do not know, the same stalls add under 5% records and no epoch.
