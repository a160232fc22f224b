# The link price update rule

This entry describes the router of commit fbe2bc7. `routing-duals.md` says why it was replaced.

Figures are from the planner (`experiments/routing_study.cc`), on one to four tuning seeds. Each
table compares variants of one version of the code. `figures-0.2.0.md` has the current figures and
the ablation of each part.

`routing-rounds.md` describes the later changes to this rule.

## The problem

512 sources choose routes at once from the same prices, so they act as one large flow that
overshoots. Yet each layer has other hot experts, and its first step must already be balanced.

Taken from summaries of the literature (the papers were not opened): prices exponential in load, and the warning
that only the *mix* of rounds is good (Garg-Koenemann); exponential splitting among next hops that
get closer (DEFT); capacity changes applied at once while load feedback is damped (TeXCP); smooth
weighted round robin with staggered counters.

## Additive against multiplicative

The first rule was `price += gain * (overload - price / 16)`. Load ratios, worst of the first steps:

| Rule | `reference` | `many_hot` | `two_replicas` | `hot_ring` |
|---|---|---|---|---|
| Additive | 1.16 | 1.98 | 1.30 | 1.79 |
| Multiplicative, with a firmer port penalty | 1.07 | 1.12 | 1.29 | 1.53 |
| Gain divided by 1 + level, slope from the demand, hot links held to the switch's port | 1.06 | 1.09 | 1.21 | 1.33 |

An ordinary link's load changes by a factor of several per hop of price, and a hot port's by a few
percent, so no single additive gain fits. The additive rule oscillated from round to round, which
the sum over rounds hid until a step ran in one round on the last prices (the 1.98). Feedback now
adds to a *level*, with `price = 0.3 * (exp(level) - 1)`. Purely multiplicative steps were in turn
too large at prices of 10 hops, hence the damping.

A fixed slope of the equilibrium was too flat where volume is the limit: 12% overload cost only half
a hop. The slope now follows from the demand, so that the busiest port gets a fixed level.

## What did not help

| Idea | Result |
|---|---|
| A gain per link, halved when the error changes sign (Rprop) | `hot_ring` 1.43 against 1.32 without; no gain elsewhere. One link's error is mostly noise. |
| One gain for all links, adapted by the correlation of consecutive errors | About equal to 1/sqrt(round) on `prefill`, `many_hot` and `balanced`; more state, so dropped. |
| A floor of 0.5 under 1/sqrt(round) | Worst `prefill` step 1.32 against 1.21: late rounds oscillate. |
| 16 rounds instead of 8 where ports are the limit | No gain, at a quarter to a half more planning time. |
| Backlog gain 3 with undamped steps | `many_hot` 1.22 against 1.08. At about 1 it gains 0.01 on `uniform`. |
| Three times the gain on the differences among a hot machine's ports | `hot_ring` 1.30 against 1.26 in the first step. |

Most constants come from nine generations of an evolution strategy over eight workloads, and then
from single changes. The gain that suits 8x8x8 oscillated on 4x8x16 (overlapped ratio 1.22 in the
first step, 1.05 with 0.6 times the gain), so it scales with the inverse square of the mean distance.

## Rounds

Where ports are the limit, a layer runs 8 rounds until two steps in a row are balanced, then one.
Where volume is the limit it always runs 12, since sampling noise alone puts the busiest link about
10% above the mean; 12 against 8 rounds took the third step of `balanced` from 1.107 to 1.095.
Batches of thousands of tokens run up to 24, since their tables cost little beside their trees
(`prefill`: mean load ratio 1.20 with 8 rounds and shared backup counters, 1.15 after both changes).

## Adjacent hot machines, and the weight of dispatch

On `hot_ring` the 32 links that leave the ring are a cut. Raising their feed-forward price by the
number of hot neighbors took the first step from 1.33 to 1.28. Beyond that the two metrics conflict.
A ring link carries dispatch and combine, and an outer link almost only combine, so the load ratio,
which looks at each phase alone, wants more ring traffic than the step time does:

| `dispatch_weight` | `hot_ring` load ratio | Overlapped | `prefill` worst load ratio | Mean overlapped |
|---|---|---|---|---|
| 1 | 1.288 | 1.219 | 1.214 | 1.014 |
| 0.78 | 1.272 | 1.205 | 1.195 | 1.030 |
| 0.56 | 1.258 | 1.247 | 1.184 | 1.061 |

Discounting only the ring's links by 30% reached a load ratio of 1.23 to 1.27 at an overlapped
ratio of up to 1.48. No variant reached 1.2. The default is 0.78: step time comes first, so
`hot_ring` misses 1.1 times its bound (1.25) by about 2%.

## Queue depth

A link's peak queue depth is added to its bytes with weight 0.1. The weight is low because all of a
batch is injected at once: a hot link's queue is expected to reach a large share of its bytes, and
says little that the bytes do not. For the same reason convergence is judged on bytes alone. The
planner models queues as a fluid, so it cannot show the term's intended use, a link that is slower
than its measured capacity. Drain time is reported but not used, since every link carries some
traffic until the step ends.

## Capacity changes

Sources add `1 / capacity` to a link's cost from their own view, so a change applies to the next
token. The root keeps its learned levels, except on the ports of a machine whose link changed: those
left a recovered port underused (load ratio 1.13 in the step after the recovery).

## A link that recovers within a step

On real processes, the step in which a hot machine's slow link was restored took 1.47-1.48 times the
normal time ratio, longer than with the link still slow. Each source balances a hot machine's ports over
its whole batch. When the drained port came back, it was far below its share, so it got nearly all of the
remaining tokens and a whole step's load in the rest of the step.

An open batch now adopts a new view only if some link has lost capacity. The same case gave 1.19 (one
run), which is what the restored capacity in the ideal time explains.
