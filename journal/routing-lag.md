# Routing when the price waves are slow

This entry continues [routing-duals.md](routing-duals.md), whose terms it uses. *T* is the time of the busiest link. Real processes are 512 nodes on 32 cores at
50 Mbit/s with compression, on a host that other work disturbed; each row is one run of 3 to 8 steps. Planner figures are from `experiments/routing_study.cc`,
one run each. The data plane became about 25% cheaper during this work, so step times compare only within a table.

## The problem

On real processes the busiest link of `balanced` needed 0.54 s, where `plan` gave 0.37 s. The planner with messages that never arrive also gives 0.540 s. So these steps had no prices at all.
Each of them is a layer's first, since the workload has 58 layers.

A trace of the waves at every node showed why:

| | `plan` | Real processes |
|---|---|---|
| Round trip of a step's first wave | 36 ms | 30-80 ms if sources hold back, since the client is still submitting; 170 ms if they send |
| Later round trips | 36 ms | 150-350 ms: 24 hops of one scheduling cycle each, and the slowest of 512 paths |
| The solver's 12,288 tokens | 100 ms | 150-250 ms on `--slots 160`; on `balanced` often only 1,000-5,000 within the step |
| *T* of `balanced` | 330 ms | The same |

A wave moves no faster than a token, and on saturated CPUs a token's round trip is about a third of the step. What each kind of knowledge is worth, as *T* in the planner:

| Prices | `balanced` | Inkling, 512 slots | Inkling, 160 slots | `reference` |
|---|---|---|---|---|
| From the source's own expert counts | 0.540 | 0.749 | 1.300 | 1.020 |
| The solver's, from the layer's previous step | 0.481 | 0.518 | 0.798 | 0.872 |
| Those of a previous step with feedback | 0.448 | 0.493 | 0.729 | 0.829 |
| From the placement alone: learned on tokens whose popularity follows the replica counts | 0.453 | 0.819 | 1.284 | 1.551 |
| Feedback within the step | 0.356 | 0.395 | 0.628 | 0.742 |

Prices from the placement would need no message, but they help only the one synthetic workload whose popularity is exactly that of its replica counts. They were not built.

## Four designs on real processes

1. **Time-paced** (version 0.2.0). Sources send at an even rate, and waves only change the prices.
2. **Clocked by the reports**, as TCP is by acknowledgements. At most 12% of the step's tokens are released and not reported, so the step has eight round trips whatever they take.
3. **Held for the solver.** In a layer's first step, sources send at 15% of their rate until the solver has routed 5,000 tokens, or for 150 ms.
4. **Released by waves, paced by time** (chosen). Each wave releases a burst, and sources continue by themselves if the next one is late.

| `balanced`, first steps | Step, s | *T*, s |
|---|---|---|
| Design 1 | 0.89-1.13 | 0.50-0.57 |
| Design 2, quiet host | 0.86-0.93 | 0.41-0.54 |
| Design 2, disturbed host; design 1 right after it | 1.57-1.83; 0.89-1.18 | 0.57-0.80; 0.50-0.54 |
| Design 3; design 4 right after it | 0.82-0.96; 0.59-0.80 | 0.45-0.49; 0.50-0.53 |

Each cluster's very first step is left out of this table; it took 0.97-2.0 s, with a *T* of 0.51-0.66 s.

Design 2 looked ideal in the planner: with 4.5 ms a hop and a solver four times slower it gave 0.362 s in only 9 waves. On `--slots 160` it reached 0.67-0.71 s on real processes, with a steady round trip of 110 ms.
But it takes any slow round trip for its own load. One stalled node, or a busy host, then throttles every source. It also needs a base round trip, which a saturated host never shows.
Design 3 gains 0.04 s on a link that is not the limit, and leaves the CPUs idle for 0.13 s. Both buy balance with step time, so both were dropped. Neither was committed, since each was a few temporary lines on design 4.

Planning a whole batch ahead of sending was only estimated. Eight rounds of 25-40 ms, with the sources throttled so that they stay that short, lose more link time than design 3.

### Pacing a first step by the unpriced link

Design 4 at first sent a layer's first step within 0.7 *T*, so most tokens had left before the solver's prices arrived. But without prices the busiest link needs 1.6 to 2 times the mean anyway.
Sending at 1.5 times the mean link's time therefore idles neither that link nor the CPUs. A first step now takes that long, or three round trips if that is less.

| Real processes, first steps | Step, s | *T*, s |
|---|---|---|
| `balanced`: with the rule; without it, right after | 0.61-0.70; 0.61-0.83 | 0.42-0.47; 0.44-0.51 |
| Inkling, 512 slots: with it; without it, earlier and on a more disturbed host | 0.64-0.85; 0.82-0.89 | 0.45-0.56; 0.65-0.70 |

