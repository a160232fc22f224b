# Hedging around unresponsive links

## Problem

A pause or a cut link stalled a decode step of 2.5 ms for 715 ms, although each expert had another replica. A pause below the detection time was waited out:
500 ms of each second halved the throughput. A shorter timeout would evict healthy machines, so the fast reaction must be one that costs little when it is wrong.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who notices? | The source, by a timer for each token | Not built. It does not know what to avoid: a tree has 19 links. And under overload all tokens are overdue |
| | Periodic fast heartbeats | Not built. They would wake each idle process 600 times a second |
| | **A machine that waits probes its silent links, and floods the result** | Chosen. An attempt that crosses such a link is overdue by then, so tokens need no timers |
| What is avoided? | Only the link | Not built. A paused host has six, and each would cost another timeout |
| | **The link, and the machine behind it** | Chosen. After a cut, two healthy machines are avoided until the epoch |
| How does the acknowledgement get around it? | An epoch that makes the suspect a leaf of the spanning tree | Not built. It would restart two-call steps, and write to etcd, on a suspicion of 20 ms |
| | **Another holder; reports and outcomes stay on the tree** | Chosen at first; the [commit tree](commit-tree.md) has replaced its second half |

The timeout must follow the load of the host, but not the fault: the largest recent round trip would be that of the last pause. So it takes the machine's own lateness,
the peak of the *second* slowest neighbor, and the smaller of the link's last two round trips, for a link that is simply long. A link is probed again when it recovers,
so that repeated pauses never supply both.

A report costs a flood, and the machines of an overloaded cluster would all send some. Each machine sees every report, so all charge them to the same budget without a further message.

A worker is judged by its own node. Its timeout has the same difficulty, and the same answer: one late call is a pause, and only the second in a row counts as its new speed.
A call with four times the usual requests has no timeout, or each prefill among decode steps would be computed twice.

## Gain

Real processes, `scripts/measure 'tail/decode/*/2'`, 64 machines, three runs on a quiet host with 32 cores, before the hedging of workers:

| Fault | Longest step in 0.4.0, ms | With hedging | Slowdown in 0.4.0 | With hedging |
|---|---|---|---|---|
| None | 27 | 13-20 | 1.03 | 1.00-1.14 |
| `pause` | 740 | 22-33 | 1.25 | 1.07-1.09 |
| `cut_link` | 749 | 13-25 | 1.20 | 0.97-1.01 |
| `pauses_500` | 505 | 29-34 | 2.02 | 1.04-1.05 |
| `flapping_link_1000` | 735 | 23-34 | 1.34 | 1.03-1.04 |
| `frequent_faults` | 737 | 22-24 | 1.38 | 1.01-1.05 |

The figures of 0.4.0 are single runs on another host. On this one, the commit before local repair had 14-21 ms without a fault, and 714-732 ms for `pause`.

Simulator, `hedging_test.cc`: 4x4x4 at 50 Mbit/s, six ranks beside the faulty machine, each step acknowledged before the next. The longest time between two commits, in ms,
with built-in experts and with workers. A healthy step takes 9 ms, and 13 at most.

| Fault | Local repair alone | With hedging |
|---|---|---|
| A pause until the eviction | 735; 736 | 23; 27 |
| Three pauses of 500 ms | 506; 507 | 31; 34 |
| A cut link to the only replica | 712; 718 | 31; 28 |
| A link that is cut in one direction | 729; 731 | 39; 27 |

## Cost without faults

The same job for 10 s, with scheduling delays that stand for saturated CPUs. Control bytes per step; a step has about 70,000 bytes in all, or 90,000 in the last row.

| Largest scheduling delay | Step | No probes | First version | Final |
|---|---|---|---|---|
| 0.1 ms | 9 ms | 13,099 | 13,193 | 13,191 |
| 5 ms | 66 ms | 16,156 | 20,011 | 16,382 |
| 30 ms | 320 ms | 32,735 | 35,072 | 31,636 |

