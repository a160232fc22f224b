# The cost of a pipelined layer

## Problem

With early outputs the commit is off a layer's path, but not off its CPUs. The targets are 1.55 ms a layer
for `small_decode` on 4x4x4, and half of gloo's time for 8 processes on 8 cores.

All figures are from real processes on a shared 32-core host with a load average of 50 to 300. Wall times
varied by a factor of 3 between identical runs, so the decisions rest on CPU time and on profiles. CPU time
itself rose by up to 80% with the load, so only figures that ran side by side can be compared.

## Where the time goes

`small_decode` with client-hosted experts, from `perf`, in percent of all samples. About 11% are the
benchmark's own checking.

| | Before the two changes below | After |
|---|---|---|
| Event loops of the nodes | 63 | 67 |
| of which `epoll_wait`, socket reads and writes | 27 | 28 |
| Disk threads | 11 | 5 |
| etcd | 4 | 4 |
| The client, with the checking | 22 | 23 |

A layer has about 140 tokens, each on 11.7 links in both directions: 3,300 record hops, and about as many context
switches. No function of the node has more than 1.1%. At the 12 us of a cache-hot write, wake-up and read,
those hops alone take 1.2 ms of 32 cores, and they were measured at three times that. **The target of
1.55 ms needs every hop at that floor**, and so far fewer hops or wake-ups, not faster code.

## Fewer commits

Group commit only merges what happens to be ready. Each holder still synced each layer, and etcd ran
without a pause: it had 18% of the CPU time with 8 ranks of one token.

1. **A seal requests a sync only when its call is the first undecided one of its job.** Later calls cannot
   commit anyway. Syncs are then clocked by the outcomes, with no timer.
2. **The job's first rank delays its report by 15 ms while nobody waits.** That slows the whole cycle. The
   client ends the delay with one message when the caller waits for an acknowledgement, or a call for the
   window. A pass then ends after at most two commits and a sync.

| Option for the second | Judgement |
|---|---|
| A minimum interval between commits at the root | Not built. It delays `exchange` and the end of every pass. |
| The node guesses from its open calls that the caller is pipelining | Not built. A node that lags behind the one that told the client would delay a plain `exchange`. |
| Every rank delays | Not built. Ending the delay would take a message to each of 512 nodes. |

`tools/compare_gloo.py --hidden 2048 --tokens 1 --methods pipelined`; CPU time of nodes and etcd per layer:

| Change, by itself | Without, ms | With, ms |
|---|---|---|
| The first (one run) | 17.5 | 13.9 |
| The second (three runs) | 15.9, 14.2, 10.5 | 16.1, 11.2, 9.1 |
| No polling in the nodes (three runs; not kept) | 16.1, 11.2, 9.1 | 15.4, 12.7, 8.2 |

In the first run of the second change, a layer took 15 ms on the overloaded host, so there was nothing to merge.

**Not built:** outcome notices on only a few of a client's connections. They are 2% of the messages, and
the two changes already merge several into one wake-up.

## Against gloo

Identity experts, hidden 2048, medians of three alternating rounds at a load average of 50 to 150:

| Tokens a rank | Faster gloo variant, ms | `exchange`, ms | Pipelined, ms | CPU ms: gloo | Hulmesh's ranks and cluster, pipelined |
|---|---|---|---|---|---|
| 1 | 8.1 | 7.5 | 3.5 | 40 | 8 + 14 |
| 32 | 17.9 | 24.9 | 16.6 | 65 | 24 + 52 |
| 512 | 77 | 111 | 107 | 306 | 168 + 393 |

Twice gloo's speed is reached for one token only. At 512 tokens the work differs: gloo's faster variant sends
one row per token and rank over one hop, and sums in float32 in the sender. Hulmesh moves a row per slot to
and from the worker, forwards over relays, sums exactly at each of them, and writes and syncs two copies.
That profile is flat too: 11% of the nodes' time is copying, 15% exact sums, 7% the codec and 31% the kernel.

## The delay moves to the root

With a slow etcd a pass took 2 to 4 commits longer. The cause was the first rule above: a holder whose job's next call was already
confirmed synced nothing, each holder had stopped at another call, and so each commit released only some of them.

Now every rank's report says whether its caller waits, and the root delays the commit if none does. A caller that starts to wait
tells one node, and the root asks all holders to sync. It then waits for the last awaited call, for at most the time of its
previous commit, since a partial commit would delay the rest by that much.

| Delay | Effect |
|---|---|
| 15 ms | One commit in three layers of `small_decode`, and one a layer on 512 machines |
| 100 ms | On 512 machines the mean layer still took 28.6 ms and the median 23.8 |
| 300 ms (kept) | Only for calls with at most 1 MiB of results a rank and a timeout of at least 3 s |

The results are in [Scheduling small steps](small-step-scheduling.md#results).

## Against gloo, after batching at the node

`tools/compare_gloo.py --methods gloo_slots gloo_ranks exchange pipelined`: real processes with identity experts, 8 ranks on 8 cores of a busy host.
Identical runs differed by 25%, and more with one token, where gloo usually took about 7 ms at hidden size 2048.

| Hidden size | Tokens a rank | Faster gloo variant, ms | `exchange`, ms | Pipelined, ms |
|---|---|---|---|---|
| 2048 | 1 | 11.2 | 10.6 | 1.45 |
| 2048 | 32 | 10.1 | 13.1 | 6.5 |
| 2048 | 512 | 77.9 | 78.3 | 65.0 |
| 7168 | 1 | 36.7 | 21.3 | 12.1 |
| 7168 | 32 | 15.4 | 18.8 | 12.2 |
| 7168 | 512 | 376 | 166 | 156 |

The nodes have about 70% of the CPU time. A token's row passes from one core to another about 58 times, at 0.8 us each for hidden size 2048. With 512 tokens
that is 190 ms of CPU time, of the 260 that twice gloo's speed allows. `exchange` adds about 6.5 ms for the sync and the commit.
Pinning processes to cores, prefetching, non-temporal stores and turning compression off gained nothing.
