# All figures of version 0.2.0

The manual keeps one page of current results. These are the full tables of version 0.2.0, with their methods.
[Measuring version 0.2.0](measurements-0.2.0.md) describes the noise.

## Performance

All figures on this page are from real processes, with default settings and every token verified. No
warm-up step and no run is left out. Benchmarking defines the metrics and workloads.
Routing has the planner's figures, and there are separate pages for
faults and several hosts.

### Method

```sh
scripts/build
build/bin/hulmesh bench --optimize 0 --steps 10     # plus the flags of a row
scripts/measure --list                              # named cases
```

Unless stated, a case is `reference`: 512 machines, 150,016 tokens a step, hidden size 1024, FP8 dispatch and
50 Mbit/s. The ideal switch needs 1.10 s. It carries **uncompressed** rows, while Hulmesh compresses them.

The host was an otherwise idle virtual machine with 32 AMD EPYC vCPUs (family 25, no AVX-512) and Linux 6.18, on a physical host with other
tenants. Each case ran once on commit `c644d1e`, except in the comparison of releases. *Steal* is the
CPU time that the hypervisor withheld during a case, from `/proc/stat`. Most cases are limited by the CPUs, and vary with it.
It was below 1 s unless stated.

### One host for each expert

| Flags | Steps | Step p50 / max, s | Time ratio p50 / p99 | Busiest link, s | Load ratio, max | CPU seconds a step |
|---|---|---|---|---|---|---|
| None, with 763 s of steal in 257 s | 150 | 1.33 / 2.70 | 1.21 / 2.22 | 0.83 | 1.30 | 36 |
| `--compression off` | 10 | 1.20 / 1.29 | 1.09 / 1.18 | 1.09 | 1.06 | 33 |
| `--no-fsync` | 10 | 1.17 / 1.29 | 1.06 / 1.18 | 0.80 | 1.03 | 31 |
| `--link-rate 80Mbit` | 6 | 0.88 / 1.13 | 1.29 / 1.66 | 0.53 | 1.19 | 27 |
| `--link-rate 100Mbit` | 6 | 0.91 / 1.27 | 1.66 / 2.32 | 0.44 | 1.33 | 29 |
| `--link-rate 150Mbit --no-fsync` | 6 | 0.84 / 1.20 | 2.29 / 3.29 | 0.28 | 1.14 | 28 |
| `--torus 10x10x10`, 293,000 tokens | 6 | 2.40 / 2.84 | 1.16 / 1.37 | 1.53 | 1.04 | 74 |

With default flags and little steal, the time ratio p50 was 0.95 to 0.96. The CPUs limit
all of these cases: 32 cores need 0.84 s for 27 CPU seconds. At 25 Mbit/s they keep up, and the time ratio is
0.76.

With `--hidden 7168 --link-rate 100Mbit`, all machines together saturate the host's one disk. In one run beside a build, the first four steps
took 6.0, 26.7, 7.0 and 8.0 s, where the switch needs 3.8 s, and used up to 23 GB of disk space. The cause of the slow step is not established.

### Replicated experts

Replicas make the ideal switch faster, and Hulmesh does not keep up with it. Times are means over the steps.

| Case | Steps | Step, s | Busiest link, s | Ideal switch, s | CPU seconds a step |
|---|---|---|---|---|---|
| Recorded traffic, one host for each expert | 12 | 1.69 | 1.57 | 2.33 | 33 |
| Recorded traffic, 160 slots; three runs with steal | 12 | 1.18-1.34 | 0.76-0.93 | 0.80 | 30-32 |
| Recorded traffic, 512 slots | 12 | 0.83 | 0.57 | 0.22 | 23 |
| `balanced` | 8 | 0.84 | 0.54 | 0.17 | 23 |
| `balanced --tokens 32` | 10 | 0.159 | 0.062 | 0.019 | 3.9 |