**What failed.** The first version probed after half a timeout of silence, and I expected false reports to be its cost. But a rank that waits 66 ms for each small step has
six silent links all that time, and their probes alone are about the 5% that it added. A link may now be silent for a recent step's time, up to 200 ms. That also keeps the probes out of long steps.

**False reports slowed a long step.** One of three runs of `reference` on 512 processes and 32 cores had a step of 3.5 s instead of 1.15. I had assumed that a false report costs a flood.
But the routers took it as a new graph, which outdates the prices of every layer, and the root stretches a step without prices. That is the likely cause; the slow run itself was not traced.
On an overloaded host, the first step had 56 reports, with timeouts from 14 ms, since no outcome had yet shown how long a step is. Three changes followed:

- Batches and prices never see a suspicion. The source routes a token again, without prices, if its route has a suspect.
- The timeout is at least a recent step's time, up to 200 ms, and the first steps count as long.
- A machine that has itself been 250 ms late reports nothing for 3 s. At a load average of over 300, the timeout of 200 ms alone had still used the whole budget.

**The limit of 200 ms was still wrong.** On an overloaded host, steps of 1.3 s had false reports, and a reported link makes sources route without prices
([NW151](bugs/NW151-hedges-double-a-long-step.md)). The timeout is now a whole recent step. The cost: where steps are long or far apart, a silent fault waits for its detection, as in 0.4.0.

## Telling repeated pauses from an overload

When each machine was paused in turn, some steps waited out the whole pause. A machine that had seen two slow neighbors within seconds, or had itself been paused, took that for an overload.

The lengths tell the two apart. An overload has delays of all lengths, so a timeout that learns only from those up to twice its own still rises to the longest. A pause is far above the timeout, and teaches nothing.
That needs neither the second slowest neighbor nor the 3 s without reports, so both are deleted.

Simulator, the setup of `hedging_test.cc`. Each of 57 machines is paused in turn, 0.2 s apart. For an overload, a random machine stalls for up to 60 ms at the given mean interval; those are single runs of 10 s.

| Delays that lengthen the timeout | Steps over 40 ms with pauses of 200, 100 and 60 ms | Control kB a step with a stall each 200, 25, 5 and 1 ms |
|---|---|---|
| All, of the second slowest neighbor (before) | 4 (up to 207 ms), 7, 3 | 16.5, 23.7, 35.1, 45.2 |
| The same, up to four timeouts | 0, 0, 0 | 16.5, 23.7, 37.9, 48.1 |
| Those of any neighbor, up to four timeouts | 0, 3, 0 | 15.0, 19.2, 34.8, 47.2 |
| **Those of any neighbor, up to two timeouts** | 0, 0, 0 | 15.0, 22.3, 30.4, 46.6 |

With scheduling delays of up to 0.1, 5 and 30 ms and no stall, all four send the same bytes.

## A step's time in a pipelined pass

Two-call steps of 9 ms took 53 to 121 ms around a fault, and under 50 in the simulator. A trace of the reports showed timeouts of 39 to 51 ms, all from the "recent step": the shorter of the last two intervals between outcomes.
In a pipelined pass, the first outcome follows the caller's pause between passes (55 ms), and the second has one step and the commit's delay (310 ms). One-call passes end before that delay does, which had hidden it.

The shortest of three intervals counts now. Real processes on a shared host, the longest step of `tail/two_call/*/2`:

| Load of the host | Fault | Before, ms | After, ms |
|---|---|---|---|
| 60 to 160, alternating | `pause` | 103, 132, 177 | 54, 70, 70 |
| | `cut_link` | 102, 114, 102 | 102, 115, 104; not traced |
| About 45, traced | `pause` | | 43 |
| | `cut_link` | | 29, 28, 52 |

## Silent faults in long steps

A step whose links need 100 ms or more has no hedges, so it waits for the detection of a silent fault. Two changed lines showed what hedges would gain there: each link within a host is suspected after 320 ms, as the root's are, and long steps hedge too.

Simulator, 6x6x6 at 10 Mbit/s with 128 tokens and two replicas. A healthy step takes 1.11 s.

