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

Real processes, `scripts/measure 'tail/*/2'`, 64 machines on a quiet host with 32 cores, before the two changes below. A run without a fault had 14-15 ms. One run each, or two where there is a range.

| Fault | Longest step, ms | Slowdown |
|---|---|---|
| `cut_each_link`: each of the 63 links of the tree for 0.2 s | 37, at machine 2 | 1.07 |
| `pause_each_machine`: each of the 55 other machines for 0.2 s, 0.4 s apart | 203, at machine 43 | 1.27 |
| A lasting pause of machine 1, a child of the root | 13 | 0.98 |
| `pause`; `cut_link` | 31; 23 | 1.06; 1.01 |
| `pauses_500` | 29-38 | 1.06-1.07 |
| `flapping_link_1000` | 25-31 | 1.02-1.30; in the slower run, the independent job had 1.23 too |
| `frequent_faults` | 24-28 | 1.04-1.05 |
| `worker_pauses_300` | 44 | 1.05 |
| Two-call steps: `pause` of a relay; `cut_link` | 81; 85 | 1.01; 1.04 |

**Two-call steps took 85 ms,** and under 50 in the simulator. Probes become rarer as a wait grows, and the wait counted from the last outcome. That job's commits were delayed by 300 ms, so a link could be silent for 75 ms
before its probe. The wait now ends with each new call or job message too. On a loaded host, where a healthy step took 31 ms, the longest then took 56 and 58; I have no quiet run, and have not measured what the further probes cost.

**A pause soon after two others nearby is still waited out.** A machine that has seen two slow neighbors within some seconds takes that for overload, and lengthens its timeouts. The other neighbors of the next paused machine
reported it, but only reported links were hedged. The same sweep in the simulator, of 57 machines:

| All links of a suspect count as unresponsive | Pauses with a step over 50 ms |
|---|---|
| Never | 6 |
| **With two reporters** | 3 |
| With one reporter | 2; but each cut link would then block 11 |

Each position alone stays below 50 ms, as above. The remaining three were [fixed later](hedging.md#telling-repeated-pauses-from-an-overload).

## Overlapping faults

`bench --workload two_replicas --hidden 7168 --link-rate 100Mbit` on 512 real processes and 32 cores, which limit the step. In step 2, two links slow to 10% and two are cut, one of each in one direction, and four adjacent machines are killed.
All return in step 4. One run; no step failed, and no token was refused or wrong.

| Step | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| Seconds | 4.65 | 3.79 | 4.66 | 4.39 | 4.73 | 4.01 | 3.69 |
| Load ratio | 1.14 | 0.97 | 0.96 | 0.98 | 0.98 | 1.39 | 0.93 |

The outlier is the step after the return, where 0.91 was achievable; a smaller run had 1.48 there. `fault/reference/*/combine` shows the same: relative to a normal step, the time ratio was at most 1.09 after the kill of a relay,
1.07 after that of the hot machine, and 1.02 beside a slow link, but 1.29 in the step of that link's recovery. The prices of the old graph are the likely cause, which I have not traced.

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

On real processes, 64 machines shared two cores with 32 busy loops that ran for 0.3 s of each second. In 200 steps of 8 tokens a machine, the most links a token were 1.22 times the median with the budget of reports, and 1.05 with that of suspects.
Version 0.4.0, which has no hedges, had 1.15, so these single runs show only that no step was hedged whole. Nothing forbids that yet: a shard's burst is still 256 tokens.
At `--link-latency 100ms`, the largest that the emulation takes, both versions had 12.05 links a token, steps of 1.9 s and no epoch.
