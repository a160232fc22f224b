# Version 0.5.0 against 0.4.0

`scripts/measure short` on 32 idle AMD EPYC vCPUs without AVX-512, alternately with commit 4bc7132, three times each. Every token was verified. Cells are the three runs in order.

## The release (commit 230b61db)

The release differs from this commit by [one rule of the router](rebalancing.md), which changed no planned load ratio on 512 machines. The runs of 0.4.0 lost 304, 7 and 6 CPU seconds to the hypervisor, so its first is too slow;
those of 230b61db lost 14, 32 and 66. Cases of `bench` have `--optimize 0`. Those of `tail/decode/*/2` have `--seconds 3`, and the two-call one 2. The recorded traffic has seed 47.

| Case | 0.4.0 | 230b61db |
|---|---|---|
| `short/fast`, p50 in s | 1.06, 0.934, 0.847 | 0.367, 0.377, 0.397 |
| Its slowest step | 1.25, 1.13, 1.09 | 0.452, 0.44, 0.442 |
| Its nodes' memory, GB | 0.827, 0.826, 0.832 | 1.83, 1.86, 1.83 |
| Its nodes' CPU seconds a step | 9.01, 8.14, 7.54 | 7.16, 6.87, 7.12 |
| `short/fast_client`, p50 | 1.18, 1.05, 1.04 | 0.463, 0.468, 0.50 |
| Its slowest step | 1.37, 1.3, 1.16 | 0.596, 0.696, 0.75 |
| The same with `--torus 3x3x3 --tokens 512`, p50 | 0.377, 0.361, 0.353 | 0.289, 0.263, 0.278 |
| `short/ring_10gbit`, p50 | 0.635, 0.647, 0.608 | 0.208, 0.191, 0.201 |
| Its slowest step | 0.767, 0.808, 0.74 | 0.273, 0.245, 0.259 |
| Its busiest link | 0.109, 0.111, 0.108 | 0.107, 0.108, 0.107 |
| The same with `--compression off`, p50 | 0.605, 0.576, 0.556 | 0.245, 0.274, 0.278 |
| `short/decode_8`, pass p50 in ms | 65, 65, 62.7 | 40.5, 38.2, 41.3 |
| Its slowest pass | 78.2, 75.9, 74.7 | 57.7, 58.8, 60.3 |
| Its p50 over 300 passes | Not run | 38, 38.4, 38 |
| Its p99 over 300 passes | Not run | 53.2, 51.7, 46.6 |
| `short/decode_16`, p50 | 186, 194, 174 | 125, 123, 127 |
| `short/decode_8` with `--tokens 32` | 767, 748, 705 | 332, 325, 336 |
| `decode/small`, 20 passes | 177, 168, 164 | 163, 153, 165 |
| `speed/reference`, 10 steps, p50 in s | 1.00, 0.93, 0.896 | 0.919, 0.906, 0.955 |
| Its slowest step | 1.27, 1.17, 1.15 | 1.12, 1.03, 1.14 |
| Its nodes' memory, GB | 3.31, 3.19, 3.15 | 3.16, 3.15, 3.15 |
| `speed/uncompressed`, 5 steps, p50 | 1.21, 1.17, 1.16 | 1.20, 1.19, 1.19 |
| Its slowest step | 1.58, 1.45, 1.45 | 1.31, 1.29, 1.27 |
| `speed/reference` with `--expert-mode client`, 5 steps, p50 | 1.49, 1.38, 1.19 | 1.29, 1.17, 1.13 |
| Its slowest step | 2.46, 1.44, 1.55 | 1.77, 1.67, 1.72 |
| `speed/10x10x10`, 3 steps, p50 | 3.62, 2.61, 2.51 | 3.25, 3.32, 3.32 |
| Its slowest step | 3.71, 2.79, 2.61 | 3.56, 3.52, 3.59 |
| `speed/hidden_7168` with `--retain-steps 2`, 3 steps, p50 | 6.04, 5.38, 5.08 | 5.25, 5.08, 5.14 |
| Its slowest step | 6.84, 5.65, 5.15 | 5.48, 5.09, 5.21 |
| `short/rebalanced`, p50 | 1.20, 1.12, 1.02 | 0.801, 0.767, 0.831 |
| The same with `--compression off` | Not run | 0.766, 0.821, 0.825 |
| `speed/balanced`, 5 steps, p50 | 1.32, 0.874, 0.854 | 0.74, 0.743, 0.733 |
| Recorded traffic, 160 slots, 2 passes of 4 layers, mean | 1.26, 1.07, 1.05 | 0.91, 0.942, 1.01 |
| `short/pause`, longest step in ms | 741, 736, 736 | 19, 26, 27 |
| `short/cut_link` | 709, 737, 737 | 24, 22, 20 |
| `pauses_500` | 503, 502, 503 | 28, 30, 32 |
| Its slowdown | 2.11, 2.19, 1.96 | 1.05, 1.05, 1.16 |
| `flapping_link_1000`, longest step | 736, 736, 738 | 29, 22, 28 |
| `worker_pauses_300`, slowdown | 1.46, 1.48, 1.40 | 1.05, 1.05, 1.07 |
| `frequent_faults`, slowdown | 1.55, 1.31, 1.32 | 1.00, 1.05, 1.05 |
| `large_job`, slowdown | 2.84, 3.68, 3.55 | 1.61, 1.59, 1.54 |
| `pause_root_after_neighbor_2500`, longest step | 4,542, 4,549, 4,548 | 288, 276, 15 |
| `pause_etcd_leader`, added delay | 1,321, 1,421, 1,022 | 244, 140, 246 |
| `two_call/pause`, longest step | 740, 739, 728 | 29, 27, 28 |
| `fault/reference/kill_hot/combine`, a step before the fault in s | 1.64, 1.64, 1.64 | 1.65, 1.66, 1.65 |
| The fault's step | 2.08, 2.06, 2.06 | 1.61, 1.60, 1.61 |
| The slowest later one | 1.57, 1.55, 1.58 | 1.46, 1.45, 1.48 |
| `fault/reference/slow_hot_link/combine`, the fault's step | 1.75, 1.75, 1.71 | 1.75, 1.71, 1.74 |
| The slowest of the next three | 1.93, 1.91, 1.94 | 1.91, 1.96, 1.88 |
| `compare_gloo.py`, 2048 x 1, pipelined, ms | 1.50, 1.13, 1.65 | 1.73, 1.82, 1.96 |
| `compare_gloo.py`, 2048 x 32, pipelined, ms | 5.44, 4.58, 4.79 | 5.52, 5.38, 4.83 |
| `compare_gloo.py`, 2048 x 512, pipelined, ms | 80.01, 59.30, 47.15 | 59.54, 65.68, 58.84 |
| `compare_gloo.py`, 7168 x 1, pipelined, ms | 1.85, 1.63, 1.80 | 1.87, 2.16, 1.65 |
| `compare_gloo.py`, 7168 x 32, pipelined, ms | 12.28, 14.32, 10.90 | 11.70, 12.29, 9.03 |
| `compare_gloo.py`, 7168 x 512, pipelined, ms | 176, 162, 126 | 151, 144, 121 |