| Fault | Now, s | Prototype, s |
|---|---|---|
| A link is cut during the dispatch | 1.26 | 1.27 |
| During the combine | 1.52 | 1.19 |
| A rank is paused during the combine | 1.63 | 1.41 |

On 64 real processes at a load of 70 to 170, the case of NW151 had load ratios of up to 1.13 with it and 1.08 without, in 24 steps each. That is too little evidence for a change that can break P5, so it was not adopted.
It would also make the epoch of a kill wait for any pause of over 320 ms elsewhere. A long step should hedge only around links that miss their heartbeats, which needs a further field in the shards' snapshots.

## The targets on a quiet host

Real processes on 32 cores, `scripts/measure`, before the change for pipelined passes. Each figure is one run.

| Case | Longest step, ms | Slowdown |
|---|---|---|
| `tail/decode`: `none` | 13 | 0.96 |
| `pause`; `cut_link` | 27; 24 | 1.08; 0.99 |
| `pauses_500`; `flapping_link_1000`; `frequent_faults`; `worker_pauses_300` | 33; 27; 27; 38 | 1.06; 1.06; 1.06; 1.02 |
| `pause_each_machine`, which had 203 | 60, 73 | 1.08, 1.33 |
| `pause_root_after_neighbor_500` | 326 | 1.22 |
| `kill_etcd_leader`; `pause_etcd_leader` | 42, 209; 235, 234 | Up to 1.21 |
| `tail/two_call`: `pause`; `cut_link` | 56, 71, 53; 80, 89, 121 | Up to 1.20 |

The hypervisor withheld 1 to 2% of the CPU time in both runs of `pause_each_machine`, whose longest step is a maximum over 55 faults. Its second job still waits 0.2 s, when one of its own ranks is paused.

| `fault/reference/*/combine` | Time ratio of the fault's step over a normal one | Of the later steps, at most |
|---|---|---|
| `kill_relay`; `kill_hot`; `kill_root` | 0.99; 1.02; 0.99 | 1.01 |
| `slow_link`; `slow_hot_link`, with its recovery | 0.99; 1.02 | 1.02 |
| `cut_link` | 1.03, but 2.01 s for 1.65, since the switch loses the link too | 0.94 |

In the simulator, a kill on 512 machines adds 1.6% dispatch records.

**Cost without faults.** 64 machines with 4 tokens each on unlimited links, against a build without probes. The bytes differ by under 0.2%, and the prober has 0.3% of the samples of a profile.
The median step was 3.6, 4.0 and 68% longer on 32 cores, and 3.5, 8.9 and 15% on four, but the build with probes always ran second, and the two largest figures are from one disturbed run.
In a balanced order on four cores of a shared host, it took 13.3 to 15.8 ms, and the other 15.3 to 16.2. So 2% of the time is neither shown nor refuted.

No further cap on a step's hedges was added. A step waits for its last token, so a cap that binds wastes the hedges below it; long steps have none, and the budget of reports bounds the rounds in short ones.

**Overlapping faults.** `fault/overlap` has two slow and two cut links and four killed neighbors, at hidden size 7168 on 512 processes. No token was refused or wrong.

| Time over a normal step's | The faults | Next | The return | Next |
|---|---|---|---|---|
| 512 processes, which the CPUs limit; time ratios | 1.05 | 1.07 | 1.59 | 1.57, then 0.95 |
| 125 processes, which the links limit | 1.46 | 1.09 | 1.12 | 0.97 |
| Simulator, 512 machines at hidden size 1024 | 2.01 | 0.95 | 1.10 | 1.01 |

The step of the faults waits for the detection of the cut links, as above. The two slow steps after the return had load ratios of 0.97 and 1.12, and appear only where the CPUs are the limit. I have not traced them.

## What still waits for the epoch

- A rank of the job on the silent machine, an only replica there, and the root.
- A step that is held for its prices, whose waves use the epoch's tree.
- Failures, attachments and placement changes, which reach the root by unicast.
- Links under the unicast policies, which only choose another replica.
