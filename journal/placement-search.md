# Placement search

## Problem

With 1,024 slots for 256 experts no port is a bottleneck; the busiest link is within 11% of the mean, so bytes follow
tree size. The goal was 20% fewer bytes on the busiest link than with replicas in proportion to load at random positions
(`balanced`), and at most half of the best unicast baseline. With few slots, hot ports and cuts limit a step instead,
and one search should serve both cases.

**The search misses the first goal by more than half and meets the second.** `figures-0.2.0.md` has the run on 10 other seeds.
All figures below are from `plan`, on seed 1, one layer unless stated, and steps that the search did not see. They are single runs: links a
token vary by about 0.03 between similar settings, and the busiest link by about 1%. The planner changed during the work, so
compare only within a table. CPU times are from a host that was heavily loaded.

## What bounds the gain

The mean link carries 0.155 MB per link of a token's tree, plus about 0.2 MB that hardly depends on the placement (a straight line
through the rows below; backups are part of it). The busiest link is 1.09 to 1.10 times the mean on both placements. So 20% needs trees of
11.1 links instead of 14.2.

| Placement | Exact Steiner trees | Planner's trees | Mean link, kB |
|---|---|---|---|
| `balanced` | 12.97 | 14.17 | 2,403 |
| First search | 11.98 | 12.96 | 2,211 |
| Present search | 11.68 | 12.47 | 2,140 |
| Best of about 45 prototype runs, which ignore link balance | 11.65 | 12.45 | 2,136 |

The exact trees are from the Dreyfus-Wagner algorithm, for 3,000 tokens from each of the 512 sources. **Even exact trees on the best
placement are longer than 11.1 links**, and they would also shorten the trees of `balanced`: with an ideal router on both sides the trees differ by 10%.
This is evidence and not a proof, since a better placement may exist; but searches from 15 different tilings all ended within 1.2% of that one.

The workload has little structure to use. Two experts of one group are picked together only 1.65 times as often as two others,
and within a group picks are independent. Of the 12% by which trees shrink, 8.5 points come from replica counts and even spreading, and 3.2 from the groups.

## Method

To price the hosts of one expert, span a token's other experts with a nearest-first tree, and
compute for all machines at once how far each is from that tree. An edge may follow any shortest path, so that distance
is `(d(a, m) + d(m, b) - d(a, b)) / 2`, a few SIMD operations on rows of bytes. The sums give the cost of moving, adding and
removing each replica. A sweep applies the improving swaps and replacements, one per expert. The objective is an 8-norm of the mean link
load and all port loads.

## First search: trees sampled for each expert

Two layers, first version (8 to 256 samples a replica, 200 sweeps):

| Variant | Links a token | Busiest link, kB |
|---|---|---|
| `balanced` | 14.40 | 2,696 |
| Positions only | 13.21 | 2,485 |
| Positions and replica counts | 13.01 | 2,492 |
| 50 sweeps | 13.17 | 2,476 |
| 1,000 sweeps | 12.87 | 2,453 |

One layer:

| Variant | Links a token | Busiest link, kB |
|---|---|---|
| `balanced` | 14.17 | 2,641 |
| Search from random positions | 12.79 | 2,442 |
| From each expert group in 1, 2, 4 or 8 compact blocks | 12.77-12.79 | 2,425-2,468 |
| From replica counts in proportion to load^0.7 or load^1.3 | 12.78-12.79 | 2,446-2,453 |
| Port term off | 12.80 | 2,433 |
| 32 to 64 samples, any improving move | 13.16 | 2,477 |
| The same, with a margin of 2 / sqrt(samples) links on each move | 12.95 | 2,454 |
| Also averaging the costs of unmoved experts over 8 sweeps | 12.74 | 2,430 |
| Also 128 to 512 samples, 200 sweeps | 12.49 | 2,391 |

- Wrong guess: that the gain would come from a global structure, such as compact blocks of each expert group, which a local
  search cannot reach. Every start converged to the same cost.
- Sampling noise was the real obstacle. The best of 512 noisy destinations always looks like an improvement, so nearly all experts
  still moved in the last sweep. The margin and the averaging fixed that.
- The best setting shortens trees by 12% and saves 9.5% of the busiest link's bytes. The search's own spanning trees shrink by 16%,
  but the planner's lookahead and restarts already recover part of what random positions lose. Backups and headers do not shrink.

## Second search: shared trees and unbiased swaps