The first version, a9fd56c, ran 5 steps of `reference` after each run of 0.4.0: p50 1.62, 1.57 and 1.57 s, and slowest 1.87, 2.08 and 2.02 s. MPI and the roofline ran three times on another host of the same kind.
The rates, 4,096 processes and `compare_generate.py` ran only on 230b61db; [4,096 machines](scale-4096.md) has an earlier comparison.

**Slower than 0.4.0:**

- [1,000 processes](bugs/NW321-thousand-processes-are-slower.md), by 27-32% in the two clean pairs. The short suite has no case of that size, so nobody saw it until this run. Two other hosts did not reproduce it.
- `reference` without compression, by 2-3% at the median, and with client-hosted experts by 11-16% at its slowest step.
- One token a rank from Python on 8 cores, in five of six pairs and by up to 61%; also 512 tokens of hidden size 2048, by 11-25% in the clean pairs.
- The first fast case needs 1.8 GB instead of 0.8, for the [reserved pools](first-step.md).

The paused root's third run had no step above 15 ms. I did not find out whether that pause missed the root.

## With the pace rule and copies past the cache (commit 1c7d070a)

The first pair lost 193 and 38 CPU seconds to the hypervisor, and the other runs at most 3.

| Case | 0.4.0 | 1c7d070a |
|---|---|---|
| `fast`, p50 in s | 0.810, 0.843, 0.778 | 0.492, 0.386, 0.394 |
| `fast_client` | 1.093, 0.883, 0.946 | 0.561, 0.500, 0.518 |
| 3x3x3, 512 tokens, client-hosted experts | 0.484, 0.347, 0.357 | 0.335, 0.293, 0.289 |
| `ring_10gbit`, p50 in s | 0.636, 0.543, 0.531 | 0.191, 0.180, 0.209 |
| The same, p99 over the busiest link | 6.79, 6.84, 6.45 | 2.36, 2.48, 2.63 |
| `decode_8`, pass p50 in ms | 72.3, 58.4, 59.1 | 42.0, 41.5, 45.2 |
| `decode_16` | 273.3, 178.6, 179.6 | 141.3, 140.0, 143.9 |
| 2x2x2, 32 tokens | 879, 689, 705 | 335, 340, 341 |
| `reference`, p50 in s | 1.696, 1.013, 0.956 | 0.956, 0.926, 0.963 |
| The same, p99 | 1.812, 1.200, 1.154 | 1.333, 1.141, 1.305 |
| `rebalanced`, p50 | 1.142, 1.026, 1.092 | 0.795, 0.763, 0.757 |
| `pause`, longest step in ms | 700, 734, 736 | 26, 26, 27 |
| `cut_link` | 744, 736, 736 | 22, 23, 24 |

