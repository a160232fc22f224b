# Rebalancing while serving

## The problem

On `reference`, half of the machines host nothing, and the busiest link is a port of a hot expert's only host. One slot a machine halves it. But
`hulmesh place` started from random positions, so 1% of noise in the counts moved 310 of 320 slots. It took 5 s of CPU time for a layer, the cluster had no
statistics per layer, and loading weights stopped the steps.

Figures are from `experiments/rebalancing_study.cc` and `hulmesh plan --compression off`, seed 1, 512 slots on 8x8x8, unless marked. The planner was the one
before the dual prices. CPU times are from a loaded host.

## Where the statistics live

| Option | Cost | Verdict |
|---|---|---|
| Sources send samples to the root in every step | 16,384 tokens are 262 KB, about 2% of the root's links in a step of 0.4 s, on every cluster. A new root starts from nothing. | Not built |
| The hosts count | No sources, and no experts that are picked together | Not built |
| **Sources keep them, and the root asks** | Nothing while nobody asks. Counts merge up the tree; samples, 590 KB, travel only for a search. | Chosen |

Counts are added at the outcome and not at the submission. Otherwise the few sources that have already submitted the next step would outweigh all others, whose
counts a step of 150,000 tokens has just multiplied by 0.04.

## Few moves

The search starts from the hosts in use, and each replica that is not among them costs a share of the mean tree length. Moves in the first and in the second
search, and the busiest link after three:

| Cost of a move; sweeps | `reference`: moves | Link, s | `layer_cycle`: moves | Link, s | CPU s |
|---|---|---|---|---|---|
| 0.001%; 60 | 511, 506 | 0.548 | 511, 456 | 0.494 | 3.2 |
| 0.001%; 20 | 508, 463 | 0.544 | 505, 442 | 0.499 | 1.3 |
| 0.005%; 20 | 417, 111 | 0.545 | 460, 145 | 0.499 | 1.2 |
| 0.02%; 60 | 259, 2 | 0.542 | 267, 0 | 0.505 | 3.0 |
| 0.02%; 20 | 257, 1 | 0.537 | 264, 0 | 0.503 | 1.2 |
| 0.02%; 8 | 261, 1 | 0.536 | 266, 6 | 0.507 | 0.8 |
| A new search of 300 sweeps | | 0.557 | | 0.496 | |

256 of the moves fill empty slots. The optimum is flat: moving everything gains at most 2%, and on `reference` nothing. The default is 0.02% and 10 sweeps.

A quarter of the sample is hidden from the search and judges its result, with the same random trees before and after. Even with the lowest cost above, which moves
nearly everything again, the second proposal was predicted to gain at most 1% and was not installed. The prediction, a smooth maximum of the mean link and the
busiest port, gave 3.23 MB where the planner counted 3.36, and 2.99 for 3.14.

## Wrong guess: that the search is the rebalancer

In one run on real processes the first version's placement took effect in step 7, on a host whose CPUs were saturated. Its thread is one among more than 512
that want a CPU, so 0.6 CPU seconds took many seconds. Since positions hardly matter, a first stage now only adds replicas: the expert with the most
load per replica gets the free or least useful slot that is farthest from its other hosts.

| Predicted bytes a token on the busiest link | Default placement | Replica counts only, 0.02 CPU s | Then the search, 0.5 CPU s |
|---|---|---|---|
| `reference` | 43.9 | 21.7 | 21.6 |
| `layer_cycle` | 84.9 | 20.5 | 20.2 |

With it the first change was requested right after step 0, and a shift of the hot experts cost 24 moves. It also leaves the other experts with about two replicas each. The search had left many with one, so
that after a shift the prediction was 43.0 bytes, against 24.0 now. The search stays for traffic whose experts are picked together, and gives way when a new peak appears.

## Workers without a spare slot

A move loads before it drops. For a full worker the rebalancer first requests a placement without the redundant replica, and then one with the new expert. Two experts
that each have one host on a full machine cannot swap, and that part of a target is dropped.

## Not done

The search's tables have one entry for each pair of an expert and a slot, so its time still grows faster than the number of slots.
