# The latency of small steps

## Problem

With unlimited links, one token on each of 512 machines took 43 ms (p99 71), and a `small_decode` step on
4x4x4 took 11.2 ms, 677 ms for 58 layers. The targets are 25 ms (p99 50) and 350 ms, which is 6 ms a step.

All figures are from real processes on 32 virtual Zen 5 cores. The host's speed changed from minute to
minute: the same binary of commit 51d1da9 took 11.2 to 20 ms and 47 to 63 ms. Only figures in one row
were run alternately and can be compared. Lists such as "9.7, 10.0" are single runs.

## Timeline

Each process wrote timestamps into one shared memory file. Medians over the steps of one run, in ms after
the client's call, of the moment at which the *last* machine reached each point:

| | `small_decode`, before | after | One token, before | after |
|---|---|---|---|---|
| Has the submission | 2.3 | 1.8 | 16.1 | 10.6 |
| Has the guidance | 5.1 | none sent | 36.7 | none sent |
| Has its results | 5.5 | 3.7 | 37.7 | 23.5 |
| Has its backup's confirmation | 6.1 | 4.0 | 37.9 | 23.7 |
| The root calls etcd | 6.6 | 4.3 | 39.2 | 24.5 |
| etcd answers | 12.5 | 7.8 | 46.3 | 28.9 |
| The client returns | 14.5 | 8.3 | 54.2 | 30.2 |
| Has the outcome | 14.2 | 9.1 | 53.5 | 34.4 |

"After" includes the new [event loop](event-loop.md) and the cheaper planning of small batches, but not
the Unix socket to etcd. Backup confirmations, a suspect at first, cost 0.2 to 0.6 ms and were left alone.

## Roofline

| Cost on this host | Measured |
|---|---|
| One hop through a chain of 16 sleeping processes, each on an idle core | 104 us |
| The same on one core; on cores that a yielding loop keeps awake | 18 us; 23 us |
| `fdatasync` of 2 KB in a preallocated file | 0.6 ms |
| One etcd transaction over gRPC, three members on one disk | 3.2 ms |
| The same with etcd's files in memory, as a measurement only | 1.6 ms |

**`small_decode` is a chain.** A token's tree is 8.9 hops deep and is crossed twice. The backup adds 2 hops,
the report 6 and the client 4. These 30 hops take 0.7 ms on awake cores and 3.1 ms on idle ones. With
etcd's 2.7 to 3.2 ms the floor is 3.5 to 6.3 ms, and half of it or more is the commit.

**One token on 512 machines is CPU-bound.** Of 31,000 messages, 26,600 are dispatch and combine records,
2,044 belong to four passes over the spanning tree, and 1,024 are backups. At the 12 us of a cache-hot
write and read, that is 12 ms on 32 cores, and 16 ms with the commit. The real cost was 38 us a message,
in 11,000 event loop rounds, with a flat profile: every round starts cold.

## The etcd transaction

A test program wrote two keys every 3 ms; p50 of 120 transactions, in ms:

| Path | 1.5 KB | 12 KB (512 ranks) |
|---|---|---|
| JSON gateway of a follower, as before in two starts out of three | 5.4 | |
| JSON gateway of the leader | 4.0 | 5.4 |
| gRPC to a follower | 3.8 | |
| gRPC to the leader (kept) | 3.2 | 3.4 |
| and `GOMAXPROCS=1`; and each member pinned to a core; all on one core | 3.2; 3.0; 2.9 | |
| and Unix sockets without TLS between the members | 3.1 | |
| and a value of 100 bytes | 3.0 | |

The gateway turns JSON into a gRPC call to its own port, over a second TLS connection. With gRPC the size
hardly matters, so the outcome keeps its format and stored data needs no migration.

The client is nghttp2, protozero and OpenSSL in the node's own event loop, which also removes two thread
wake-ups. grpc++ and libcurl would have been less code, but each of 512 nodes would load their dependencies
for a call that only the root makes. The client asks all members for their status when a response shows a
new term, and at most once a second.

| Change in the cluster, `small_decode` | Step p50, ms | Backup and commit, ms | Kept |
|---|---|---|---|
| gRPC to the leader (with the first change to the link queues) | 11.5, 11.2, 13.4 to 9.7, 10.0, 10.6 | 5.9 to 4.1 | Yes |
| Unix socket to a local member | 7.7, 7.6, 8.2, 8.5 to 7.1, 7.5, 7.8, 7.9 | 4.4 to 4.0 | Yes |
| `GOGC=400` | 6.2, 5.8, 6.2 to 5.8, 5.8; later 9.8, 9.8, 9.7 to 9.4, 10.0 | 3.6 to 3.3; unchanged | No: unclear, and it multiplies etcd's heap |
| `--backend-batch-interval=1s` | 6.2, 5.8, 6.2 to 6.2, 5.8 | 3.6 to 3.3 | No |
| `GOMAXPROCS` 1; 4 | 6.1, 5.7 to 5.8, 6.2; to 5.5, 5.7 | 3.3 to 3.5; to 3.1 | No |