These runs used a prototype for 8x8x8 only, without the port term, which was not kept. It also had an explicit temperature.

| Change, each added to the row above | Exact trees | Planner's trees | CPU, s |
|---|---|---|---|
| First search, with its port term | 11.98 | 12.96 | 30 |
| **Shared trees**, 2,048 samples a replica | 11.82 | 12.68 | 20 |
| The same for 3 times as long, with annealing | 11.74 | 12.60 | 65 |
| Then 8,192 samples a replica | 11.72 | 12.58 | 135 |
| Instead of those two: **swap correction** | 11.72 | 12.51 | 17 |
| 512 samples, 600 sweeps, annealed | 11.65 | 12.45 | 36 |

- **Shared trees.** Building a tree costs about 1 us and adding it to an expert's sums about 35 ns, and the distances from a tree are the same for
  every expert. So each tree serves about 64 experts, drawn by the likelihood that each is the token's omitted one.
- **Swap correction.** Wrong guess: that noise was still the obstacle. With 16 times the samples and almost no temperature, 77% of the slots still found an
  "improving" move. The estimate was biased: an expert gains on a machine because trees visit its occupants, but a swap removes one of them. The search now
  measures that gain for each expert and replica and takes it back. The share of slots that move fell to 3%. Half the correction gives 12.55 links and 1.5 times gives 12.57.
  The first search had a constant charge for the same purpose, which lengthened trees.
- Without the pick model (independent experts) trees have 12.96 links instead of 12.51.

Options that gained little or nothing:

| Option | Planner's trees | Comparable run |
|---|---|---|
| Exact Steiner trees as the search's cost (it gets a quarter of the samples, and favors trees that the planner does not find) | 12.72 | 12.60 |
| Best of 5 or of 3 greedy trees as the cost | 12.66; 12.55 | 12.60; 12.51 |
| Greedy trees with Steiner points instead of spanning trees, which are simpler and were kept | 12.51 | 12.56 |
| New costs after each move, instead of one move per expert and sweep | 12.45 | 12.49 |
| Annealing from 3 times the temperature | 12.47 | 12.45 |
| Start: cold experts in one ball, or in a slab (before the swap correction) | 12.68; 12.68 | 12.68 |
| Start: groups in periodic blocks of 4x2x2 (four arrangements), fixed for the first sweeps | 12.46-12.59 | 12.51 |
| The same with blocks of 4x4x4, 4x4x2, 2x2x2, 8x2x2 | 12.53, 12.48, 12.53, 12.55 | 12.51 |
| The same with sheets of 4x4x1 or 8x2x1, lines of 8, or single machines | 12.59, 12.57, 12.61, 12.57 | 12.51 |
| The best tiling, then annealed for 600 sweeps | 12.48 | 12.45 |
| 4 slots on each machine of a checkerboard, none on the others (exact trees: 11.68) | 13.79 | 12.51 |

Tilings need no special code. From a random start the search forms compact regions of one group by itself, and 60% of the machines get two experts of one
group (12.5% by chance). It also gives cold experts more replicas than their load would: 18 experts have one replica instead of 46, and the busiest has 19 instead of 28.

## Traces with topics

Naive Bayes multiplies the evidence of 7 experts, which is too confident if they all follow from one topic. Two synthetic traces have 16 topics with log-normal
preferences; in `local`, 70% of a source's tokens have its own topic. Links a token and busiest link in kB:

| Power of the lifts | `topic` | `local` | `layer_cycle` |
|---|---|---|---|
| First search | 13.11, 2,443 | 12.81, 2,411 | 12.96, 2,416 |
| 1.3 | | | 12.47, 2,385 |
| 1 | 12.76, 2,443 | 12.64, 2,432 | 12.47, 2,361 |
| 0.7 | 12.64, 2,408 | 12.39, 2,357 | |
| 0.5 | 12.63, 2,417 | 12.31, 2,359 | |
| 0.3 | 12.68, 2,406 | 12.35, 2,355 | |
| **Fitted by maximum likelihood** | 12.61, 2,387 | 12.31, 2,347 | 12.47, 2,361 |

## Ports and cuts, with few slots

The first port model added 0.13 of each neighbor's load to a machine. It made `many_hot` and `uniform` **worse than the
checkerboard**: shorter trees pulled all hosts into one region, and the cut around it became the limit. The model now adds a share of
every machine's load, less that of an even distribution. Busiest link in kB, one layer:

