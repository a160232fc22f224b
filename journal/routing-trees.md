# Building multicast trees at the source

This entry describes the router of commit fbe2bc7. `routing-duals.md` says why it was replaced.

All figures are from the planner (`experiments/routing_study.cc`), on 8x8x8 with 293 tokens a
machine unless stated. Tuning used seeds 1 to 9 and mostly one or two seeds per comparison, so
differences below about 0.01 are noise. Each table compares variants of one version of the code.
`figures-0.2.0.md` has the current figures and the ablation of each part.

## The problem

A source needs about 300 trees a step, on prices that change up to twelve times within the step, in
about a millisecond, with no memory per layer. Tree size sets the step time wherever no port is hot,
and tree depth sets the tail.

## Distance tables: none is kept for priced links

The first plan was an all-pairs table per node, cached between steps, plus a hop-count table for
small batches. It was dropped before it was written: 512 KB a node (32 MB at 4,096 machines), stale
whenever prices, layer or placement change, and it does not help with replicas.

Each round instead builds a table with one column per *expert that this round's tokens use*, seeded
with all its live replicas, so "nearest replica" costs nothing. Pinned hosts, backup holders and the
neighbors of hot hosts are more columns. 32 columns share a cache line per machine, so one block
(32 KB) is relaxed inside the L1 cache by Bellman-Ford sweeps in alternating directions. The table is
freed with the round's last token. A step of eight rounds costs about 8.5 us a token and a step of
one round 4 us, so a round costs about 0.2 ms a node. A small batch computes one or two blocks. The
same table serves all four policies, which is why the baselines route around failures on any graph.

## Tree size

Nearest-first growth (Takahashi-Matsuyama) is the base. Exact sizes are by Dreyfus-Wagner.

| Change | Links a token |
|---|---|
| `reference`, next hop by path cost only | 26.53 |
| With lookahead: among hops that get closer, prefer those near the other open experts | 25.48 |

Lookahead is what makes a path bend towards the token's other hosts. Its range and weight hardly
matter (range 0.5, 1.5, 5 hops on `uniform`: 25.08, 24.99, 25.10; weight 1 instead of 0.5: 24.92).
That left `uniform` 4.8% above exact trees, but `two_replicas` 15% and `balanced` 18%: greedy growth
commits to the nearest replica of the first expert. Tried, with one seed:

| Search | `balanced` | `two_replicas` | `uniform` | us a token, `balanced` |
|---|---|---|---|---|
| None | 15.58 | 21.47 | 24.99 | 6.6 |
| 4 x ruin and recreate, keeping half of the experts' paths | 14.69 | 20.86 | 24.76 | 10.6 |
| The same, keeping a quarter | 14.44 | 20.64 | 24.62 | 12.0 |
| 4 restarts from a random first expert | 14.39 | 20.57 | 24.51 | 12.7 |
| 8 restarts | 14.13 | 20.36 | 24.39 | 15.8 |

The guess that local search would beat plain restarts was wrong: the damage is done by the first
choice, which a kept path keeps. Restarts were chosen, starting from the farthest experts in turn
instead of random ones. They run only where experts have replicas and volume is the limit; on
`uniform` they gain 2% for more than twice the planning time.

## Depth

An attachment point costs `depth_weight` per hop from the source (0 is Prim, 1 is Dijkstra). On
`reference`:

| `depth_weight` | Links a token | Mean depth | Largest depth | Overlapped ratio |
|---|---|---|---|---|
| 0.05 | 25.74 | 12.5 | 27 | 0.984 |
| 0.2 | 26.14 | 11.3 | 21 | 0.984 |
| 0.4 | 27.33 | 10.1 | 18 | 0.986 |

Depth is free in load while hot ports are the limit, so the root selects 0.22 there (0.5 for each
batch's last 5%) and 0.02 where volume is the limit. The effect on real step time was not measured;
on one shared host, more links also mean more CPU time. Batches of at most 8 tokens use 0.75. The
first value, 0.9, was a mistake: sharing a link then saved less than the tie-breaking noise.

## Ports of hot machines

A source picks the entry port of a hot host first, by path cost plus a penalty for the load that it
has already sent through that port, and then routes to the neighbor behind it.

- With a penalty of 5 hops per share, feedback made the balance *worse* than none (load ratio 1.10
  against 1.04): the prices of the approach links shifted whole sources between ports. At 20 the
  cost is 0.26 links a token.
- Equal shares are wrong for a link between two hot machines, which only a tree that serves both
  should use. Such links get no reward for a low load.
- A hot source's backups and its own dispatch shared one counter. The sum was even, but the backups
  all took the direct link and the combine phase was 5% uneven. They now have separate counters.
- With a port at 10% of its rate, every source sent exactly one token through it, since an unused
  port earned the full reward: 512 tokens against a share of 368, load ratio 1.42 in every step,
  which no price could correct. Ports below 20% now get no share, and sources round the share of
  other slow ports with different offsets. The same case gives 1.05.
- A source with 8,192 tokens put 60% of a hot link's load on one link through its backups alone.
  Spreading them by a load penalty took `prefill` from 1.144 to 1.112 (overlapped, mean).

## Early start

The first 3% of a batch (now 6%) is planned before the root answers, on feed-forward prices from the
source's *own* expert counts. Prices remembered per layer were the alternative. Own counts need no
state, work on a layer's first step, and cannot be stale when the hot experts shift. Their cost is
within noise (load ratio 1.042 against 1.038 with no early tokens).

## `static_tree`

It first used equal link weights, which by symmetry are tuned for uniform load on a torus with the
default placement, apart from the backups. Tuning on the root would block it for a second, so the
weights are now tuned before any node starts, with the adaptive policy's update rule on 20 samples of
32,768 uniform tokens, and stored in the configuration. On `random:64`, plain multiplicative weights on
24 samples of 4,096 tokens left the busiest link at 1.20 times the mean, and the adaptive rule on 20
such samples at 1.15. `figures-0.2.0.md` compares tuned and equal weights.

## CPU time

Profiles showed two halves of about equal size: growing trees, and relaxing distance tables.

| Change | Result |
|---|---|
| A token's distances transposed into one SIMD lane per terminal, and smooth weighted round robin without branches | No gain. The hop was one chain of about 65 dependent vector operations, each with a latency of two or three cycles. |
| Round robin by stride scheduling in logarithms: one addition and one minimum | Kept. At the old temperature of 0.18 it balanced `uniform` worse (overlapped ratio 2.36 against 2.24), and at 0.35 about as well. The guess that ties favored low ports was right, but fixing it changed nothing. |
| Stop relaxing when no distance falls by more than half a hop | 5.3 sweeps instead of 9.4 on priced links, with the same trees' size and load |
| Keep the unpriced distances to all hosts between steps, up to 1 MiB | Small batches and the three baselines compute no table. No gain on `small_decode` (17-20 us a token against 17-18): reading the kept columns from memory costs what relaxing one block in the L1 cache did. |

Old against new, alternately, three runs on a loaded host, in us a token:

| Step | Old | New |
|---|---|---|
| `reference`, first step (8 rounds, then 4) | 8.5-10.7 | 5.5-6.2 |
| `reference`, one round | 3.7-4.9 | 3.2-4.6 |
| `balanced`, first step of a layer (12 rounds, then 6) | 11.9-14.9 | 7.6-9.7 |

So the gain comes from fewer and cheaper tables. The expected factor of three from SIMD in the tree
builder did not appear, and its own gain is within the noise.
