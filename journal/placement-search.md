# Placement search

## Problem

With 1,024 slots for 256 experts no port is a bottleneck; the busiest link is within 11% of the mean, so bytes follow
tree size. The goal was 20% fewer bytes on the busiest link than with replicas in proportion to load at random positions
(`balanced`), and at most half of the best unicast baseline. With few slots, hot ports and cuts limit a step instead,
and one search should serve both cases.

**Result: 8.4% fewer bytes, which misses the first goal, and 41% of `ecmp`, which meets the second.** `docs/placement.md` has
that run. All figures below are from `plan`, on seed 1, one or two layers, and steps that the search did not see. They
are single runs, and the busiest link varies by about 1% between similar settings. The planner changed during the work, so
compare only within a table.

## Method

To price the hosts of one expert, sample its tokens, span each token's other experts with a nearest-first tree, and
compute for all machines at once how far each is from that tree. An edge may follow any shortest path, so that distance
is `(d(a, m) + d(m, b) - d(a, b)) / 2`, a few SIMD operations on rows of bytes. The sums give the cost of moving, adding and
removing each replica. A sweep applies the improving swaps and replacements. The objective is an 8-norm of the mean link
load and all port loads.

## Tree size, with 1,024 slots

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
- Nothing here proves that 20% is impossible. It would need about 11 links a token, and the volume bound of the placement that was
  found is 10.9, so this placement could reach it only if the bound were tight and the trees optimal.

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

## Experts that are always picked together

A test with 27 such pairs and two slots a machine found only 3 pairs on one machine. Each expert's best move was to its partner's
machine, so the best swap exchanged the two, forever. Charging a swap for the joint picks that it does not join gives 21 pairs
(17 at half the charge), and the test requires 18. On `layer_cycle` the charge lengthens trees from 12.98 to 13.09 links and leaves the busiest
link unchanged (2,405 and 2,408 kB). It stays because real traces may be more correlated than that workload.

## Recovery

`--exclude-dead` without a demand does not search. A new placement moves nearly all weights, while ending the refusals needs only
the experts that lost their last host.
