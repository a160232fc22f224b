# The baseline

Commit `a9fd56c`, tagged `baseline`, is the first that does the whole job: 512 processes, the adaptive
policy, exact sums, backups, commits, and every token checked. Later versions are measured against it.

Real processes on an idle virtual machine with 32 AMD EPYC (Zen 5) vCPUs, with
`hulmesh bench --workload reference --link-rate RATE --steps N`:

| Link rate | Runs x steps | Step p50, s | Time ratio p50 | Worst step | CPU s a step | PSS, GB |
|---|---|---|---|---|---|---|
| 25 Mbit/s | 1 x 8 | 2.204 | 1.004 | 1.019 | 65 | 2.3 |
| 50 Mbit/s | 3 x 6 | 1.39, 1.51, 1.43 | 1.30, 1.38, 1.31 | 1.94 | 44-47 | 3.7 |

All 150,016 tokens were bit-equal to the reference in every step. Its first 512-process run, on a host
shared with builds, had a load ratio of 1.04-1.06 in the steps without a false link reset (see
[false-suspicions.md](false-suspicions.md)), link bytes equal to the kernel's count, and was up in 0.9 s.

At 25 Mbit/s it was already at the ideal switch's time, and a slow link rate hides all software cost:
the same step used 65 of the 70 CPU seconds available. What changed for 50 Mbit/s is in
[node-cpu-cost.md](node-cpu-cost.md).

For scale, `dimension_order` at 25 Mbit/s took 6.38 s a step on a later commit (2 steps), 2.9 times as
long.

## Commit 74604d3 against earlier ones

Three alternating runs of 6 steps of `speed/reference`:

| | Time ratio p50 of each run | Worst step | CPU seconds a step |
|---|---|---|---|
| The `baseline` tag | 1.74, 1.58, 1.69 | 1.84 | 53-58 |
| `553be2a` | 1.07, 1.09, 1.06 | 1.18 | 34-35 |

Three alternating runs on a second virtual machine with 32 AMD EPYC vCPUs. Its other tenants were busiest
during the first run and least during the third, which is the fairest pair.

| Case | `51d1da9` | `6a5019c` |
|---|---|---|
| `rate/50`, 5 steps, time ratio p50 | 1.57, 1.38, 1.19 | 1.19, 1.15, 1.05 |
| `speed/10x10x10`, 4 steps | 2.42, 2.19, 2.04 | 1.71, 1.58, 1.41 |
| `speed/hidden_7168`, 2 steps | 2.61, 2.08, 1.98 | 2.01, 1.87, 1.85 |
| `speed/one_token`, p50 in ms | 49.7, 56.0, 39.9 | 28.5, 25.8, 23.9 |
| `speed/small_decode`, the pass in ms | 668, 764, 677 | 409, 387, 361 |

Its run of 1,000 steps had a time ratio of 1.053 at p50 and 1.224 at p99, with all steps above 1.2 among the first 360. A step
took 90% of the CPUs, so it followed the host's other tenants. That was the reason for the [spliced links](zero-copy-links.md).

## Commit d7b8400 against 74604d3

Three alternating runs of 6 steps of `reference`:

| | Commit | Time ratio p50 of each run | Worst step | CPU seconds a step |
|---|---|---|---|---|
| 50 Mbit/s | 74604d3 | 1.039, 1.038, 1.045 | 1.07 | 27.6-28.2 |
| | d7b8400 | 1.017, 1.020, 1.021 | 1.04 | 24.4 |
| 80 Mbit/s | 74604d3 | 1.44, 1.30, 1.29 | 1.53 | 26.3-28.1 |
| | d7b8400 | 1.10, 1.08, 1.07 | 1.31 | 19.5-21.6 |

Its 1,000 steps had a time ratio of 1.015 at p50, 1.092 at p99 and 1.112 at most. The 40 steps above 1.05 are spread over the
whole run. The memory trimmer, which runs every 30 s, is a suspect that was not tested.