Against the tables below, which are from other hosts, `fast_client` and the ring have gained. `fast`, `decode_16` and `rebalanced` are 2-7% slower, while 0.4.0 was no slower; that was not traced.
The p99 of `reference` shows no gain from the pace rule here.

## With backups on the data threads, and polling planes (commit 0aaa7261)

The host had no AVX-512, and no run lost over 8 CPU seconds to the hypervisor.

| Case | 0.4.0 | 0aaa7261 |
|---|---|---|
| `fast`, p50 in s | 0.940, 0.818, 0.928 | 0.355, 0.386, 0.388 |
| `fast_client` | 1.163, 0.940, 1.040 | 0.610, 0.566, 0.607 |
| 3x3x3, 512 tokens, client-hosted experts | 0.343, 0.335, 0.345 | 0.281, 0.286, 0.310 |
| `ring_10gbit`, p50 in s | 0.638, 0.581, 0.590 | 0.221, 0.208, 0.205 |
| The same, p99 over the busiest link | 7.23, 6.68, 6.68 | 3.02, 3.01, 2.96 |
| `decode_8`, pass p50 in ms | 65.9, 60.1, 61.7 | 45.0, 42.4, 40.8 |
| `decode_16` | 183.9, 178.2, 177.2 | 139.4, 132.4, 130.8 |
| `reference`, p50 in s | 0.971, 0.953, 0.942 | 1.023, 1.026, 0.982 |
| The same, p99 | 1.185, 1.161, 1.181 | 1.321, 1.291, 1.260 |
| `rebalanced`, p50 | 1.070, 1.065, 1.114 | 0.801, 0.862, 0.780 |
| `pause`, longest step in ms | 737, 736, 736 | 25, 13, 26 |
| `cut_link` | 736, 735, 733 | 24, 24, 23 |

`reference` is slower in all three pairs, by 4-8% at the median and 7-11% at the p99. The ring's p99 is its first step, which the router [holds](routing-pace.md).

| `tail/*`, on d519bf75 | 0.4.0 | d519bf75 |
|---|---|---|
| `large_job` at 5 Mbit/s, slowdown of the dependent job | 3.08, 3.01, 3.07 | 1.92, 1.88, 1.88 |
| The same of the independent job | 2.57, 2.47, 2.72 | 1.64, 1.64, 1.64 |
| `two_call/pause`, longest step in ms | 733, 724, 724 | 88, 47, 17 |
| `two_call/cut_link` | 742, 741, 743 | 42, 87, 108 |
| `pause_root_after_neighbor_2500` | 4,541, 4,541, 4,539 | 326, 294, 358 |

In a profile of `reference`, `__schedule` had 1,100 to 1,600 samples of about 45,000, and was not among the first 22 symbols of 0.4.0. `do_sched_yield` was listed too, so nodes poll within its steps.
The pause of polling after a large step had been shortened from 1 s to 50 ms, for [decode passes](decode-latency.md), and not measured on 512 processes. 7ba2d53d restores 1 s where nodes share a CPU.
These runs alternated with d519bf75, not with 0.4.0:

| Case | d519bf75 | 7ba2d53d |
|---|---|---|
| `reference`, p50 in s | 1.092, 0.966, 1.044 | 0.909, 0.934, 0.937 |
| The same, p99 | 1.349, 1.217, 1.205 | 1.204, 1.272, 1.236 |
| `rebalanced`, p50 | 0.751, 0.815, 0.770 | 0.741, 0.746, 0.737 |

The p99 is the first step, and is still about 5% above that of 0.4.0.