The recorded traffic replays per-token expert selections of Inkling 2 Mini (128 experts, top-8), from
[moe-expert-map](https://github.com/mourad-baazi/moe-expert-map) (MIT license, copyright 2026 VonK): three passes through four layers,
with one request at a time on each machine. Replica counts follow the load, and positions are random. The data is not in this repository.

### Rebalancing

With `--rebalance-slots 512`, starting from one host for each expert. The busiest link is the mean of the run's second half.

| Case | Steps | Mean step, s | Slowest step, s | Busiest link, s | Moved slots |
|---|---|---|---|---|---|
| `reference` | 22 | 0.91 from step 10 | 1.57 | 0.56 | 256 in step 1, then none |
| The same, `--expert-mode client --expert-load-time 1s` | 22 | 1.00 from step 10 | 1.46 | 0.59 | 256 in step 2, then none |
| `shifting`, new hot experts every 5 steps | 20 | 1.03 | 1.45 | 0.75 | 256, then 24 one step after each shift |
| Recorded traffic, six passes | 24 | 0.92 from step 12 | 2.51 | 0.67 | 384 for each layer, 1,707 more up to step 17, then none |

Steps take 26 to 29 CPU seconds, the search included, so on this host they gain much less than their busiest links.

### Unlimited links

These cases have client-hosted experts. `experiments/group_throughput.py --seconds 2` submits one token a rank, in passes of 58 layers:

| Flags | Steps a second: `exchange` | Pipelined | Pass p50, ms: `exchange` | Pipelined |
|---|---|---|---|---|
| None: 16 groups on 4x4x4 | 1,877 | 2,961 | 469 | 307 |
| `--groups 1` | 148 | 280 | 390 | 210 |
| `--groups 1 --torus 8x8x8` | 20 | 24 | 2,911 | 2,460 |
| The same, `--no-fsync` | 28 | 31 | 2,096 | 1,868 |

The comparison of releases has `small_decode`. The throughput of large steps on unlimited links, and `hulmesh roofline`, were not measured on this version.

#### Against gloo

`PYTHONPATH=build/python taskset -c 0-7 python tools/compare_gloo.py` times one layer in 8 processes on 8 cores, with identity experts and PyTorch 2.13.
Gloo has a direct path between all ranks and stores nothing. Hulmesh forwards along a 2x2x2 torus, runs its nodes and etcd on the same cores, and syncs two copies of each result.
Times are medians of three alternating rounds in ms, with the speed-up over the faster of two gloo variants. This script checks one layer of each method, not every token.

| Hidden size | Tokens a rank | Gloo | `exchange` | Pipelined |
|---|---|---|---|---|
| 2048 | 1 | 4.7 | 4.1 (1.13x) | 1.9 (2.48x) |
| 2048 | 32 | 7.0 | 10.5 (0.66x) | 8.0 (0.87x) |
| 2048 | 512 | 50.8 | 62.5 (0.81x) | 60.4 (0.84x) |
| 7168 | 1 | 5.3 | 5.1 (1.03x) | 2.4 (2.16x) |
| 7168 | 32 | 16.3 | 19.6 (0.83x) | 16.1 (1.01x) |
| 7168 | 512 | 295 | 210 (1.41x) | 189 (1.56x) |

### Memory and start-up

| Case | Peak PSS of all nodes, GB | Start, s |
|---|---|---|
| `reference`, 150 steps, with steal | 8.5 | 2.0 |
| `reference --compression off`, 10 steps | 3.7 | 1.1 |
| `reference --rebalance-slots 512`, 22 steps | 7.1 | 1.1 |
| `balanced`, 8 steps | 4.9 | 1.4 |
| 10x10x10, 6 steps | 10.0 | 1.4 |
| One token a machine, 116 steps | 1.8 | 0.8 |

### Against the previous release

Commit `63b3bdc` against `fbe2bc7`, which neither syncs nor compresses, in three alternating runs.

| Case | Figure | Previous | Current | Steal, s: previous; current |
|---|---|---|---|---|
| `reference`, 10 steps | Step p50, s | 1.12, 1.12, 1.13 | 1.04, 1.06, 1.34 | 10, 0, 22; 0, 5, 123 |
| | Time ratio p50 | 1.02, 1.02, 1.02 | 0.95, 0.96, 1.22 | |
| | Busiest link, s | 1.08 | 0.79-0.81 | |
| | CPU seconds a step | 26, 24, 25 | 29, 30, 34 | |
| | Peak PSS, GB | 3.0-3.2 | 4.6-5.0 | |
| `balanced`, 8 steps | Step p50, s | 0.67, 0.68, 1.35 | 0.90, 0.97, 1.12 | 0, 0, 172; 0, 51, 72 |
| | Over its busiest link | 1.5, 1.5, 3.1 | 1.7, 1.8, 2.1 | |
| | Busiest link, s | 0.45 | 0.54 | |
| | Peak PSS, GB | 3.1-3.3 | 5.8-6.6 | |
| Recorded traffic, 160 slots, 12 steps | Step mean, s | 1.33, 1.31, 2.14 | 1.25, 1.18, 1.34 | 6, 1, 414; 60, 9, 94 |
| | Busiest link, s | 1.18-1.19 | 0.84, 0.76, 0.93 | |
| `small_decode` on 4x4x4, 3 passes | Pass p50, s | 0.38, 0.34, 2.08 | 0.93, 0.46, 0.77 | 0, 0, 89; 17, 0, 7 |
| The same, `--pipelined`, 20 passes | Pass p50, s | | 0.65, 0.27, 0.46 | 76, 0, 29 |
| `--tokens 1`, 50 steps | Step p50, ms | 27, 28, 79 | 56, 43, 69 | 0, 0, 72; 15, 0, 24 |
| The same, `--pipelined`, 2 passes | A layer, ms | | 39, 40, 43 | 0, 0, 5 |

The last four rows have `--link-rate unlimited --expert-mode client`. Each step of `balanced` is the first of its layer.
This version is slower on `balanced` and on steps that wait for their acknowledgement, and large steps need more CPU time and memory.

## Performance under faults

What one fault costs, on real node processes. Guarantees has the failure model,
Benchmarking defines the metrics, and Routing explains how traffic avoids a slow link.

Each case ran once on commit `c644d1e`, on the host described in Performance, with less than 1 s of steal.
No step failed and no result was wrong.

### At full load

```sh
scripts/build
scripts/measure fault/reference/kill_hot/combine -- --optimize 0     # --list names all cases
```

Each case runs `reference` on 512 machines with 25 Mbit/s links, and injects its fault during the combine of step 3. The nodes are not told of it.
A normal step takes 1.67 s, at a time ratio of 0.76; the ideal switch carries uncompressed rows. The hot machine is the one that sends the most result bytes.

A multiple is a step's `time_ratio` over its median in steps 0-2. The ideal switch loses the same capacity as the torus and
carries no refused token, so multiples and seconds differ. Detection is the time from the injection to the root's reaction.

| Event | Fault | Step 3, s | Multiple: step 3 | Step 4 | Detection, s | Refused in step 4, of 150,016 |
|---|---|---|---|---|---|---|
| `kill_hot` | Kills the hot machine | 1.85 | 1.17 | 1.00 | 0.06 | 18,612 |
| `kill_root` | Kills machine 0 | 1.88 | 1.15 | 1.00 | 0.06 | 4,220 |
| `pause` | Pauses the hot machine | 2.00 | 1.26 | 1.00 | 0.77 | 18,612 |
| `slow_hot_link` | Slows one of its links to 10% | 1.77 | 1.01 | 0.94 | 0.03 | 0 |

Each expert has one host, so tokens that need the evicted machine are refused. Only that machine's own 293 tokens are lost.

The paused machine is resumed in step 5, and no token is refused from step 6 on. The slow link is restored in step 5, whose multiple is 1.15;
that of step 6 is 1.03. The load ratio of the steps after a fault is at most 1.02, with compression.

### While decoding

```sh
hulmesh bench --pipelined --workload small_decode --torus 4x4x4 --link-rate unlimited --expert-mode client \
  --replicas 2 --steps 348 --optimize 0 --fault step=200,kind=kill,machine=5
```

| Fault in the fourth pass | The six passes of 58 layers, s | Refused tokens |
|---|---|---|
| `kill` | 0.30, 0.26, 0.24, **0.26**, 0.27, 0.25 | 0 |
| `pause` | 0.29, 0.26, 0.27, **0.95**, 0.24, 0.24 | 0 |

### Limits

- A silent fault stalls small steps for its whole detection time.
- The other cases of `scripts/measure` were not timed on this version: faults in dispatch and commit, cut, one-way and flapping links,
  partitions, etcd outages, replicated placements, 1,000 machines and an overloaded host. The load ratios above do not cover them.
- Without an etcd majority, no step commits until a second member is back.
- No case times a client fault or a full disk. The history checker
  and the tests cover their results.

## Measurements on many hosts

operations.md explains how to deploy. Here every machine of the torus is
a virtual machine of its own, so every link is a TCP connection between two hosts. A host has one core;
at 512 and 1,000 the three etcd hosts have four. Those two sizes ran commit `dba9d2c`. The 64 hosts ran
earlier commits, with `--experts 32`.

The network is a software tunnel that runs on the same cores, with a round trip of 2 ms or more. The hosts'
CPU speeds differ by up to a factor of two, and a step waits for the slowest. Each figure is from one run.

Each host runs the following, with links emulated at 50 Mbit/s. `bench` drives that host's rank in one
shared group and checks its tokens. No token was wrong.

```sh
hulmesh up --state-dir DIR --host-file hosts.txt --host NAME --credentials keys \
    --torus 8x8x8 --dispatch-dtype fp8
hulmesh bench --state-dir DIR --workload reference --steps 8 --back-to-back --json report.json
```

### Step time

`bench` reports on its own host. A step's time is the maximum over the hosts, and a range covers the 8 steps.

| | 64 hosts | 512 hosts | 1,000 hosts |
|---|---|---|---|
| From the first start of `up` to its last return, s | 1.6 | 2.7 | 2.4 |
| `reference`: step, s | 0.81-0.99 | 1.01-1.18 | 1.60-2.01 |
| `reference`: the same step on a switch, computed, s | 1.07 | 1.09-1.10 | 2.08 |
| `reference`: load ratio | 0.89 | 0.90 | 0.90 |
| `reference`: CPU seconds of the median node in 8 steps | 0.62 | 0.75 | 1.04 |
| Memory of the median node, MB | 14.7 | 14.9 | 14.8 |
| `balanced`: step, s | 0.35-0.62 | 0.58-0.90 | Not run |
| `balanced` with `static_tree`: step, s | 0.42-1.23 | 0.64-1.67 | Not run |
| `balanced`: time of the busiest link, s | 0.28 | 0.42 | Not run |

At 512 hosts the slowest `reference` step took 1.08 times as long as on the switch, and the median `balanced`
step 1.7 times as long as its busiest link needs. One token through 58 pipelined layers on unlimited links took
3.0 s there, or 52 ms a layer; the cause is not analyzed. That run and the `static_tree` run overlapped with the
start of other virtual machines.

`status` named one slow machine at 512 hosts and two at 1,000. Those two were denied the CPU 82-84% of the time.

### Power loss

Each host ran a job of one rank, and some of them the history checker (`scripts/check-history attach`). A power
loss drops a host's unsynced writes. Afterwards, acknowledged results were fetched and compared bit by bit with
what the clients had received. The 64 hosts had links of 20 Mbit/s; the 512 ran about 1,000 steps a second in all.

| Hosts | Fault | Result |
|---|---|---|
| 64 | Power loss of one host, then of two adjacent ones | 24 fetches, all equal |
| 64 | A slab of 16 partitioned | It returned in one epoch |
| 64 | Power loss of all hosts | 512 fetches, all equal |
| 512 | Power loss of 26 hosts | 208 fetches, all equal |
| 512 | A slab of 64 partitioned | It returned in one epoch, with no degraded link |
| 512 | Power loss of all hosts | Up again in about 15 s; 4,080 fetches, all equal |

On 64 hosts all 61 checked histories passed, with 627,706 rows verified.

On 512 hosts **35 of 64 histories failed property P3**, and none of their 282,145 verified rows was wrong. The hosts
named in the violations that we read had been powered off. With 64 checkers polling it, `status` timed out for up to
20 s around a membership change, and in that run the checker took a missing status to mean that no machine was dead.
One record confirms this explanation; the others were not traced, and the run was not repeated.

### Limits

- Faults and pipelining were not run on 1,000 hosts. Throughput at higher link rates was not measured on this version.
  The journal has notes on earlier versions, with many machines a host.
- Set `--link-rate` to what the slowest host's network carries, or measure the links. `load_ratio`
  assumes that rate on every link, so it rises when the router avoids links that the real network slows down.
- A saturated network can drop all heartbeats of a detection timeout. That resets links and can
  evict a live host. Unlimited links saturate any network that is slower than the CPUs.
- A host that loses packets stays a member, and every step waits for its TCP connections. Linux 6.15 and later
  cap their retransmission timeout at 1 s; on older kernels it keeps doubling.
- Many concurrent `status` requests can time out during a membership change, as above.

## Routing

These figures are from the planner, with compression off, 50 Mbit/s and 1.5 ms a hop for routing messages. Every step counts, a layer's first included.
Benchmarking defines the workloads and metrics, and Performance has the times of real processes.

### Traffic that was not used for tuning

A step's *limit* is 1.2, or 1.1 times what an offline optimizer achieves if that is more. For the first three rows,
the scenarios and the optimizer come from programs outside this project.

| Traffic | Steps above the limit | Of these, a layer's first | Worst, over the limit |
|---|---|---|---|
| 128 random scenarios with topics, uneven batches and five kinds of placement | 20 of 512 | 11 | 1.09 |
| Recorded selections of DeepSeek-V2-Lite, on 4x4x4 and 8x8x8 with three replica counts | 3 of 72 | 3 | 1.03 |
| The same for DeepSeek-V4.1-Flash | 5 of 72 | 5 | 1.06 |
| `random` with a slow link, a cut link or a dead machine: the second step with it | 2 of 50 | | 1.07 |

The same cases for Inkling 2 Mini, which was used for tuning, miss in 10 of 72 steps, by at most 3%. Most misses are steps that volume limits, or whose
busiest link needs under 0.45 s. The last row is from this command:

```sh
ninja -C build routing_study
build/bin/routing_study random --first-seed 1001 --seeds 50 --steps 3 --fault random --optimize
```

### Named workloads

The `adaptive` columns cover 4 steps of one layer on each of three seeds. The baselines are the load ratio of one step on seed 301 (`--policy`).

```sh
build/bin/routing_study reference many_hot --first-seed 301 --seeds 3
```

| Workload | Load ratio: mean, worst | Overlapped ratio | Links a token | `static_tree` | `ecmp` | `dimension_order` |
|---|---|---|---|---|---|---|
| `reference` | 1.049, 1.057 | 0.990 | 25.2 | 1.41 | 1.52 | 2.95 |
| `many_hot` | 1.059, 1.083 | 1.018 | 26.3 | 1.61 | 1.66 | 3.82 |
| `regional` | 1.046, 1.054 | 0.988 | 25.2 | 1.69 | 2.06 | 4.90 |
| `incast` | 1.026, 1.027 | 1.008 | 30.7 | 2.88 | 1.33 | 2.69 |
| `two_replicas` | 1.120, 1.142 | 1.033 | 20.3 | 2.13 | 2.41 | 3.94 |
| `random_placement` | 1.127, 1.173 | 1.067 | 24.9 | 1.75 | 2.11 | 3.47 |
| `hot_ring` | 1.269, 1.286 | 1.224 | 22.4 | 2.67 | 2.88 | 3.53 |
| `prefill` | 1.074, 1.129 | 0.962 | 11.2 | 1.59 | 2.34 | 2.82 |
| `uniform` | 1.92, 1.94 | 2.17 | 24.8 | 2.19 | 3.59 | 3.91 |
| `balanced` | 2.71, 2.87 | 2.64 | 14.3 | 6.42 | 6.62 | 8.11 |

- The overlapped ratio can be below 1 because the switch sends a copy of each token per host, and a tree does not.
- `hot_ring` is limited by a cut, and 1.20 is achievable there. `uniform` and `balanced` are limited by volume: their busiest link is 1.09 and 1.11 times the mean.
- The trees of `uniform` are 2% larger than exact Steiner trees, and those of `balanced` 11%, on 480 sampled tokens (`--steiner-samples 40`).

### Cost

A step of 150,000 tokens on 512 machines takes 2.7 to 3.5 CPU seconds in all routers together, with the planner's own byte counting, on a busy AMD EPYC
(Zen 5). About 0.1 s of that is the root's solver. A distance table's time grows in proportion to the machine count. Waves and reports add 34 MB to a
`reference` step, 0.3% of its bytes. A source keeps about one byte per link and layer, and the root 8.

## Placement search

These figures are from the planner, on the first two layers of `layer_cycle` with 1,024 slots, 8x8x8 and hidden
size 1024. They are means over seeds 101 to 110 and over steps that the search did not see, each layer's first step
included. `balanced` has replicas in proportion to load at random positions.

```sh
hulmesh place --workload layer_cycle --layers 2 --seed 101 --first-step 580 --steps 2 --slots 1024 --output placement.json
hulmesh plan --workload layer_cycle --layers 2 --seed 101 --steps 6 --placement placement.json
hulmesh plan --workload balanced --layers 2 --seed 101 --steps 6
hulmesh plan --workload balanced --layers 2 --seed 101 --steps 2 --policy ecmp
```

| Placement | Policy | Links a token | Busiest link, MB | Mean link, MB |
|---|---|---|---|---|
| `hulmesh place` | `adaptive` | 12.3 | 2.39 | 2.09 |
| `balanced` | `adaptive` | 14.0 | 2.62 | 2.35 |
| `balanced` | `ecmp` | 26.5 | 5.90 | 4.17 |
| `balanced` | `dimension_order` | 26.5 | 6.65 | 4.17 |

The busiest link carries 8.9% fewer bytes than with `balanced` (worst seed 7.6%, best 9.5%), and 40% of what `ecmp`
needs (worst seed 42%). On 512 real processes (`hulmesh bench` with the flags of the second command, 4 steps), each step's
overlapped ratio was within 0.4% of the planner's, and its load ratio within 2.2%.

The gain is limited by how little the picks of this workload are correlated; the
journal has the evidence, and results for other traces and topologies.

## Row compression

Rows of 1,024 values on one core of a Zen 5 virtual machine, in the cache, from `build/bin/codec_benchmark`.
FP8 sizes include the scales, so a plain FP8 row has 8.25 bits a value.

| Values | BF16: bits a value | Encode + decode, ns | FP8: bits a value | Encode + decode, ns |
|---|---|---|---|---|
| Gaussian | 10.71 | 271 + 197 | 7.02 | 215 + 180 |
| Student-t, with log-normal scales and outliers | 11.29 | 284 + 215 | 7.86 | 233 + 194 |
| Random bits | 16 | 361 + 5 | 8.25 | 285 + 5 |


## Exact sums

From `build/bin/numeric_benchmark` on one AMD EPYC (Zen 5) core with AVX-512, at hidden size 1024. The
range covers five repetitions on a virtual machine whose host has other tenants; time is proportional to the hidden size.

| Operation | Nanoseconds |
|---|---|
| Built-in expert and its term, FP8 input | 430-450 |
| Merge two terms | 620-1,020 |
| Merge a term and a sum of 3 | 1,160-1,200 |
| The same with AVX2 only | 1,140-1,820 |
| Merge two sums of 4 | 990-1,070 |
| Add three inputs and round | 1,170-1,190 |

## DeepEP's own tests

They ran on 4 processes with CPU tensors and gloo in place of CUDA and NCCL, with 32 tokens a rank and 32 experts, and without
their timing parts.

| Test | Result |
|---|---|
| `tests/ep/test_ep.py` at `009ee50`, without its check of `dst_buffer_slot_idx` | The 12 cases without `bias` pass bit for bit, and so do the 24 with `--do-cpu-sync 0 --defer-epilogue 0 --masked-ratio 0.2`. With `bias` the sum is rounded twice, so the test's exact comparison fails; all 36 cases pass with a difference of up to 1e-5 by its own measure. |
| `tests/legacy/test_low_latency.py` at `dd758ca`, without the checks that read the tensors of the handle | All 16 cases pass |

The dispatchers of vLLM and SGLang have not been run.

## The history checker

Real processes on one overloaded host with 32 cores. The runs of 1,000 processes have not been repeated on these commits.

| Runs | Commit | Faults | Verified rows | Violations |
|---|---|---|---|---|
| `workers`, `model_ids`, `rebalancing`, `decoding` | `f73b278` | 73 | 407,253 | 0 |
| `rank_a_process` | `3b7b143` | 26 | 59,310 | 0 |
| `power_loss` | `f73b278` | 9 | 87,833 | 0 |
| `512_full_load`, `512_streaming_full_load`, `512_decoding`, `512_two_call` | `8a2bb12` | 23 | 7,279,321 | 0 |