The Unix socket helps because etcd 3.4 serves gRPC natively only without TLS (`embed/serve.go`); behind
TLS it goes through Go's HTTP server. No setting that affects etcd's durability was changed.

## Fewer passes over the spanning tree

Measured back to back, so that no work can hide between steps. Each row includes those above it.

| Change | `small_decode` p50, ms | CPU, ms a step | One token p50, ms | CPU, ms a step |
|---|---|---|---|---|
| Before | 9.7, 10.0, 10.6 | 105, 108, 116 | 48.1, 46.7 | 1165, 1200 |
| The client returns at the first notice | 9.8, 10.3 | 119, 121 | 45.4, 45.6 | 1211, 1209 |
| No guidance if no rank waits for it | 10.1, 10.1 | 116, 120 | 44.8, 47.6 | 1250, 1221 |
| The planning report travels with the results | 9.5, 9.9 | 113, 114 | 45.3, 44.7 | 1175, 1218 |

This was the wrong guess. Half of the passes went away, and the gain is at the edge of the noise, because
they were 3% of the messages and overlapped the transfer. They were kept because they can only remove
messages, and a step now crosses the tree once up and once down.

Returning at the first notice cuts the announcement from 7.1 to 0.6 ms at 512 machines, and from 1.1 to
0.1 ms at 64. A caller that computes between steps gains all of it. Back to back, the outcome's way down
the tree competes with the next step, and little remains. A client of a single rank gains nothing.

Three things had silently relied on the old order:

- The root decides a group's steps in order only if it learns of them in order. With delayed planning
  reports and a window of 2, 157 of 2,000 simulator seeds committed out of order. A source now sends its
  delayed report before the next step begins.
- A node dropped a receipt for a step whose outcome it did not have yet, so the results would never expire.
- A submission can now overtake the previous outcome, and with it the telemetry. The root holds the first
  guidance of a layer until that layer's telemetry is in.

Nodes also encoded the outcome again for their client, and scanned 128 outcomes for each message of a step
in flight. Each was about 1% of the profile and was removed without a timing of its own.

## One address layout

Functions that do almost nothing, such as the cancellation check in glibc's system call wrappers, had 0.5%
of the profile each. That suggested misses on instructions and branches: 16 processes share a core, and
address randomization puts the same code at 16 addresses.

| One token | CPU, ms a step | Step p50, ms |
|---|---|---|
| `setarch -R`, without randomization | 1297, 1282, 1409 to 1152, 1132, 1255 | 107, 46, 55 to 55, 41, 50 |
| All nodes forked from one process | 984, 905, 941 to 841, 878, 905 | 32, 30, 32 to 31, 30, 35 |
| The same, later | 1084, 1227, 1151 to 865, 982, 1020, 1001 | 42, 45, 45 to 33, 38, 38, 40 |

Forking was kept, because the layout stays random for each start. It saves 7 to 16% of the CPU time at 512
machines and nothing measurable at 64. No hardware counter was read, so the branch predictors are
an inference. A node that is restarted alone has its own layout.

It exposed a bug in the clean-up: `KillProcesses` waited for the end of processes that had appeared after
it had sent its signals.

## Polling and pinning

An idle core takes 100 us to wake, so a node could poll its sockets during a small step.
`experiments/busy_polling.patch` does that on commit c1819db.

| `small_decode` | p50, ms | Mean, ms | CPU, ms a step |
|---|---|---|---|
| Sleeping | 6.4, 5.7, 5.7 | 6.5, 5.8, 5.7 | 80 |
| Two nodes pinned to each core | 40.0, 5.8, 5.7 | 38.8, 6.4, 6.6 | 62 |
| Polling with `sched_yield` | 5.7, 5.3, 5.8 | 6.0, 5.7, 6.2 | 208 |
| Both | 5.5, 4.9, 5.4 | 9.1, 5.2, 5.7 | 219 |

With the old event loop, both together took 11.3 ms to 8.9, and looked necessary. With the new one they
gain 0.6 ms in the median and nothing in the mean, for 2.7 times the CPU time. The runs with a mean of 39
and 9 ms probably had a node pinned to a core that another program used. At 512 machines, pinning a block of 4x2x2 to each
core saved 10 to 25% of the CPU time, but p50 went from 21.5, 24.7 to 22.2, 30.0 ms. `SCHED_OTHER` in place
of `SCHED_BATCH` changed nothing for `small_decode`.

## A second attempt at polling

Whole runs cannot resolve 5% on this host. So several clusters now ran side by side, and one client gave each in turn
a block of 8 steps, 10 ms apart. Step p50 / p97 in ms, of two such runs with 50 to 77 steps for each cluster:

