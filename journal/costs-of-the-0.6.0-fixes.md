# What the fixes of version 0.6.0 cost

The [latest series](#after-the-bounds-on-memory) has the present figures. In the earlier ones, no step time is higher than that of 0.5.0 (cd30542c) beyond the noise. The noise was about 15% in the second series and often 30% or more in the first, so a smaller cost would not show.
The highest load ratio of large steps on 2x2x2 with unlimited links rose in all six pairs, by 1-18%; the cause was not traced. Two [cases outside these series](#slower-cases-outside-these-series) are much slower.

## Speed

Real processes on one host with 32 AMD EPYC vCPUs. The two commits ran alternately, three times each, and cells are the three runs in order. Every token of `bench` was verified; the Python cases check no output.

| Series | Commit with the fixes | `--seed` | CPU seconds lost to the hypervisor: 0.5.0; with the fixes |
|---|---|---|---|
| A | 8bb26d60 | 83 | 49, 1, 51; 19, 10, 9, which favors the fixes |
| B | 479c6168, which differs only in the connectors | 97 | 8, 1, 1; 2, 3, 1 |

B repeats with more samples the cases that A suggested were slower. Later commits, which change the send window, the relays' sums and the credit of backups again, were not measured.

| Case | Series | Figure | 0.5.0 | With the fixes |
|---|---|---|---|---|
| `short/reference` | A | Step p50, s | 1.09, 0.926, 1.35 | 1.07, 0.928, 0.940 |
| | | Step p99 | 1.14, 1.11, 1.46 | 1.33, 1.09, 1.15 |
| | | Highest load ratio | 0.93, 0.93, 1.00 | 1.00, 1.01, 0.95 |
| | | Start of the cluster, s | 1.10, 0.83, 1.06 | 1.06, 0.93, 0.77 |
| `short/rebalanced` | B | p50 from step 8, s | 0.852, 0.749, 0.756 | 0.763, 0.800, 0.760 |
| | | Highest load ratio of all steps | 1.59, 1.63, 1.59 | 1.73, 1.72, 1.60 |
| | | Start of the cluster, s | 0.99, 0.91, 0.94 | 1.04, 1.26, 1.20 |
| `short/fast` | A | Step p50, s | 0.328, 0.350, 0.407 | 0.373, 0.368, 0.412 |
| | | Step p99 | 0.369, 0.416, 0.435 | 0.475, 0.419, 0.437 |
| | | Highest load ratio | 1.49, 1.40, 1.42 | **1.50, 1.64, 1.59** |
| *Fast, 12 steps* | B | Step p50, s | 0.294, 0.332, 0.325 | 0.296, 0.335, 0.325 |
| | | Step p99 | 0.444, 0.436, 0.419 | 0.436, 0.437, 0.434 |
| | | Highest load ratio | 1.50, 1.42, 1.50 | **1.55, 1.67, 1.60** |
| `short/fast_client` | A | Step p50, s | 0.536, 0.460, 0.602 | 0.471, 0.450, 0.471 |
| | | Step p99 | 0.581, 0.673, 0.658 | 0.539, 0.582, 0.758 |
| `short/ring_10gbit` | A | Step p50, s | 0.164, 0.177, 0.198 | 0.181, 0.186, 0.203 |
| | | Step p99 | 0.209, 0.248, 0.256 | 0.269, 0.254, 0.266 |
| *Ring, 20 steps* | B | Step p50, s | 0.180, 0.163, 0.188 | 0.177, 0.188, 0.188 |
| | | Step p99 | 0.248, 0.218, 0.259 | 0.251, 0.259, 0.229 |
| `short/decode_8` | A | Pass p50, ms | 44.9, 38.5, 61.5 | 38.4, 41.1, 54.6 |
| | | Slowest pass | 103, 58, 180 | 92, 79, 118 |
| `short/pause` | A | Longest step, ms | 34, 28, 23 | 25, 26, 24 |
| *Decode on 512 machines*, 48 steps | A | Pass p50, ms | 551, 551, 525 | 522, 614, 533 |
| | | Slowest pass | 621, 571, 705 | 559, 818, 891 |
| The same, 96 steps | B | Pass p50, ms | 596, 574, 564 | 563, 600, 600 |
| | | Slowest pass | 743, 696, 653 | 684, 707, 645 |
| *Non-durable, small* | A | Pass p50, ms | 22.9, 22.2, 23.0 | 21.7, 23.8, 21.9 |
| | | Slowest pass | 37, 36, 85 | 32, 49, 64 |
| *Non-durable, large* | A | Step p50, s | 0.161, 0.155, 0.162 | 0.164, 0.153, 0.169 |
| | | Step p99 | 0.189, 0.200, 0.192 | 0.205, 0.191, 0.201 |
| Python `exchange`, one token | A | p50 of 300, ms | 5.12, 3.12, 2.88 | 2.76, 2.94, 2.91 |
| The same, 3,000 tokens a rank | A | p50 of 7 | 95.6, 92.1, 96.6 | 84.1, 90.5, 94.6 |
| `dispatch` and `combine`, 5 tokens a rank | A | p50 of 150 | 7.60, 5.13, 4.64 | 4.25, 4.55, 4.40 |
| The same within `run_iteration` | A | p50 of 150 | 18.9, 12.3, 10.6 | 10.5, 11.5, 10.7 |
| `dispatch` and `combine`, 3,000 tokens a rank | A | p50 of 5 | 189, 169, 167 | 175, 191, 183 |
| | B | p50 of 20 | 156, 172, 174 | 167, 168, 168 |
| `up --torus 2x2x2`, new directory | A | One start, ms | 740, 598, 573 | 785, 990, 778 |
| | B | p50 of 9 | 683, 627, 673 | 678, 573, 640 |
| | | Slowest of 9 | 970, 1,027, 873 | 1,084, 778, 1,188 |
| `up --torus 6x6x6` | A | One start, ms | 699, 640, 725 | 727, 685, 704 |
| `status` on 2x2x2 | A | p50 of 9, ms | 88, 77, 67 | 59, 62, 75 |
| `status` on 6x6x6 | A | p50 of 9 | 94, 82, 80 | 80, 73, 68 |

Single starts of one commit differ by a factor of two or more, so three of them show no difference.

The cases `short/*` are `scripts/measure CASE -- --seed SEED`, and `short/pause` has no seed. Those in italics are `hulmesh bench --optimize 0 --seed SEED` with these flags:

```text
Fast, 12 steps           --hidden 7168 --torus 2x2x2 --tokens 4096 --link-rate unlimited --steps 12
Ring, 20 steps           --hidden 7168 --torus 8x1x1 --tokens 2048 --link-rate 10Gbit --steps 20
Decode on 512 machines   --pipelined --expert-mode client --tokens 4 --layers 8 --steps 48
Non-durable, both        --no-durable --torus 2x2x2 --hidden 7168 --link-rate unlimited
  small                  --tokens 3 --layers 24 --steps 960 --pipelined --expert-mode client
  large                  --tokens 3000 --steps 6
```

The Python cases use one client for all ranks of `LocalCluster("2x2x2", experts=64, top_k=6, hidden=2048, link_rate="unlimited")`, with random BF16 tokens and `HULMESH_LAUNCH_ID` set.
The two-call ones add `expert_mode="client"` and a `model_id`, and combine the received rows unchanged. No series has several hosts, link latency or a connector.

### Slower cases outside these series

Both were seen in tests on a heavily loaded host, and were [fixed later](send-window.md#results). Those runs did not confirm the higher load ratio.

- A `dispatch` of 4,096 tokens of hidden size 7168 from one rank, on 3x3x3 with `--link-latency 25ms` and unlimited links, took 2.5 s instead of 0.6-0.7 s, in two steps of each version. Two-call steps had a fixed [send window](memory-bounds.md).
- A step with a copy of 70 MiB on a link of 50 Mbit/s, [beside another job's small steps](bugs/ST565-large-backup-blocks-small-job.md), took 11.1 s instead of 7.2 s.

## After the work on routing and speed

cd30542c and 48d84430 ran alternately, three times each, on 32 idle EPYC vCPUs. Each case is `hulmesh bench --optimize 0 --seed 211` on real processes, with every token verified. Cells are the three runs in order, in ms.
Passes add `--pipelined --expert-mode client`. The hypervisor withheld 5 to 12 CPU seconds from each run of 0.5.0, and 2 to 3 from the others.

| Case | p50: 0.5.0 | Now | Slowest: 0.5.0 | Now |
|---|---|---|---|---|
| A pass of 8 layers, 512 machines, 4 tokens | 624, 597, 527 | 432, 430, 389 | 738, 625, 589 | **694, 1088, 704** |
| The same at 10 Gbit/s | 416, 381, 415 | 412, 429, 393 | 510, 556, 625 | 480, 621, 475 |
| [Uneven passes](routing-first-steps.md) of 48 layers on 4x4x1 | 317, 307, 305 | 314, 327, 320 | 1450, 1520, 1448 | 528, 420, 387 |
| A [recorded trace](padding.md) there, 4 tokens | 110, 113, 106 | 106, 108, 106 | 151, 142, 133 | **184, 181, 190** |
| The same in 128 rows | 294, 301, 303 | 117, 111, 117 | 320, 317, 357 | 133, 159, 149 |
| 58 layers on 2x2x2, 1 token, 50 passes | 40, 40, 41 | 38, 37, 38 | 57, 54, 60 | **54, 78, 83** |
| 58 layers on 4x2x2, 4 tokens, 20 passes | 130, 123, 136 | 122, 120, 120 | 169, 154, 168 | **198, 215, 195** |
| `reference`, 6 steps | 940, 902, 963 | 902, 934, 921 | 1082, 1049, 1087 | 1035, 1044, 1068 |
| `balanced`, 5 steps | 743, 742, 771 | 749, 809, 729 | 938, 875, 838 | 859, 871, 853 |
| `--rebalance-slots 512`, from step 8 of 12 | 784, 758, 782 | 764, 761, 798 | | |
| *Fast*, 8 steps | 346, 408, 379 | 381, 384, 420 | 464, 441, 453 | 448, 420, 460 |
| *Ring*, 10 steps | 185, 200, 203 | 201, 183, 214 | 257, 260, 238 | 264, 255, 244 |

**The slowest pass of four small cases is 13% to 37% longer, by the medians.** It is [a job's first or second pass](first-passes.md).

The highest load ratio is unchanged in `reference` (0.93-0.94). It rose from 1.45-1.47 to 1.65-1.70 in the uneven passes, and from 1.44-1.58 to 1.60-1.69 in *Fast*; these runs did not check whether 1.2 is achievable there.

On 1,000 processes, the first of three steps has a ratio of 1.08 to 1.42, against 1.03 to 1.77 in 83f5a19d, and the others 0.89. I had suspected the shared prices or the new batching rule, but builds without either vary as much ([NW321](bugs/NW321-thousand-processes-are-slower.md)).

With 16 nodes on one CPU, the [longer threshold of a slow yield](time-small-steps.md#two-causes) shortens small steps by 30%, but beside two or three busy programs it makes them 1.4 to 1.8 times as long. That was measured on a loaded host.

## After the bounds on memory

cd30542c and f5e96b0e ran alternately, three times each, on 32 idle EPYC vCPUs, as `hulmesh bench --optimize 0 --seed 317` on real processes, with every token verified. Cells are the three runs in order, in ms.

| Case | p50: 0.5.0 | Now | Slowest: 0.5.0 | Now |
|---|---|---|---|---|
| A pass of 58 layers on 2x2x2, 1 token, 30 passes | 41, 42, 39 | 40, 38, 39 | 109, 69, 55 | 60, 78, 80 |
| The same on 4x2x2, 4 tokens, 15 passes | 126, 132, 130 | 130, 124, 125 | 183, 152, 168 | **229, 208, 194** |
| *Non-durable, small* | 23, 23, 23 | 21, 21, 21 | 39, 39, 32 | **55, 38, 69** |
| A pass of 8 layers, 512 machines, 4 tokens, 6 passes | 563, 579, 583 | 452, 426, 481 | 641, 650, 604 | **708, 663, 740** |
| `reference`, 6 steps | 910, 905, 920 | **931, 955, 969** | 1046, 1169, 1045 | **1319, 1144, 1229** |
| *Fast*, 8 steps | 311, 357, 362 | **336, 397, 411** | 391, 450, 431 | 427, 457, 482 |
| The same with `--expert-mode client`, 5 steps | 519, 508, 495 | 506, 547, 552 | 577, 656, 543 | **709, 760, 785** |
| *Ring*, 10 steps | 195, 196, 190 | **203, 209, 232** | 264, 278, 261 | 247, 252, 297 |

**Large steps are 5% to 11% slower by the medians, and the slowest step of `reference` is 17% slower.** The nodes take 9% more CPU time in `reference` and in *Fast*. With workers, their peak memory is 1.96-1.99 GB instead of 1.49-1.64.
A profile of 216 machines on a loaded host showed no single cause; the calls that replace POPCNT are 0.2% of it.

A second series, on another host of that kind and without 0.5.0, does not blame the nodes' new bounds on memory. It compared 8b040d1e, just before them, with 4de3780d:

| Case | p50: before | After | Slowest: before | After |
|---|---|---|---|---|
| `reference` | 941, 920, 905 | 908, 901, 890 | 1108, 1044, 1037 | 1052, 1214, 1080 |
| The same without the [filter of usage reports](bugs/NW1003-control-messages-of-many-jobs-starve-slow-link.md) | | 916, 897, 911 | | 1064, 1024, 1035 |
| *Fast* | 337, 351, 356 | 372, 333, 360 | 384, 440, 407 | 445, 430, 431 |
| The same with workers | 431, 467, 453 | 444, 435, 452 | 650, 705, 723 | 687, 648, 540 |

Here `reference` and *Fast* have the medians and CPU times that 0.5.0 had in the first series, so that difference may be noise. The higher peak memory with workers was there before the bounds.

## Availability, formats and protocols

These are the main costs that the [bug records](bugs) state; they were not measured here. The [changelog](../CHANGELOG.md) has the changes that programs need.

| Area | Cost | Record |
|---|---|---|
| Availability | Two hosts or racks commit nothing after the loss of one, until it returns or is drained. Non-durable jobs go on | [ST400](bugs/ST400-both-copies-on-one-host.md) |
| | After `recover`, `drain` of an absent machine exits with 1 until the skipped steps expire. A lost older result is *unreachable* while any machine is absent | [OP401](bugs/OP401-drain-after-recovery-releases-last-copies.md), [OP403](bugs/OP403-recovery-reports-intact-results-as-lost.md) |
| | A host that reaches one of three etcd members cannot start a spare or rotate credentials | [OP61-r](bugs/OP61-r-rotation-reads-one-member.md) |
| | A path that dies during congestion is closed after up to 30 s instead of 5 | [NW322](bugs/NW322-congested-link-leaves-an-epoch.md) |
| | `status` takes 2 s beside a silent host, 3 s beside a paused etcd member and up to 6 s beside hung disks, instead of 1 s | [OP426](bugs/OP426-lost-packet-is-lost-quorum.md), [OP405](bugs/OP405-healthy-with-hung-etcd-disks.md) |
| | A job that starts before its worker without a `model_id` has attached fails one step | [K5](bugs/K5-workers-without-model-id.md) |
| | A node keeps 8 MiB free, and 4 MiB for each data thread. A two-call step fails at a relay without memory | [Memory bounds](memory-bounds.md) |
| | After a recovery with calls in flight, their holders are not safe to stop until the import, `--retain-unclaimed` or `results release --all` | [OP1041](bugs/OP1041-drain-ignores-copies-that-await-import.md) |
| | A single failing worker is replaced two steps and 1 s later | [Probes](worker-state.md#probes) |
| | A machine's first slow unlimited link is reported about 0.1 s later | [Slow links](slow-links-without-a-rate.md) |
| | In training with peers, an evaluation pass reads all local experts: 45-58 ms of CPU time instead of 27-34 for 36 MiB. A training step takes 10% more | [CN63](bugs/CN63-retries-alternate-forever.md) |
| Formats | The decision log has format 5 instead of 4, which 0.5.0 refuses, so the upgrade cannot be undone. The log has new entries, and its snapshot and the result log's state record have trailing fields | [OP42](bugs/OP42-recovery-hides-lost-results.md), [JB402](bugs/JB402-iteration-commits-twice.md) |
| | A ticket names its cluster, and those of earlier versions are rejected | [JB502](bugs/JB502-ticket-of-another-cluster-resolves.md) |
| | A manifest of a stored version has a fourth entry, which 0.5.0 cannot read | [CN1165](bugs/CN1165-rolled-back-version-counts-as-latest.md) |
| | Step numbers after a recovery can be about 10^14, and stay below 2^53 for 29 recoveries or more | [OP150](bugs/OP150-second-recovery-reuses-step-numbers.md) |
| | The default `model_id` of a parallelized model changes | [CN522](bugs/CN522-model-id-omits-activation.md) |
| Protocols | The client protocol has version 6 instead of 5, and the link protocol 9 instead of 8, so all nodes and clients upgrade together | |
| | A source sends a holder about 14 MiB of copies for each round trip: 70 MB/s at 200 ms | [Flow control](backup-flow-control.md) |
| | A client with peers needs a launch id, and a two-call step with peers must name its batch | [JB12](bugs/JB12-rank-of-another-launch.md), [CN63](bugs/CN63-retries-alternate-forever.md) |