| Share at distance d; port factor | `many_hot`, 256 slots | `uniform`, 256 | `layer_cycle`, 320 | 512 | 1,024 |
|---|---|---|---|---|---|
| Checkerboard, for comparison | 7,018 (earlier run) | 4,508 | | | |
| Neighbors only; 1.2 | 7,351 | 6,463 | 4,870 | 3,156 | 2,399 |
| 0.13 / d^2; 1.2 | 6,758 | 5,679 | 4,352 | 3,133 | 2,412 |
| 0.13 / d^2; 2 | 7,021 | 6,451 | 5,250 | 3,184 | 2,412 |
| **0.26 / d; 1.2** | 6,755 | 4,551 | 3,944 | 3,111 | 2,424 |
| 0.26 / d; 0.6 | 6,749 | 4,549 | 4,096 | 3,149 | 2,486 |
| 0.5 / d; 1.2 | 6,751 | 4,518 | 4,569 | 3,122 | 2,496 |

The chosen row costs 1% with 1,024 slots and is near the best everywhere else.

The second search is strong enough to need the port term at every slot count. Without it, traffic per machine has a standard deviation of 29% on unpriced
trees (`balanced`: 11%), and the planner pays for that with detours. But the factor that suits one replica is too cautious for four. Busiest link in kB:

| Port factor | `many_hot`, 256 slots | `uniform`, 256 | `layer_cycle`, 320 | 512 | 1,024 (links a token) |
|---|---|---|---|---|---|
| 1.2 | 6,750 | 4,451 | 3,804 | 3,043 | 2,363 (12.72) |
| 1.8 (last column: 1.6) | 6,740 | 4,931 | 4,094 | 3,037 | 2,363 (12.59) |
| 2.4 (last column: 2.5) | 6,980 | 5,183 | 4,493 | 3,062 | 2,338 (12.46) |
| No port term | | | | | 2,392 (12.53) |

The factor is now `1.2 * (replicas per expert)^0.6`, at most 3. Link prices inside the search's trees would be the principled model. They were not built:
on seed 1 with 1,024 slots the trees were already as short as the prototype's, and the busiest link about as close to the mean as on `balanced`.

### The factor on unseen requests

With 512 slots, the busiest link on unseen Inkling requests was no better than with random positions, although trees were 17% shorter. The guess was that drift makes that inevitable.
But the factor was also too high on the training requests: it had been fitted to independent picks and to the router before the dual prices. Beyond two replicas an expert (1.82), it now grows only up to 3 times the mean port's load.

Planner, 8x8x8, 100 sweeps, one search each. Cells are the busiest link in seconds, as the mean of four layers of Inkling.

| Port factor, 512 slots | Training requests | Unseen requests | Links a token, unseen |
|---|---|---|---|
| Random positions | 0.386 | 0.417 | 15.70 |
| 2.76, as before | 0.349 | 0.410 | 12.79 |
| 1.93 | 0.318 | 0.394 | 12.84 |
| 1.38 | 0.329 | 0.370 | 13.02 |
| 0.96 | 0.334 | 0.380 | 13.39 |
| 2.76, and pick rates to the power 0.7 | 0.371 | 0.392 | 12.74 |
| 1.38, and the power 0.8 | 0.325 | 0.369 | 12.81 |

Other samples of three layers, on unseen requests. The last two datasets took no part in the choice.

| Dataset, slots | Random positions | Before | After |
|---|---|---|---|
| Inkling, 512 | 0.414 | 0.410 | 0.384 |
| Inkling, 1,024 | | 0.291 | 0.293 |
| DeepSeek-V2-Lite, 512 | 0.278 | 0.246 | 0.239 |
| DeepSeek-V4.1-Flash (top-6 of 384), 768 | 1.243 | 1.248 | Unchanged |

- A plain limit of 1.82 made `balanced` on 4x4x4 up to 9% slower, and failed `test_placement_from_trace_beats_balanced_on_unseen_steps`. Trees are short there, so the mean port is nearer to the mean link.
- An exponent of 0.2 also lowers the factor for two replicas, and gained another 2% on `reference` and V4.1. But the rebalancer then no longer gathered experts that are always picked together
  (6 of 64 replicas adjacent), since the port model adds up the loads of hosts that one multicast tree serves.
- With 12.5% extra slots (144), no position helps on unseen requests: 1.082 s against 1.083 s, and 0.72 s on the training requests. An expert that was cold in training has one host, whose ports set the time.
  Flatter pick rates did not change that (1.079 s). V4.1, with 11 requests, is the same case. Only following the drift helps there.

