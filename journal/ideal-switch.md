# The ideal switch and the workloads' skew

Every ratio divides by the switch's busiest port. A switch that is computed too high makes the router
look better, and nothing else would reveal it. All figures are for step 0 of seed 1 at 8x8x8, computed
without processes.

## Splitting replicated experts

With one host an expert, the switch is a count. With replicas it must choose hosts so that the busiest
port is smallest, and a token goes to a machine once, however many of its experts are there.

| Option | `two_replicas`, copies on the busiest port | `balanced` |
|---|---|---|
| Each expert's copies split evenly | 9,421.5 | 2,699.7 |
| Chosen: leveling, and a set cover for tokens whose experts share a host | 9,400.5 | 2,022.0 |
| Dual lower bound at the final prices | not computed | 1,997.9 |

The even split would have divided the ratios of `balanced` by 1.34.

The first plan was a maximum flow from experts to hosts. It is exact with one expert a machine, but it
cannot express that one copy serves two experts, so on `balanced` it cannot get far below the mean of
8 x 293 = 2,344 copies. Sharing looked like a corner case at two experts a machine. It is not: a hot
expert has dozens of replicas, and 118,289 of 150,016 tokens have two experts with a common host. The
flow was never written.

The chosen method is block coordinate descent:

1. An expert is free if the source hosts it, or a machine that gets the token anyway.
2. The copies of an expert that shares no host with the token's others are pooled, and fill its hosts
   to a common level. Repeating this converges to the optimum.
3. Each remaining token takes its cheapest set of hosts, by branch and bound, at port prices
   `exp(sharpness * load / busiest load)`. The source's port is priced too.

| Sharpness of the pass | 4 | 8 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|---|
| Busiest port | 2,072 | 2,022 | 2,022 | 2,022 | 2,022 | 2,022 | 2,022 |
| Dual bound | 1,959 | 1,961 | 1,962 | 1,963 | 1,966 | 1,972 | 1,998 |

The load stops moving after two passes here, while the bound still rises towards it. The later passes
stay, because other placements may need them and only `balanced` pays: 3.5 CPU seconds a step for
three objectives on three threads, against 0.024 s for `two_replicas` and 0.006 s for `reference`.

Dispatch, combine and the overlapped load are minimized separately. Their optima differ with one-way
faults, and the overlapped port also carries the machine's own tokens.

`tests/tools/test_ideal_switch.py` compares the overlapped load with a linear program over all host sets on
3x3x2. The relative differences in its three cases were below 1e-7.

## A ratio below 1

`overlapped_ratio` on `reference` is 0.98, which first looked like a counting error. A hot machine's
outbound port carries its results and its own tokens. The switch takes 8 copies of each of those
tokens from it, and a tree takes one for each first link that it uses. So a source's port is no lower
bound for multicast.

## Four times the mean

Drawing 8 experts one by one with weight 4 for the hot ones gives those only 3.85 times the mean (3.90
with 32 hot), since a drawn expert cannot be drawn again. That would make the workload easier in time
and harder in ratio than its definition. Calibrating the weights by simulation would have to be done
for each of 58 layers. Sampford's rejection method has the exact inclusion probabilities with no
calibration, and generates a step in 0.03 CPU seconds. It rarely accepts when top_k is close to the
expert count, so after 16 attempts a systematic sample, which is also exact, takes over.

For group-limited routing, groups are drawn by their summed popularity, and give 1, 2 or 3 experts
with a mean of 2, which keeps each expert's share.
