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
