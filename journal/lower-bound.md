# A true lower bound on link load

## Problem

A step above 1.2 times the ideal switch may be the router's fault or the torus's. The report needs a bound that no
routing can beat, in every step, for 150,000 tokens, at a cost of tens of milliseconds.

## Options

| Option | Outcome |
|---|---|
| The constant 1, since a machine's links equal its switch port | False. A switch sends 8 copies from a busy source where a tree sends 1 |
| The cost of the planner's trees at its own link prices | Not a bound, since the trees are heuristic |
| The exact LP | 0.3 to 1 s for 36 machines and 252 kinds of token. Kept as the test |
| Cuts | Built. Exact counts for 64 cuts in one pass, with a bit mask per expert; 6 ms of CPU on `reference`, 17 ms on `balanced` |
| Volume, by Wong's dual ascent with unit costs | Built. About 0.1 ms a token on a loaded host, so it is sampled |

Cuts are ranked by a model that assumes independent picks and are then counted exactly. Growing a set from the hottest
hosts finds the ring of `hot_ring` (1.136) and a cut of 1.015 in `two_replicas` (seed 1, first step).

The volume bound gives 22.0 links a token on `reference`, margin included, where the planner uses 26.2 and exact Steiner
trees on uniform picks about 24. On `balanced` it gives 11.6 against the planner's 14.2. The full sample of 2,048 tokens
cost 210 ms of CPU in every step, although volume is a third of the port bound on skewed load. A pilot of 192 tokens now
decides whether to draw it.

## Against the exact optimum

4x3x3, top-3, one copy of each result, twelfth step. The planner's column is its `dispatch_ratio`, from `plan`. It balances both
phases together, so it does not aim at this number alone.

| Case | Bound | Optimum | Planner, 294 tokens a machine |
|---|---|---|---|
| Hot host | 1.000 | 1.000 | 1.004 |
| Hot host with a link at 25% | 1.000 | 1.000 | 1.006 |
| Adjacent hot hosts | 1.000 | 1.000 | 1.071 |
| Hot ring of 4 | 1.000 | 1.000 | 1.090 |
| Two replicas | 1.000 | 1.000 | 1.154 |
| Uniform | 1.345 | 1.429 | 2.024 |

The test first ran with 56 tokens a machine, and an earlier planner then reached 1.63 with two replicas (1.18 at 294 tokens, 1.09 at
2,800). The test uses 294, the size of the named workloads. The gap on uniform load did not close with more tokens.

A later review found that the move to 294 tokens had hidden a real oscillation (`routing-rounds.md`). Both sizes run
now, with limits of 1.35 and 1.25 times the optimum instead of 1.5. With 56 and 294 tokens the planner reaches 1.16 and
1.08 with two replicas, and 1.85 and 1.73 on uniform load, where the optimum is 1.43.

## Not done

The bound takes the best single argument. Link prices that mix ports, cuts and volume would be tighter where two limits
are close, but need a weighted dual ascent over all tokens.
