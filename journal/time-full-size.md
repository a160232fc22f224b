# Where the time of a step goes at full size

## Questions for separate machines

On one host, 512 machines share 32 cores and one disk, so their waits for a CPU and for a sync say little about a real cluster. These need a host for each machine:

1. Where does the time of `reference` go on 512 hosts, at 50 Mbit/s and at the network's limit, and which machines are last?
2. Do the data threads' gains hold over TCP between 8 hosts of 4 cores?
3. With real latency, does hedging suspect healthy machines, and do acknowledged results survive power losses?
4. After the first table: does the corrected router end the overloaded links that only those hosts showed?

## Method

Real processes of commit 335ee9b6, `bench --optimize 0 --timeline`, and [`tools/time_breakdown.py`](../docs/benchmarking.md#where-the-time-goes). Every token was verified. Each case ran once unless stated.

- **One host:** 32 cores and one disk, with compilers running at a lower priority.
- **256 hosts:** two machines and two cores each, because at most 500 hosts were available; the first host had 8 cores, and etcd's three had 4. They are virtual machines with a software tunnel on the same cores, and their speeds differ.

**The limit** of `reference` at 50 Mbit/s is 0.72 s: the bytes that the busiest machine sends, divided evenly over its six links at 6.25 MB/s. Routing cannot spread them further.
On one host the CPUs set another, of 0.66 s: 21 CPU seconds of the nodes over 32 cores.

## The table

Times are in ms since the submission, for 50% / 90% / the last of the 512 machines.

| `reference` | Over the limit | Started | All sums received | Copies synced | Acknowledged |
|---|---|---|---|---|---|
| One host, median of 6 steps | 1.3 | 10 / 20 / 35 | 851 / 855 / 858 | 932 / 935 / 940 | 947 |
| One host, the first and slowest | 1.7 | 81 / 115 / 141 | 1159 / 1167 / 1173 | 1193 / 1197 / 1198 | 1203 |
| 256 hosts, median of 10 | 3.2 | 1 / 3 / 66 | 1965 / 2019 / 2073 | 1994 / 2041 / 2128 | 2203 / 2227 / 2286 |
| 256 hosts, the slowest | 5.1 | 1 / 3 / 21 | 3138 / 3263 / 3421 | 3204 / 3311 / 3489 | 3564 / 3593 / 3647 |
| 256 hosts, unlimited links, median of 8 | | 1 / 7 / 160 | 1697 / 1779 / 1901 | 1743 / 1822 / 1966 | 1978 / 2009 / 2079 |
| 256 hosts, 4 tokens a machine, median of 8 | | 0 / 2 / 14 | 110 / 165 / 228 | 143 / 202 / 301 | 443 / 465 / 480 |

| Shares of a machine's time up to the 90% | Computing | Waiting for a CPU | Sending | Waiting for sums | Disk and copies | Waiting for the commit |
|---|---|---|---|---|---|---|
| One host, median | 4% | 6% | 81% | 2% | 5% | 2% |
| One host, first | 4% | 10% | 74% | 10% | 2% | 0% |
| 256 hosts, median | 9% | 8% | 68% | 11% | 1% | 2% |
| 256 hosts, slowest | 6% | 5% | 46% | 37% | 2% | 4% |
| 256 hosts, unlimited links | 3% | 21% | 1% | 67% | 2% | 5% |
| 256 hosts, 4 tokens | 7% | 8% | 3% | 42% | 13% | 27% |

On one host, a machine's fair share of the cores is 6%. *Sending* means that a link has a backlog, which includes records that wait for a batch or for a neighbor's credit.

## Why the last ones were last

**A large step has almost no tail.** From the 90% to the last machine is 0.5% of the step on one host, and 4-5% on 256. A source's 293 tokens cross 7,400 links, so it depends on nearly every machine,
and all wait for the same one. The last 10% had no more bytes and no more CPU time than the others, and were among the last in only 21-25% of the steps (by chance: 10% or a little more). Their copies took 4-73% longer.
So repeating the last machines' work would gain nothing. What counts is the slowest machine or link that all share:

- **One host:** the hot machines' links, and then 80 ms in which 512 machines sync on one disk. The first step loses 70-105 ms to the job's start and 230 ms to the router's hold.
- **256 hosts:** in each step examined, 2 to 16 machines did not run for 0.15-0.45 s at a time, on hosts whose CPUs the hypervisor withheld. Unlimited links were no faster than 50 Mbit/s,
  so the hosts and their tunnel are the limit, and not the hot links. In one run of 6 steps each, 4bc7132 took 1.99-2.94 s, and this version 1.92-2.32 s.
- **The slowest steps are the router's fault.** In 6 of 33 steps at 50 Mbit/s, of three workloads, the load ratio was 2.0 to 7.6, with no injected fault and unchanged total bytes. In the three with a timeline, one link between a hot machine and a neighbor
  that had stalled carried most of that machine's traffic: 14.1 MB against 2.6-2.9 on its other links, 16.0 against 1.3-1.5, and 9.2 against at most 1.7. No run on one host had shown that.
- **Small steps** spend 37% between the last copy and the last acknowledgement: the reports cross the spanning tree, and its slowest machine, to the root, and the outcome crosses it again.

On unlimited links the default was 4 data threads a machine, since it assumes hosts of 8 cores. That explains their wait for a CPU, and 18 GB of memory instead of 7.

## Eight hosts of four cores

The tunnel carried 50-410 Mbit/s a link when all were busy, so these hosts cannot show the data threads' gain. Alternating runs on 2x2x2 with hidden size 7168:

| Case | 4bc7132 | 335ee9b6 | Limit |
|---|---|---|---|
| 1,024 tokens, p50 of 5 steps, s | 1.30, 1.26, 1.32 | 1.39, 1.16, 1.36 | About 0.7: 21 MB on a machine's busiest link, at the 250 Mbit/s that `links measure` suggested |
| A pass of 58 layers with one token, p50 of 5, s | 1.10, 1.31, 1.07, 1.20, 1.33 | 1.30, 1.55, 1.27, 1.38, 1.21 | 0.89: six bare TCP hops of 7 kB took 15.3 ms |

In the large steps the data threads computed for 7% of the time. The passes are about 10% slower than those of 4bc7132, in four pairs of five.

## Faults

| Cluster | Faults | Result |
|---|---|---|
| 8 hosts, two replicas | A partition and power loss of one host; a power loss of etcd's leader; then 35 s at a round trip of 30-40 ms with 0.5% loss | The histories of the 6 other hosts passed: 197,030 rows, 1,049 fetches. Only the two hosts were evicted |
| 256 hosts, two replicas | Power losses of two hosts in turn, one with an etcd member | All 64 recorded histories passed: 233,546 rows, 2,350 fetches. Only those hosts were evicted; one link was out of use for 0.3 s |

The clients on the hosts that lost power left no history, so no fetch of their own results was checked.

## After the router's correction

The cause was a price that decayed while a machine was avoided, and still applied when it recovered (NW221, NW222). On 256 other hosts, which stalled less, e1af72a4 alternated with 35a04dd0, which also has the day's other changes.
`two_replicas` at 50 Mbit/s, three runs of 10 steps each:

| | Steps with a load ratio above 1.2 | Largest ratio | Median step, s | Slowest of each run, s |
|---|---|---|---|---|
| Before | 4 of 30 | 2.44 | 1.26 | 2.48, 2.34, 1.62 |
| After | 1 of 30 | 1.31 | 1.15 | 1.57, 2.27, 1.81 |

The times are within these hosts' noise. Ten steps of `reference` had ratios of 0.90-0.98, and five of `incast` 0.91-0.93. The table of `reference`, after:

| 256 hosts | Over the limit | Started | All sums received | Copies synced | Acknowledged | Computing; waiting for a CPU; sending; waiting for sums |
|---|---|---|---|---|---|---|
| The first step | 1.7 | 2 / 4 / 28 | 1029 / 1073 / 1139 | 1053 / 1090 / 1143 | 1162 / 1177 / 1231 | 8%; 6%; 65%; 14% |
| Median of 10 | 2.3 | 0 / 1 / 9 | 1435 / 1474 / 1530 | 1455 / 1495 / 1568 | 1601 / 1618 / 1629 | 7%; 4%; 80%; 5% |
| The slowest | 2.5 | 0 / 1 / 15 | 1431 / 1540 / 1600 | 1463 / 1557 / 1706 | 1718 / 1735 / 1811 | 7%; 5%; 45%; 32% |

**What stands in the way** on these hosts: five machines were reported as short of CPU time, and `steps` found the busiest link busy for only 47-88% of a step. A stalled machine that hosts the only replica of an expert, or is a rank,
delays every source, and no route avoids that. How much of the rest is backpressure from stalled transit machines was not measured. `steps` named a link in 9 of the 10 steps, also where it was idle for half the time.

## The release

Commit 3ae88be7 on one otherwise idle host with AVX-512, one run of 8 steps. The limits are 0.72 s for the links and 0.66 s for the CPUs.

| `reference` | Over the limit | Started | All sums received | Copies synced | Acknowledged |
|---|---|---|---|---|---|
| Median | 1.2 | 7 / 13 / 27 | 842 / 849 / 852 | 876 / 877 / 879 | 883 |
| The first and slowest | 1.4 | 80 / 101 / 123 | 959 / 964 / 967 | 983 / 984 / 985 | 989 |

| Shares up to the 90% | Computing | Waiting for a CPU | Sending | Waiting for sums | Disk and copies | Waiting for the commit |
|---|---|---|---|---|---|---|
| Median | 5% | 5% | 87% | 1% | 1% | 2% |
| First | 5% | 8% | 77% | 8% | 2% | 0% |

The last 10% again had the same bytes as the others, and their copies took 7-8% longer. The [first step](first-step.md) has gained most: it took 1,203 ms above.
What remains of it is the job's start, about 80 ms. In a later step the busiest link needs 753 ms of the 883.
