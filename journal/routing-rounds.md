# Fewer planning rounds

This entry describes the router of commit fbe2bc7. `routing-duals.md` says why it was replaced.

Figures are from the planner (`experiments/routing_study.cc`) on seed 1 with `--layers 1`, unless
stated. `figures-0.2.0.md` has the current figures on other seeds. This file supersedes the round
counts and `dispatch_weight` of `routing-prices.md`.

## The problem

A round crosses the spanning tree twice, and sources that have sent all their planned tokens wait for
it. With 12 rounds, `balanced` took 2.6 times what its busiest link needs on real processes. Cutting
the rounds under the old rule broke the balance: with 4 rounds in a layer's first step and 3 later,
`two_replicas` had a load ratio of 1.36-1.43 and `balanced` a busiest link of 1.26-1.46 times the mean.

## Options that were only estimated

| Option | Why it was not built |
|---|---|
| The root routes a sample of tokens drawn from the counts | 2,000 tokens put about 50 records on a link, so 14% noise, for 8 ms of the root's only thread per iteration. A real round samples 25,000 tokens in parallel. |
| Two rounds in flight | The number of feedback cycles per second stays the same. |
| Sources plan on stale prices when guidance is late | Routes would depend on timing, and `plan` would no longer predict a cluster. |

## Measuring the response to prices

A trace of each round showed that prices in a step limited by volume averaged 0.03-0.06 hops, and
that the same links stayed overloaded from round to round, although a higher gain oscillated. So some
patterns of errors had far too little gain and others too much.

To measure them, the same tokens were routed on five random price vectors (uniform in 0-0.3 hops), and
the relative change of each link's load was regressed on the prices around it, and the reverse. Each
coefficient applies to the mean of its class of links:

| | The link | Its reverse | Next and previous in line | Their reverses | Parallel links |
|---|---|---|---|---|---|
| Load per hop of price, `balanced` | -1.25 | -0.87 | -0.66 | -0.57 | +0.66 |
| The same, `uniform` | -0.85 | -0.61 | -0.51 | -0.43 | +0.44 |
| Price per unit of load, `balanced` | -1.28 | +0.80 | +0.29 | -0.10 | -0.15 |
| The same, `two_replicas` | -1.29 | +0.78 | +0.31 | -0.07 | -0.09 |

A tree edge loads both directions of a link. A price on both directions therefore moves 5.6 times as
much load as a difference between them, and a whole line of links more still. The best single gain is
0.33 hops per unit of load and leaves 72% of the price error; the stencil allows 1.3 and leaves 48%.
The update now applies that stencil (`InvertLoadResponse`).

Busiest link over the mean in a layer's first two steps:

| Rule | Rounds | `balanced` | `uniform` | `two_replicas`, load ratio |
|---|---|---|---|---|
| Old | 12, 12 | 1.174, 1.115 | 1.091, 1.084 | 1.146, 1.121 |
| One gain for all patterns, after four generations of tuning | 8, 5 | 1.209, 1.166 | 1.123, 1.120 | 1.179, 1.164 |
| Stencil with a term for each machine's outbound less inbound error | 6, 4 | 1.187, 1.140 | 1.173, 1.153 | 1.339, 1.323 |
| The same, with hot machines outside the stencil | 6, 4 | 1.187, 1.140 | 1.173, 1.153 | 1.157, 1.153 |
| Without that term | 6, 4 | 1.185, 1.141 | 1.103, 1.087 | 1.167, 1.159 |

The outbound-less-inbound term had the largest coefficients of the regression (1.1-1.7), and it was a
mistake to trust them: loads hardly respond to that pattern, so the term integrates an error that it
cannot remove. On a hot replica it made the split between the two replicas oscillate up to 1.9 times
the mean link.

Four smaller changes came with the stencil and were not measured singly: a base price of 0.27 hops, so
that underloaded links can become cheaper; rounding of prices that differs between sources, since most
are one or two units of cost; a backlog gain that grows as the remaining share shrinks; and a lasting
correction that ignores the part of a round's error which the backlog asked for.

A blind evolution strategy over 20 constants of the old rule (`experiments/routing_tuner.cc`, ten
generations) got nowhere near this. The regression took 20 s of CPU time.

## A price for each phase

The step time follows both phases together, and the load ratio follows each by itself. One blended
load (`dispatch_weight` 0.78) served neither exactly. A link now has a second level, which rises only
if its combine, or the dispatch on its reverse, exceeds 1.05 times the busiest port and 1.15 times the
mean. Reports carry edge counts and extra combine load separately, so the root can tell the phases apart.

