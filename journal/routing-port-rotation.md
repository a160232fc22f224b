# Rotating over a hot host's links

Figures are from the planner without compression: `routing_study WORKLOAD --tokens 8`, unless marked. A *miss* is a load ratio above 1.2.

## Problem

`plan --tokens 8 --compression off` missed in 38 of 48 steps, where the optimizer reaches 1.06 ([NW12](bugs/NW12-small-batches-without-prices.md)). The guess was that such short steps have poor prices.
They do not. Over 40 steps, each of the 48 links of the 8 hot hosts carried a mean of 84 to 88 results, with a deviation of about 9.8. Independent choices give the square root of 86, which is 9.3.
The largest of 48 such loads is 108, and the limit is 106. So no price can help, and the step is over before any feedback.

## Design

Sources can coordinate without a message. Each starts a round robin over the host's six links at a port that its rank selects. A source has about one token for each hot host,
so a link gets the first tokens of a sixth of the sources, the second ones of another sixth, and so on. That gives a deviation of 6.5 in theory, and 5.8 to 8.1 in the planner.
The rotation is a cost, so prices and the token's other experts still count.

| Cost of each position, in that of the host's cheapest edge | Mean load ratio of `reference` | Misses of 30 | Links a token |
|---|---|---|---|
| None | 1.222 | 25 of 40 | 30.3 |
| 0.1 | 1.159 | 4 | 30.6 |
| **0.2** | 1.149 | 3 | 30.7 |
| 0.4 | 1.147 | 2 | 30.8 |

## Each change

Mean load ratios of 4 seeds with 6 steps each.

| | `reference` | `random_placement` | `many_hot` | `hot_ring` | `two_replicas` | A hot link at half its rate |
|---|---|---|---|---|---|---|
| Before | 1.241 | 1.281 | 1.302 | 2.055 | 1.583 | 1.252 |
| Rotation at every hot host; backups take turns too | 1.143 | 1.192 | | 1.799 | 1.778 | 1.468 |
| Only at an expert's only host, with six healthy links | 1.152 | 1.192 | 1.325 | 1.864 | 1.583 | 1.212 |
| **And the root's solver builds the sources' shallow trees** | 1.160 | 1.180 | 1.235 | 1.610 | 1.555 | 1.188 |
| Instead, the sources build the solver's deep trees | 1.168 | 1.170 | 1.226 | 1.548 | 1.512 | 1.266 |

The added costs bias the choice between replicas, and equal shares overload a slow link. Deep trees have 17% fewer links, but 13.6 hops of depth against 9.1. Their latency was not measured, so they were not adopted.
The solver's tree shape had been rejected earlier on `reference` alone, where it gains nothing.

On the unused seeds 51 to 56, with `hulmesh plan --steps 8`:

| Misses of 48 | Before | After | Largest ratio |
|---|---|---|---|
| `--tokens 8` | 38 | 2 | 1.39; 1.22 |
| `--tokens 16` | 41 | 0 | 1.44; 1.16 |

Seeds 41 to 46 had 5 misses with 8 tokens, up to 1.28.

## What failed

| Attempt | Result |
|---|---|
| The solver imitates the rotation | 1.178 against 1.159, and 1.240 against 1.188 beside a slow link |
| Rotation for up to 63 tokens | No fewer misses at 32 or 48 tokens, and up to 6% more time on the busiest link |

## What stands in the way

How many tokens each source has for a host is still random, and only a message could tell the others. That leaves a mean of 1.15 with a deviation of 0.035.
`hot_ring` and `two_replicas` remain far above 1.2 with 8 tokens; the optimizer was not run on them.