## Without hedges in long steps (commit 70ad265c)

| Case | 0.4.0 | 70ad265c |
|---|---|---|
| `fast`, p50 in s | 0.848, 0.793, 0.870 | 0.376, 0.440, 0.439 |
| `fast_client` | 1.064, 1.056, 1.014 | 0.655, 0.702, 0.688 |
| `ring_10gbit`, p99 over the busiest link | 6.00, 6.77, 6.70 | 2.97, 3.23, 3.21 |
| `decode_8`, pass p50 in ms | 63.3, 63.0, 61.0 | 52.9, 57.8, 60.0 |
| `decode_16` | 178.4, 185.2, 177.3 | 164.1, 168.9, 170.2 |
| `reference`, p50 in s | 0.950, 0.976, 0.942 | 0.991, 0.917, 0.993 |
| The same, p99 | 1.184, 1.195, 1.182 | 1.184, 1.175, 1.221 |
| `rebalanced`, p50 | 1.090, 1.043, 1.139 | 0.792, 0.743, 0.844 |
| `pause`, longest step in ms | 737, 708, 734 | 26, 25, 25 |
| `cut_link` | 706, 707, 737 | 23, 24, 25 |

## After the data threads, hedging and the new hold rule (commit f3506dfc)

| Case | 0.4.0 | f3506dfc |
|---|---|---|
| `fast`, p50 in s | 0.788, 0.891, 0.912 | 0.369, 0.393, 0.410 |
| `fast_client` | 1.052, 1.016, 0.985 | 0.636, 0.680, 0.735 |
| `ring_10gbit`, p99 over the busiest link | 6.03, 7.02, 6.41 | 3.09, 3.20, 3.02 |
| `decode_8`, pass p50 in ms | 58.9, 66.4, 59.2 | 52.8, 59.2, 55.5 |
| `decode_16` | 177.5, 182.1, 175.8 | 160.6, 171.7, 165.4 |
| `reference`, p50 in s | 0.917, 0.934, 0.978 | 0.915, 1.025, 1.022 |
| The same, p99 | 1.170, 1.160, 1.160 | 1.143, 1.251, 1.189 |
| `rebalanced`, p50 | 1.009, 1.083, 1.090 | 0.764, 0.784, 0.792 |
| `pause`, longest step in ms | 738, 708, 737 | 25, 27, 19 |
| `cut_link` | 737, 728, 737 | 25, 25, 17 |

`reference` was 4-10% slower in two of the three pairs. The cause is not known; false reports of unresponsive links, which [NW151](bugs/NW151-hedges-double-a-long-step.md) has since limited, are one candidate.

These ran only on f3506dfc:

| Case | Three runs |
|---|---|
| `speed/balanced`, p50 in s | 0.739, 0.754, 0.827 |
| `pause_root_after_neighbor_2500`, longest step in ms | 696, 666, 708 |
| `pause_etcd_leader`, added delay in ms | 149, 206, 191 |
| `worker_pauses_300`, longest step in ms; slowdown | 39, 48, 43; 1.09, 1.07, 1.07 |

## After the boundary alone (commit e6cef1e)

The third run of e6cef1e lost 243 CPU seconds to the hypervisor, against 3 to 4 in the others.

| Case | 0.4.0 | e6cef1e |
|---|---|---|
| `fast`, p50 in s | 0.948, 0.952, 0.909 | 0.859, 0.967, 0.988 |
| `decode_8`, pass p50 in ms | 66.6, 60.8, 55.4 | 66.2, 58.3, 66.5 |
| `decode_16` | 190.7, 183.8, 164.7 | 192.1, 183.4, 230.5 |
| `reference`, p50 in s | 1.120, 1.048, 0.958 | 1.129, 0.991, 1.633 |

## Version 0.4.0 against 0.3.0

| Case | 0.3.0 | 0.4.0 |
|---|---|---|
| `decode/small --steps 1160`, step p50 | 81-95 ms | 81-88 ms |
| `fault/reference/kill_hot/combine`, the step with the kill; the next one | 1.79 s; 1.43-1.46 s | 2.06-2.07 s; 1.56-1.58 s |
| `fault/reference/slow_hot_link/dispatch`, the highest load ratio; the step after the fault | 1.14-1.31; 1.80-1.81 s | 0.95-0.96; 1.90-1.93 s |
| `balanced`, step | 0.66-0.94 s | 0.83-0.93 s |
| `reference --rebalance-slots 512`, steps 10 to 21 | 0.69-0.89 s | 1.05-1.09 s |
