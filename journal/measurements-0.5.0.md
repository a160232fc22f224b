# Version 0.5.0 against 0.4.0

`scripts/measure short` on 32 idle AMD EPYC vCPUs without AVX-512, alternately with commit 4bc7132, three times each. Every token was verified. Cells are the three runs in order.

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