On saturated CPUs, *T* thus stays 15-35% above the planner's. Before this rule, Inkling with 160 slots had 0.70-0.87 s (planner 0.63), and `reference` 0.74-0.82 s (planner 0.74).

What design 4 gains over design 1:

- A report holds the loads of its own wave's prices, not of the previous one's. The root knows what is in flight, and need not infer it from rates.
- A source routes 15-30 tokens at a time on warm caches, not 4.
- Sending ends one round trip before *T*, but not before 0.7 *T*.

A wrong turn: reports at first waited while the source had due tokens and made progress. A source whose window is closed does that for the whole step, and one such source stalled all waves. A report now waits 2 ms at most.

## The gain was too high for a long lag

Planner, 7 ms a hop and a solver ten times slower once a tenth of the tokens is sent. *T* of a layer's first three steps:

| Gain of a link | `balanced` | Inkling, 160 slots |
|---|---|---|
| 1 / (3 price^0.5), as before | 0.493, 0.475, 0.438 | 0.775, 0.926, **1.091** |
| 1 / (5 price^0.3) | 0.491, 0.454, 0.421 | 0.750, 0.728, 0.709 |
| 1 / (8 price^0.1) | 0.499, 0.469, 0.420 | 0.788, 0.735, 0.703 |
| The second, but a large report does not slow the solver | 0.512, 0.502, 0.442 | 0.758, 0.715, 0.708 |

With one or two corrections a step, nothing takes an overshoot back, and the stored prices diverged from step to step. The chosen gain is 1 / (5.3 price^0.25).
On the 14 hardest tuning scenarios at 1.5 ms a hop, the second row had 2 misses of 42 where the first had 5. `phase_rms` 1.5 then took the later steps' top from 0.975 to 0.968 for 0.8% more *T*; 1.3 was chosen.

That gain is too low for the noise of a single link. Making up for a backlog with half of the remaining tokens took the deviation among `balanced`'s links from 2.2% to 1.5% of the mean,
and its load ratio from 2.65 to 2.59. On the hardest scenarios its effect is within the noise. Subtracting the reverse link's backlog made things worse (busiest link 1.111 times the mean, against 1.107).

## The start of a step

| Change | Result in the planner |
|---|---|
| Samples go to the root at once, not with the first report | Top of 19 first steps from 0.987 to 0.974 |
| Prices wait for 90% of the sources, not 60%. Reports count idle and small ranks too, so those cost no round trip. | With starts spread over 50 ms, 1 miss of 20 against 8. With 62% of the sources, the solver had solved for the wrong topics. |
| Tree size is estimated from the mean of replicas^(-1/3), not from the mean replica count | The first estimate of *T* on `balanced` is 0.31-0.33 s, not 0.19-0.24 s |

The first of these crashed the root when the samples preceded its first wave, which no campaign seed reached, but a benchmark on 27 machines did. It has a test now.

## Trees

Links a token without prices. The exact trees of `balanced` have 13.06.

| Change | `balanced` | `uniform` | `two_replicas` |
|---|---|---|---|
| Before | 14.20 | 24.57 | 19.79 |
| Farthest expert first throughout | 14.15 | 25.52 | 20.34 |
| No noise | 14.29 | 24.58 | 19.86 |
| Other experts attract a path from one hop farther (kept) | 14.12 | 24.47 | 19.72 |
| Also: a branch is moved if a later path passes nearer to its expert (kept) | 13.83 | 24.45 | 19.53 |
| The same with 1 candidate | 14.75 | 24.70 | 20.18 |
| With 2 | 14.12 | 24.57 | 19.79 |
| With 3 (kept) | 13.93 | 24.50 | 19.63 |
| With 8 | 13.68 | 24.28 | 19.32 |

A link costs about 7 us of CPU time and a candidate about 1.3 us, so the fourth does not pay. The guess that noise lengthens trees was wrong: it varies the candidates.
An exact tree was estimated at 20-40 us, for 6 us saved.

The distance table now follows Yen's ordering, so a sweep relaxes only the three links towards machines that it has already passed, in an order without direct dependencies.
Its tolerance doubles with each late sweep; a limit of 5 or 6 sweeps changed neither tree size nor *T* by more than the noise.

Where latency limits a step, depth matters more than size. The depth weight is now the share of a token's round trip in that round trip plus *T*. In the simulator (4x4x8, `balanced`, 2 ms a hop,
later steps) 12 tokens went from 69-70 to 54-56 ms, and 32 tokens from 84-87 to 72-76 ms. `static_tree` has the same rule. It knows only `--link-latency`, not a real network's.

