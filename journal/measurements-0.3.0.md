# Measuring version 0.3.0

## Method

[The manual](../docs/performance.md) has the main figures. All are from real processes. One series ran on the idle development host (Zen 5, commit `bbaed99`, 67 s of steal in
12 minutes). Two ran on virtual machines without AVX-512, marked †: commit `2f17757` alternating with `a9fd56c`, and `f748e38` with `fbe2bc7`.

## Goals and results

| Case | Goal | Measured | With `--no-fsync` |
|---|---|---|---|
| `reference`, time ratio p50 / p99, 3 x 334 steps † | 0.80 / 0.90 | 0.805-0.806 / 0.911-0.921 | 0.78 / 0.88 in 10 steps |
| Its CPU seconds, with the start | 12 | 24.3; 25.5 † | 24.0 |
| Highest rate with a time ratio of 1.2 | 150 Mbit/s | 80: 1.08 at 70, 1.14 at 80, 1.21 at 90 | 1.95 at 150 |
| `balanced`, p50 | 0.40 s | 0.66 s; its link 0.46 s; 19 CPU s | 0.62 s |
| The same with 32 tokens | 75 ms | 163 ms | 118 ms |
| 20 random scenarios over their busiest link, median and worst | 1.15, 1.3 | 1.25, 1.62 | |
| 10x10x10: time ratio; `balanced` over its link | 0.85; 1.5 | 0.96; 2.4 | 0.83 |
| Hidden size 7168 at 100 Mbit/s, time ratio | 0.85 | 1.07 | 0.85 in 6 steps |
| The same on unlimited links, tokens a second | 80,000 | 45,000 | 46,000 |
| A kill; a slow link; as a multiple † | 1.25 | 1.20; 0.99 | |
| Recorded traffic with 128, 160 and 512 slots | 1.75, 0.72, 0.42 s | 1.67, 0.89, 0.67 s | |
| The same rebalanced † | 0.45 s | 0.96 s with 45 s of steal; 0.66 s in an earlier run | |
| `reference` rebalanced † | 0.50 s | 0.79 s | |
| One token on 512 machines: pipelined; acknowledged | 13; 40 ms | 23; 26 ms | 27 ms (goal 18) |
| Pipelined against gloo at 1, 32 and 512 tokens | 2 times | Hidden size 2048: 5.8, 1.8, 1.3; 7168: 6.2, 1.3, 2.3 | |

The other recordings †, as the mean step, its busiest link and the switch, in seconds:

| Model | One machine an expert | 32 more slots |
|---|---|---|
| DeepSeek-V2-Lite | 1.36, 1.29, 1.88 | 0.84, 0.66, 0.79 |
| DeepSeek-V4.1-Flash | 2.30, 2.19, 3.22 | 0.81, 0.59, 0.50 |

## What the figures show

- **Where one machine's links are the limit, the step follows them** within 5 to 16%. With replicas it follows the CPUs: 19 CPU seconds are 0.6 s of 32 cores.
  [The cost of a round](cold-rounds.md) has what was tried.
- **A step needs as much CPU time as on `fbe2bc7`**, and now also compresses, syncs and balances random traffic. `balanced` is still 5 to 18% slower than there.
- **The load ratio of `reference` stayed below 1.05 in all 1,002 steps.** Two steps took 3.6 and 4.1 s, in the two runs with the most steal. That it caused them is not shown.
- **The sync costs a fifth of a step at hidden size 7168**, and about 5% at 1024.

## Not measured

100 pipelined passes of `small_decode` on 4x4x4 did not end within 130 s, during which the host had much steal. A run of 1,000 steps in one cluster was not made.
The baselines' load ratios are those of version 0.2.0.
