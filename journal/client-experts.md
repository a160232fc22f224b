# Experts hosted by a client

## Problem

With the experts in one C++ client, `layer_cycle` had a time ratio of 1.87, against 1.02 with built-in
experts. It had been put down to CPU time, but the client used only 5 of the step's 141 CPU seconds.

All figures are from real processes on 32 virtual cores, whose speed varied by 20% or more. Unless stated,
a row is one run of `hulmesh bench --workload layer_cycle --expert-mode client --steps 2 --seed 77`. Its
two layers send 58,000 and 24,000 rows to their hottest expert.

## Roofline

A step has 1.2 million requests of 1 KB and replies of 2 KB. Two socket copies of those 3.7 GB, the
experts and the weighting should cost the client about 3.5 CPU seconds. A hot expert's socket must carry
what six links do, 37.5 MB/s of replies. That is 375 to 750 KB in each of the node's rounds of 10 to 20 ms;
the client's send buffer held 208 KB.

## Timeline

A trace of the hot node's open requests showed the cause. They grew to 51,000 of 58,000 and were answered
only when the rest of the step had ended. The client's threads waited for a core 4.5 times as long as they
ran. Each batch needed two of them to be scheduled in turn, and a worker was notified while the one mutex
was held. Probably the woken thread preempted the holder, and all ranks then waited for it.

| Change, each on top of the row above | Time ratios | Open requests, max | Client CPU, s a step |
|---|---|---|---|
| None | 2.14, 2.42 | | 5.5 |
| Send buffer of 2 MB, and the node reads until it is empty | 1.90, 1.76 | 51,000 | 4.9 |
| The client reads up to 4 MB at a time (not kept) | 1.30, 1.70 | 19,000 | 5.2 |
| Experts run on 32 I/O threads (not kept: a slow expert blocks its thread's sockets) | 1.04, 1.23 | 2,900 | 5.4 |
| Reads of 256 KB; 48 threads share one epoll, and release a loop before they run its experts | 1.05, 1.06 | 800 | 10.2 |

The sockets matter too. With the last row's threads:

| Sockets | Time ratios |
|---|---|
| Default send buffer, one read a round | 2.98, 3.17 (a noisy run) |
| 416 KB, the most that `wmem_max` allows by default on Debian 12; reads until empty | 1.07, 2.16 |
| 416 KB; one read a round, but no delay after a round that read 160 KB (kept) | 1.10, 1.08 |
| The same with 2 MB (kept where the kernel allows it) | 1.07, 1.12 |

The shared epoll was a mistake that the time ratio hid: 55% of the client's samples were spinning on its
mutex. Now each loop has two threads of its own, of which one may run experts, and further threads sleep
on a futex until calls block. The client's CPU time for two steps of seed 91 fell from 30.3 s to 13.4 s.

Three alternating runs against the released version, on seeds 201 to 203, which includes the work on the
nodes' event loop:

| | Time ratios of the two steps | Client CPU, s a step |
|---|---|---|
| Released | 1.75, 2.05; 1.84, 1.69; 1.77, 1.72 | 6.2, 5.9, 5.5 |
| Now | 1.10, 1.02; 1.05, 1.01; 1.02, 1.01 | 6.4, 4.7, 4.7 |

**Still sensitive to saturation.** Twelve steps of seed 91 gave a median of 1.035 and a maximum of 1.19.
Later, on a slower host with other small clusters running, they gave 1.10 and 1.46, while built-in experts
stayed at 1.03 in the first step. An earlier binary slowed down as much (1.17 to 1.63 in that step). Its
first step lasts 1.7 s and needs about 50 CPU seconds, which saturates the host. Other read sizes were worse,
in three alternating runs of that step:

| Read size | Time ratio | With 256 KB |
|---|---|---|
| 2 MB after a full read | 1.36, 1.27, 1.33 | 1.17, 1.08, 1.21 |
| 96 KB | 1.39, 1.33, 1.45 | 1.33, 1.23, 1.26 |

**Wrong guess.** The socket buffer alone explained the ratio on paper: 208 KB in 10 ms is 1.8 times too
slow. It was a real limit, but the second one.

**Not tried.** A second connection per rank for the experts. It needs no hand-off either, but it must be
opened after the first is welcomed and before that one submits, also after a restart.

## Dispatch and combine

2x2x2, unlimited links, hidden 4096, 512 tokens a rank, C++; milliseconds a step:

| Change | `expert_function` | Two calls |
|---|---|---|
| None | 107 | 178 |
| Reused buffers, requests in a deque instead of two maps, ranks sorted in parallel (measured together) | 93, 89 | 138, 118 |
| One event loop per rank instead of per four (not kept: twice the CPU time with a function) | 100, 100 | 120, 113 |

The eight single-threaded nodes are then the limit: built-in experts take 85 ms.

512 ranks in one Python process, with the skew of `reference`. The hottest port needs 0.53 s for
dispatch and 1.02 s for combine:

| Change | Dispatch, s | Combine, s |
|---|---|---|
| None | 1.05-1.15 | 1.84-1.90 |
| Tokens paced by the size of their rows, not of their results | 0.81-1.04 | 1.83-1.86 |
| Terms of different ranks sent in parallel | 0.90-1.08 | 1.39-1.47 |
| Terms sent in the order of arrival instead of by source (not kept) | | 1.45-1.64 |

Both calls remain well above their ports. The event loop has no estimate of a two-call step's duration,
and so batches less than in a streaming step; that is the next thing to try.

The first such dispatch took 11 to 15 s, most of it zeroing 5 GB of huge pages that the virtual machine had
returned to its host. With ordinary pages it takes 2.8 s. Later steps do not differ: 155, 123 and 190 ms with
huge pages on the small cluster, and 148, 137 and 163 without. The pool no longer asks for them.

## Python

`submit` and `dispatch` copy their inputs. Into fresh memory that added 18 ms of CPU time for 34 MB; into
pooled memory it adds 15 ms for 69 MB. Reading DeepEP's source showed four calls that the `Buffer` refused: a
dispatch without `topk_idx`, unpaired dispatch and combine calls, an MPI communicator, and event handles.

## The benchmark's own work

With built-in experts the client uses about 0.5 of a `reference` step's 33 CPU seconds, and its upload
already starts with 16 KB to every rank, so it was left alone. Checking takes 85 ms a step between the timed
batches. Its sum was compiled with 256-bit vectors; with 512 bits a token takes 3.1 us instead of 4.8.