## Both searches on other inputs

Links a token and busiest link in kB, with each search's default effort. The second search takes 58% to 98% of the first one's CPU time.

| Input, slots | First search | Second search |
|---|---|---|
| `layer_cycle`, 2,048 | 9.89, 1,917 | 9.38, 1,856 |
| `layer_cycle`, 320 | 20.55, 3,819 | 20.45, 3,828 |
| `layer_cycle` on `mesh:8x8x8`, 1,024 | 18.43, 4,938 | 14.51, 3,792 |
| `layer_cycle` on `random:512`, 1,024 | 13.54, 3,969 | 11.70, 2,191 |
| `prefill`, 256 | 11.48, 32,749 | 11.25, 31,627 |
| `prefill`, 512 | 7.51, 22,680 | 7.15, 22,280 |
| `topic`, 512 | 16.92, 3,106 | 16.37, 3,027 |
| `regional`, 512 | 18.47, 3,286 | 18.38, **3,356** |
| `uniform`, 256 | 24.75, 4,453 | 24.74, 4,463 |
| `many_hot`, 256 | 28.49, 6,748 | 28.50, 6,730 |

`regional` is 2% worse, and the cause was not found.

## Dependence on the planner

The tables above use the planner of commit 51d1da9. The same 20 placements (seeds 101 to 110, two layers) were also judged by that of a0e7f8f, which has fewer rounds:

| Planner | Busiest link saved: mean, worst seed | Mean link saved | Busiest over mean link: `hulmesh place`, `balanced` |
|---|---|---|---|
| 51d1da9 | 9.4%, 8.7% | 11.3% | 1.136, 1.113 |
| a0e7f8f | 8.6%, 8.0% | 11.2% | 1.147, 1.115 |

These include first steps. On these seeds the placements are harder to balance than `balanced`, which costs 2 to 2.6 points. The port factor was chosen with the
earlier planner; choosing it again, or pricing links in the search, may recover some of that. Exact trees on layer 0 shrink from 12.75 to 11.40 links (10.6%).

## Experts that are always picked together

A test with 27 such pairs and two slots a machine first found only 3 pairs on one machine. Each expert's best move was to its partner's
machine, so the best swap exchanged the two, forever. A constant charge on such swaps gave 21 pairs. The swap correction removes the cause, and a
replica that has just been joined by another is charged for leaving in the same sweep. The search now finds all 27, which the test requires.

## Recovery

`--exclude-dead` without a demand does not search. A new placement moves nearly all weights, while ending the refusals needs only
the experts that lost their last host.

## Time in proportion to the slots

Ten times the experts and slots (2,560 in 5,120, against 256 in 512) cost 25 times the CPU time of `hulmesh place --workload reference --steps 1 --sweeps 30`: 27.0 s against 1.03 to 1.23 s on idle cores. The shares are from `perf` at the larger size.

| Cause | Share | Change |
|---|---|---|
| Each tree computed a likelihood for every expert in scalar doubles, and the trees grew with the slots | 57% | The number of trees stops growing at 512 slots, and each serves more experts instead. The lifts are BF16, in SIMD loops. |
| Each slot considered a swap with every other, from tables of experts times slots | 20% | A sweep divides the experts into random groups of 1,024 slots, and swaps within a group |

Both together give 5.0 to 6.0 s against 0.71 to 0.78 s in three runs, or 7.4 times. They were not timed apart. The tables no longer limit the slot count by the expert count.

## A test that measured the search's noise

A test required 0.92 times the links a token of `balanced`, on one seed of 4x4x4 with 40 sweeps. It failed at 0.921 after the router and the search had both changed.
Planner figures for that seed:

| Router | `balanced` | Placement of 0.2.0's search | Of the new search |
|---|---|---|---|
| 0.2.0 | 3.823 | 3.494 | 3.494 |
| New | 3.760 | 3.452 | 3.461 |

The search is as good as before, and the new router gains more on `balanced`. Over eight seeds, using every tree for every replica (3.353) or twice the trees (3.347) is
no better than the default (3.356), while each moves single seeds by up to 1%. So a change that passed would only have drawn other noise. The test now takes the mean of seeds 1 to 4,
which is 0.905 on 0.2.0 and 0.904 now, against a limit of 0.91. That is the old test's margin of 0.6% over 0.2.0.