## Backup holders

All backups go to the +x neighbor, so on `balanced` the -x links carry 0.90 of the mean and the others 1.02. Two other permutations were tried in the planner without compression:

| Holders | *T*: `balanced`; `uniform` | *T*, load ratio: Inkling on 4x4x4, 160 slots | The same, 256 slots |
|---|---|---|---|
| +x | 0.421; 0.711 | 0.318, 1.26 | 0.259, 1.64 |
| Pairs of neighbors, in all dimensions | 0.419; 0.710 | 0.307, 1.29 | 0.250, 1.67 |
| Squares of four | 0.424; 0.717 | 0.314, 1.25 | 0.255, 1.60 |

The means of the six directions become equal, but the deviation within each doubles. That gains 0.5% on 512 machines and 3% on 64, and needs even dimensions, so it was not kept.
A holder for each token would remove the imbalance, but a copy is complete on one machine, and sealing, repair and fetching rest on that.

## Results

Compression is off, and every step counts. The limit comes from an offline optimizer outside this project, except in the rows on `random`. The planner has 1.5 ms a hop.

| Case | Goal | Measured |
|---|---|---|
| 200 generated scenarios, planner | 2% above the limit, none by 5% | Missed: 26 of 800 (3.3%, before 3.9% on 128 others), 13 of them first steps; 3 by more than 5%, worst 1.089 |
| Recorded traffic: Inkling, DeepSeek-V2-Lite, DeepSeek-V4.1-Flash | 1 of 72 each | 0, 2 (missed) and 1, worst 1.031; before 10, 3 and 5 |
| 12 of those scenarios, real processes on a disturbed host | The same, and within 5% of `plan` | Missed: 11 of 48 above the limit, worst 1.22; 15 more than 5% above `plan`, median 3%, worst 33% |
| Named workloads, seed 301, mean of 4 steps | Within 0.02 of commit fbe2bc7 | `reference` 1.044, `regional` 1.042, `many_hot` 1.047, `incast` 1.027, `two_replicas` 1.086, `random_placement` 1.163, `hot_ring` 1.266, `prefill` 1.073. The old router had 1.031, 1.037, 1.043, 1.034, 1.078, 1.166, 1.274 and 1.089. |
| Busiest link over the mean: `uniform`, `balanced` | 1.05 | Missed: 1.09 and 1.09 |
| Their trees over exact ones, 256 samples | 3%, 5% | Missed: 3.7% and 7.7% |
| `random` with a fault, its second step with it | 0 of 50 | Missed: 1, by 20% |
| 32 of 384 real links capped at 10% (`experiments/capped_links.py`) | No relapse | 2.5 s, then 23 steps of 0.8-1.25 s; 0.7-0.8 s before the cap |
| A machine pauses at a commit, 512 real processes | The next step is normal | 0.94 s, as before it; the step itself took 1.80 s |
| Planning, CPU seconds a step | 2.5 | 2.2-2.9 in the planner on a busy host; about 2.3 in a profile of `balanced` on real processes |
| `adaptive` against `dimension_order`, simulator, 4x4x4 | Never slower | 21 against 34 ms at 1 Gbit/s, 4.0 against 5.8 at 10, 0.21 against 0.34 at 100 and 0.07 against 0.10 at 400; the last two with a commit of 10 us |
| `adaptive` against `static_tree` | Never slower | Simulator, 100 tokens or more: 1-38% faster. With 12-32 tokens, from 20% faster to 3% slower. Real processes, 4x4x4, 16 and 64 tokens: from 3% faster to 13% slower. |
| Size | 15 constants, less code than 3,657 lines | Missed: 15 options and about 20 further constants; 4,100 lines |

The named workloads and the simulator's rows precede the rule for first steps. Seven of the 200 scenarios were looked at before the final run, but no constant was changed for them.
They all had a *T* of 0.15-0.31 s, which is 5 to 8 round trips, and none of seven changed constants helped. Steps under 0.2 s are counted although they are too short for feedback.

**Open: a relapse after a slow link.** `routing_study random --first-seed 1035 --steps 5 --fault random` gives 1.18, 1.10, 1.47, 1.63 and 1.40; version 0.2.0 gives 1.16, 1.09, 1.31 and 1.43.
Trees avoid the link in the first step with the fault, and use it again from the second. The excess is in the dispatch phase of other links. Holders play no part. A guess is that the unused link's price falls,
and that its detours then load links whose prices do not see them, since the planner adds detours only after the step.
