# Holds and stretches only where they can keep the load promise

Figures are from `hulmesh plan` or `routing_study` (planner) and `hulmesh simulate` (virtual time), unless marked as real processes.
The new rules were not timed on real processes, since the host was overloaded.

## Problem

On 512 processes and 32 cores, a rebalanced `reference` step took 1.06-1.12 s with a busiest link of 0.46 s, and `balanced` took 0.85-0.91 s with 0.38 s.
Their load ratios were 1.33 and 2.2, but the root held and stretched every step for a ratio of 1.2. An earlier study disabled each rule:

| Step; busiest link, s | Both rules | No hold | Neither |
|---|---|---|---|
| Rebalanced, real processes | 1.06-1.12; 0.46 | 0.84-0.86; 0.46 | 0.86; 0.57 |
| `balanced`, real processes | 0.85-0.91; 0.39 | 0.79; 0.42 | 0.69-0.86; 0.44-0.51 |
| Rebalanced, `simulate` | 0.566; 0.464 | | 0.487; 0.464 |
| `balanced`, `simulate` | 0.509; 0.364 | | 0.399; 0.374 |

On real processes the CPUs alone need 0.75-0.82 s and 0.63-0.73 s, so no pacing rule can go below that.

## Changes, and the gain of each

**The switch's load.** The old estimate split replicas evenly, took the maximum of noisy samples, and let no host serve several experts.
`SwitchEstimate` corrects all three. By itself it would not have changed the pace of most such steps:

| Planner or `simulate` | Mean link's ratio, without; with the set cover | Lower bound from the prices | Load ratio |
|---|---|---|---|
| `reference` | 0.26 | 0.90-0.92 | 0.90-0.91 |
| `place --slots 512` | 0.81; 0.80-0.86 | 1.17-1.22 | 1.25-1.31; optimizer 1.204 |
| `balanced`, layers 0 and 1 | 1.04, 1.07; 1.30, 1.31 | 2.06 | 2.2-2.3 |
| `balanced`, layer 2 | 0.98; 1.02 | 1.63 | 1.74-1.89 |

The old estimate gave 0.95-1.0 for `balanced`.

**The bound decides.** The mean link is far below the busiest one, since it counts sums as single terms and assumes a perfect balance.
The price-weighted mean of the loads, which the root already computed for its pace, is a much tighter bound. A step whose bound is above 1.17 is neither
held nor stretched. This is the whole gain on the rebalanced placement.

The bound is a moving average over a layer's steps. Without that, one step of `simulate --rebalance-slots 512 --tokens 96` estimated 1.154 among values of
1.23-1.27. The next step was held, and took 0.26 s where the others took 0.18 s.

**A layer without prices follows the last step of any layer.** `balanced` has 58 layers, so each step of a short run is a layer's first, and its sources
would wait for the root's decision. The cost: a skewed layer's first step is not held if it follows a step that is not skewed. It is still stretched.

**That was wrong for short steps,** which are never stretched and rarely get waves. In `plan` on 4x4x4 with two layers, the second layer never got prices: its load ratio stayed at 4.7-5.2, against 1.5-2.0 before.
`test_placement_from_trace_beats_balanced_on_unseen_steps` found it. Holding only short steps gave 2.1 in the first step, and still failed that test. Deleting the exception gave 1.5, but `balanced` then waited for the root in each first step (0.36 s of sending instead of 0.27).
So the exception now needs the previous step's *mean link* to rule out the promise, not only its solver's bound. That gives 1.5, and leaves `balanced` unheld.

**Other steps last 2 round trips.** No clock of CPU time is needed, since a wave waits in the same queues as the tokens. On saturated CPUs a round trip
takes 0.22-0.29 s, which gives about 75% of the CPU time above. In `simulate` it takes 0.04 s, and the rule does nothing.

| `simulate`: step; busiest link, s | Before | After | After, over the busiest link |
|---|---|---|---|
| `place --slots 512`, first step | | 0.571; 0.462 | 1.24; it is held |
| The same, steps 1 and 2 | 0.566; 0.464 | 0.493; 0.468 and 0.485; 0.461 | 1.05 |
| `balanced`, first step | 0.509; 0.364 | 0.409; 0.365 | 1.12 |
| The same, steps 1 and 2 | | 0.404; 0.381 and 0.369; 0.346 | 1.06-1.07 |

With late prices the busiest link pays for the shorter step. In `plan --link-latency 5ms` the rebalanced steps send for 0.33 s and have a busiest link
of 0.51 s; at 10 ms, 0.49 s and 0.54 s. With timely prices it has 0.46 s.

## The load promise

`routing_study random --first-seed 9000 --seeds 24 --steps 6`. The table counts all steps above 1.2, achievable or not, and no seed has more than before.
The time is the mean of the larger of sending time and link time. These seeds also served to reject the attempts below.

| Flags | Above 1.2 of 144, before; after | Time, s |
|---|---|---|
| `--compress --hop-ms 6` | 21; 21 | 0.772; 0.749 |
| `--compress --hop-ms 25` | 30; 30 | 1.222; 1.177 |
| `--hop-ms 6` | 36; 36 | 1.032; 0.971 |
| `--compress --hop-ms 6 --fault random` | 21; 20 | 0.724; 0.702 |

That table and the times from `simulate` predate the moving average. The final code ran 4 steps of each of the unused seeds 9200-9223:

| Flags | Above 1.2 of 96, before; after | Time, s |
|---|---|---|
| `--hop-ms 6` | 15; 16 | 1.178; 1.111 |
| `--compress --hop-ms 25` | 10; 9 | 1.223; 1.243 |
| `--compress --hop-ms 6 --fault random` | 7; 7 | 0.762; 0.749 |

Both differences are in seed 9201. Without compression its last step went from 1.200 to 1.202, and its steps send for 0.57 s where they sent for 1.19 s.

## Failed attempts

1. **Hold only after a hold was seen to help:** after an unheld step above 1.1 that was 0.02 worse than the last held one. The rule must try an unheld
   step to learn that, and this step misses. At 25 ms a hop, seed 9015 went from 1.13-1.19 in all six steps to 1.36 and 1.35 in its two unheld ones,
   and seed 9004 from 1.02 to 1.18. At 6 ms it missed no more often, and its mean step was 0.733 s against 0.749 s. Skewed steps therefore keep the old holds.
2. **A limit of 1.2 on the bound plus the gap that a stretched step had left** (half of the estimated peak's excess, at most 0.1). It has no fitted limit,
   but it is bistable: a step that is no longer stretched has worse prices and stays above the limit. Seed 9011 at 6 ms went from 1.17-1.27 to 1.36-1.60.
3. **The estimated peak as the criterion** was rejected on the same runs. With few records a link it is too high: 1.28-1.34 for a true 1.13-1.19.

## Open

- A replicated placement with a bound just under 1.17 is still held and stretched, although the router may end at 1.22.
- Prices are still solved within a step, and planning still takes a distance table for every four tokens. A source routes only about 15 tokens on
  one set of prices, so it cannot amortize a table for each expert.