| | `small_decode` | One token |
|---|---|---|
| Commit 74604d3 | 6.7 / 8.6; 7.9 / 12.1 | 27.5 / 35; 29.2 / 37 |
| With [spliced links](zero-copy-links.md) (8937828) | 6.7 / 8.8; 8.4 / 11.7 | 29.3 / 35; 30.6 / 38 |
| and 0.5 ms of polling after a round, up to two nodes a CPU (kept) | 6.1 / 9.0; 8.0 / 13.8 | 29.2 / 38; 30.9 / 40 |
| and `sched_yield` after every round of 512 bytes or more (kept) | 6.0 / 9.4; 8.1 / 14.1 | 28.5 / 39; 30.4 / 38 |
| 8937828 with polling and a home CPU for each block of neighbors (`experiments/home_cpu.patch`) | 5.8 / 19; 8.6 / 31 | 24.4 / 51; 25.1 / 40 |

Polling saves 4 to 9% of the median of `small_decode`, and between 7% and nothing of its mean. The home CPU is the only
option that gains much at 512 machines, 17%, because a message stays in the cache that wrote it. It was dropped for its tail,
which is up to 2.6 times as long; the tail is what a model waits for in 58 layers.

The spliced links cost one token 5%, although none of its frames is spliced. The guess was that all queues start at multiples
of 16 KiB in a huge page and share cache sets. It was wrong: random offsets gave 23.2 against 23.1 ms. The cause is not known.

A sixth of the CPU time of that step goes to waking a process and switching to it. A node that yields is still runnable when its next
message arrives. Switched from step to step in `hulmesh bench`, with 25 to 60 steps for each setting; p50 in ms:

| After a round of one token | Sleeps or yields as before | Changed |
|---|---|---|
| Yield once (kept) | 24.2; 26.2 | 22.3; 24.1 |
| Yield twice; four times | 26.2 | 25.7; 27.1 |
| Yield once, then poll and yield up to 1, 3 or 8 times | 24.2 (yields once) | 23.7, 24.1, 24.1 |
| Sleep for 50, 200 or 600 us | 26.2 | 36.9, 33.2, 31.9 |
| Yield once, beside 4 busy loops; beside 32 | 27.6; 79 | 27.1; 92 |

So the yield gains 8% between steps that the client verifies, 2% nearly back to back, and loses 15% when other programs fill every core
(20% for `small_decode`). On limited links it gains 6% for one token and 2 to 4% for `balanced`, and changes nothing for `reference` at
80 Mbit/s or at 10x10x10.

Five alternating passes of `small_decode` on a quiet host took 250 to 283 ms with commit 74604d3 and 234 to 249 ms with both changes.

The cost beside other programs was underestimated. With four busy loops a core and 16 tokens a machine (`overload/no_fault`, one run
each), a step took 0.28 s with 74604d3 and 0.53 s now, with less CPU time. Each yield probably hands whole time slices to the loops.
Suspending it after a slow yield, as polling does, is not enough by itself: in a large step, 15 other nodes make a yield as slow. The node
would have to learn whose time it was.

## Result of the first attempt

| p50, ms | Commit 51d1da9 | Now |
|---|---|---|
| `small_decode`, slow host, five alternating runs | 14.0 to 15.2 | 7.0 to 7.3 (pass of 406 to 435 ms) |
| The same, back to back, three runs | 17.2 to 17.7 | 8.2 to 11.9 |
| `small_decode`, slowest host, three alternating runs | 16.1 to 20.0 | 9.4 to 11.4 |
| `small_decode`, quiet host, before the Unix socket | 11.2 | 5.7 to 6.4 (pass of 331 to 377 ms) |
| One token, slow host | 54, 61, 63 | 31, 31, 37; back to back 42 |
| One token, slowest host, 200 steps | not run | 39.4, 39.6 (p99 52, 54) |
| One token, quiet host, 40 steps, before the Unix socket | 43 | 21.5, 24.7 |

The rows for a quiet host were not alternated with the old commit. Steps take 50 to 60% of their former
time. Both targets are met in the host's best minutes, and missed by 16 to 100% in its slow ones.

The commit is now half of a `small_decode` step.
Overlapping it with the transfer would need an etcd record that is written before the digests exist, and
a recovery that decides the step from the machines' copies. That was not built.

## One rule for yielding and polling

The node cannot learn whose time a slow yield was, but it can tell whether the wait paid: other nodes keep the CPU for long only if they have much input, and then the next round
is large too. A yield or a poll that exceeds a time slice and is followed by under 16 MB/s of input now suspends both, for 0.2 s and up to 3.2 s if it repeats.

Real processes, 512 machines, step p50 in three alternating runs:

| | One token, unlimited links, ms | 16 tokens beside four busy loops a core, s |
|---|---|---|
| Never suspended | 76, 65, 53 | 0.77, 0.73, 0.71 |
| Suspended by the rule (kept) | 71, 60, 54 | 0.67, 0.46, 0.43 |
| No yielding | 92, 62, 54 | Not run |

The first of the three runs lost CPU time to the hypervisor. On the quiet host the three settings differ by less than the noise.
