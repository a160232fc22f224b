# Measuring version 0.2.0

## Problem

The new core was tuned on a host with a load average of 40 to 280, where timings say little. Its published figures therefore come from two
series on an otherwise idle virtual machine, all with real processes: three alternating runs of `fbe2bc7` and `63b3bdc`, then one run of each further
case on `c644d1e`. [All figures of version 0.2.0](figures-0.2.0.md) has the results.
That machine has no AVX-512, unlike the development host; the effect was not measured.

## Steal

| Runs | Wall time, s | CPU time that the host counted, s | vCPUs waiting for the host, s |
|---|---|---|---|
| `fbe2bc7`, five cases | 67, 65, 109 | 1,072, 1,005, 1,242 | 19, 2, 770 |
| `63b3bdc`, seven cases | 113, 100, 118 | 1,683, 1,593, 1,755 | 172, 67, 357 |
| `c644d1e`: 150 steps, `--compression off`, `--no-fsync`, rebalancing | 393 | 8,859 | 764 |
| Recorded traffic, faults, 10x10x10 | 140 | 2,604 | 1 |
| Rates, groups, faults while decoding, hidden size 7168 | 256 | 3,216 | 5 |
| Gloo, one group of 512 | 136 | 1,125 | 1 |
| Rebalancing with load times, `balanced`, one token | 62 | 1,234 | 1 |

Steal comes in bursts, so each case also read `/proc/stat`. That showed 763 of the 764 s to lie in the one long run, which is thus the worst measurement of the set.
It is published as it is. Small steps suffer most: 89 s of steal took a pass of the old code from 0.34 to 2.08 s.

## Goals and results

| Case | Goal | Measured |
|---|---|---|
| `reference`, time ratio p50 / p99 | 0.80 / 0.90 | Missed: p50 0.95, 0.96, 1.22 in 10 steps; 1.21 / 2.22 in 150 steps with steal |
| Its CPU seconds; its memory | 12; no growth | Missed: 29 to 36; from 3.1 to 4.6-5.0 GB |
| Highest rate with a time ratio of 1.2 | 150 Mbit/s | Missed: 1.29 at 80 |
| `balanced`; with 32 tokens | 0.40 s; 75 ms | Missed: 0.84 s, where the old code takes 0.67; 145 ms |
| 10x10x10, time ratio | 0.85 | Missed: 1.16 |
| Hidden size 7168, time ratio | 0.85 | No result within 190 s |
| A kill or a slow link, multiple | 1.25 | Met: 1.01 to 1.17 |
| Recorded traffic with 128, 160 and 512 slots | 1.75, 0.72, 0.42 s | 1.69 (met), 1.18-1.34, 0.83 s |
| Rebalancing: `reference`; recorded traffic | 0.50; 0.45 s | Missed: 0.91; 0.92 s |
| A pipelined pass of `small_decode` | 90 ms | Missed: 274 ms without steal |
| One token on 512 machines: pipelined; acknowledged | 13; 40 ms | Missed: 39 to 43; 43 ms without steal, where the old code takes 27 |
| 16 groups | 3,000 steps a second | 2,961 |
| Pipelined against gloo | 2 times | Met for one token; otherwise 0.84 to 1.56 |

## What the figures show

- **The CPUs limit nearly every large step.** It takes 23 to 36 CPU seconds, or at least 0.7 to 1.1 s on 32 cores. The busiest link of `reference`
  fell from 1.08 to 0.80 s, and rebalancing takes it to 0.56 s, but the step follows only at 25 Mbit/s. See [the data plane's limits](data-plane-limits.md).
- **The sync is not the limit of `reference`.** With `--no-fsync` it took 1.17 s, which is more than the 1.04 and 1.06 s with syncs on the earlier commit.
  The two ran on different instances of the machine, so differences of 10% between single runs mean nothing.
- **A layer's first step is routed worse than before.** On `balanced`, the busiest link rose from 0.445 to 0.54 s although rows are now compressed, in all four runs.
- **Pipelining hardly helps on 512 machines.** A step of one token takes 1.0 CPU seconds, against 0.67 before, so 32 cores need 31 ms for it with or without a commit.

## Mistakes

- The run with hidden size 7168 wrote its report only at the end and its output was discarded, so it is unknown whether it was slow or stalled. It also did not exit within 5 s of SIGTERM. A repetition found a [cascade of replacement copies](result-log.md#replacing-slow-holders-on-a-shared-disk).
  Its 195 s displaced the baselines, `layer_cycle` with rebalancing and `hulmesh roofline`.
- The long run came first and only once. Three runs of 50 steps, spread among the other cases, would not all have met the same burst of steal.