Backups used the cost of a tree edge, of which two thirds are the price of the *reverse* link. They now
use the cost of the reverse edge. That alone did not help `prefill` (1.146-1.175 against 1.138-1.157).
Its busiest links leave a hot machine that also has thousands of tokens: on seed 1, results and backups
fill its six ports to 1.10 on average. Counting its dispatch with weight 0.3 instead of 0.78 in the port
balance took the worst of four seeds from 1.194 to 1.180.

A converged `prefill` layer used to drop to one round, which gave an overlapped ratio of 1.24 when the
next step had other batch sizes. Large batches now keep their rounds.

## Replicas of hot experts on a small graph

The exact-LP test's `two_replicas` case (4x3x3) diverged under the new gains, to 1.40 with 294 tokens a
machine and 2.02 with 56. One hop of price moves far more load between replicas when the mean distance
is 2.4 hops than when it is 6, and a level of 3 makes each unit of level worth 6 hops. The gain on such a
host is now limited in hops, in proportion to the mean distance (`replica_gain`). The surcharge for
adjacent hot hosts had also sent nearly all load to their other replicas (1.96 in the first step); it
now applies only to load without a replica.

The test first ran with 56 tokens a machine and was moved to 294 when the planner failed. That hid this
weakness, which the old rule had too (1.63). Both sizes run again.

## `hot_ring` stays above 1.1 times its bound

| Change from 1.28 (overlapped 1.29) in the first step | Load ratio | Overlapped |
|---|---|---|
| Surcharge per hot neighbor 1.3 or 2 instead of 0.7 | 1.275, 1.269 | 1.29 |
| Phase gain 2.5 times | 1.296 | 1.28 |
| 8 rounds, phase gain 2 times | 1.310 | 1.26 |
| Higher gains on ordinary links, lower on hot ones (chosen) | 1.29 | 1.22 |

The bound of 1.136 assumes that a token enters the ring once and that the ring's own links are free.
Headers make it 1.175. The ring's links already carry 0.76 of the switch's load in each phase, 1.1 in
both, and they save an entry only for experts one or two hops apart. By a count of such pairs, 1.25 needs
about 0.95 on the ring, an overlapped ratio near 1.35 and so a step that is 10% longer. Step time was
given priority.

## Slow links at a hot machine

`routing-slow-links.md` has the later changes.

- A port below 20% was penalized only above 1.4 times the mean load of the others. The limit is now 1.
- With only the outbound direction at 10%, draining the port leaves five links for dispatch, while the
  switch still has six: 6 / 5.1 x 1.035 = 1.22 at best, and real processes gave 1.25. Such a port now
  keeps half a share, and the transport detours the results that it cannot carry. `plan` models those
  detours. On 4x4x4 the load ratio is 1.12-1.13 at 1%, 10% and 50%. At first the 1% case gave 1.23,
  because the edge's cost outweighed any reward for its share.
- The mirror case, with only the inbound direction slow, stays at 1.21-1.23 there. A detour does not help
  it: the slow link would send dispatch records for the whole step, twice the switch's dispatch time.
- Prices learned before a hot machine's link changed kept `two_replicas` above 1.2 for four steps after
  the recovery. Such a change now discards them, and any change of capacity makes the next step run the
  rounds of a first step.

## What one tuning seed hid

The gains for steps that are limited by ports were first chosen on seed 1. On seeds 201-210, `many_hot`
then oscillated, to a load ratio of 1.56. Worst of seeds 201-205 in three steps:

| Change | Load ratio | Overlapped |
|---|---|---|
| None | 1.50 | 1.47 |
| All gains times 0.55 | 1.16 | 1.26 |
| `phase_gain` 0.2, `port_dispatch_weight` 0.78 | 1.18 | 1.14 |
| `level_damping` 2 instead of 0.9, with lower later gains (chosen) | 1.14 | 1.09 |

A first run on seeds 301-310 showed two more regressions, which were then tuned on other seeds:

- `two_replicas` had 1.163 (worst 1.235). Doubling the feed-forward price of replicated load took seeds
  205-208 from 1.179 to 1.161, and higher hot gains to 1.151. Its first steps remain slightly worse than
  with the old rule's 12 rounds.
- 4x8x16 had an overlapped ratio of 1.09. The factor that lowered the gain on long graphs had become
  harmful, since `line_damping` now does its job: 1.089 against 1.030 with 1.4 times the gain. It is gone.

On seeds 201-210 the old rule had worst load ratios of 1.30 on `two_replicas` and 1.33 on `prefill`, against
1.195 and 1.23 on seeds 101-110. Worst cases of different seeds therefore do not compare.

## Queue depth and drain time

A link's time until its last byte was reported but never used, since every link sends until the step
ends. It is no longer reported. The peak queue's weight rose from 0.1 to 0.4. It is the only sign of a link
between 85% and 100% of its rate, which the link monitor does not report, but it moves such a hot port
slowly (1.152 to 1.137 in six steps), because sources balance ports by their measured capacity. Real queues
were not used to tune it.
