# A first pass without waiting

Ratios are from the planner (`routing_study`) unless marked. A *miss* is a load ratio above 1.2. *Decode* is `small_decode` with up to 64 tokens at 10 Gbit/s.

## Problem

On 4x4x1, the first pass of decode took 1.44 s and the others 0.30 s. The first step of each of its 48 layers waited 24 ms for the solver, although its busiest link needs 0.6 ms.

## No wait at all

Mean load ratios of first steps:

| Case | Held | The solver routes only as many tokens as the step has | A quarter of those | Not held | Later steps |
|---|---|---|---|---|---|
| `reference`, 8 compressed tokens | 1.01 | 1.02 | 1.24 | 1.24 | 0.98 |
| `reference`, 32 tokens, 10 Gbit/s | 1.28 | 1.28 | 1.64 | 1.25 | 1.22 |
| `reference` on 4x4x4, 32 compressed tokens | 1.11 | 1.23 | 1.63 | 1.42 | 1.24 |
| 16 seeds of `random`, 32 compressed tokens; misses | 1.11; 5 | 1.13; 7 | 1.48; 12 | 1.47; 15 | 1.16 |
| Decode on 4x4x1 | 0.63 | 0.69 | 0.80 | 1.08 | 1.09 |

A source with 8 tokens sees a hot expert once, and one in a region does not see the other regions' hot experts. So without a message it cannot price them.
A steeper prior, a prior for small batches, a rotation at every host and a stronger round robin each left `random` at 1.35 or more, with at least 12 misses.
**The wait therefore stays for steps whose limit depends on it.**

## Decision

The root estimates each round's ratio without prices from its samples, and new layers wait only while the latest estimate is above 1. Decode had 0.58-0.96 with transit traffic alone,
and measured 0.59-1.08. That estimate released a step whose sources were in one plane, which then had 1.59, so it now also allows for unequal ports.
Steps far above the limit do not wait either. A layer that has not waited asks for prices at once, and the root solves the layers one after another.

## Steps without feedback

Later decode steps missed too: 24% on 4x4x1 and 89% on 4x4x4. The first guess was that the prices fit the previous step's batch sizes, but prices for the mean sizes gave the same 1.05.
The second was that a large source overloads its own links with dispatch records, but pricing those changed nothing. A list of the busiest links showed that each was the link from a large source to its backup holder.

| Change, in turn | Decode, 4x4x1 | Decode, 4x4x4 | `reference`, 6x6x6, 64 tokens | `reference`, 32 tokens |
|---|---|---|---|---|
| Before | 1.04 | 1.35 | 1.21 | |
| Backups beyond those of the source's mean batch raise their link's cost | 0.94 | 1.19 | 1.21 | |
| From twice the mean batch on, all do | 0.92 | 1.16 | 1.21 | |
| Three times the round robin | 0.91 | 1.15 | 1.17 | 1.19 |
| Ports rotate up to 63 tokens | 0.91 | 1.15 | 1.17 | 1.07 |

The costs 5, 10 and 20 hops for the mean link's load gave 1.03, 0.99 and 0.98 in an earlier run of the first column. The rotation costs a distance table for each token, 45% more planning time at 32 tokens.
Up to 127 tokens it added 6% to the busiest link. With these rules in paced steps too, first steps of `balanced` took 0.71-0.98 s on real processes against 0.64-0.89 s, so long steps do not use them.

What remains is noise: a link of those steps has 16 to 60 records. Decode does slightly better on the sources' own counts (0.84 and 1.10) than on the layer's prices, but a job for each rank needs those.

## Real processes

`bench --pipelined --expert-mode client` on 4x4x1 and 32 idle cores, alternating three times. The second column also has this version's other changes. Times are in ms.

| Median pass; slowest pass | 0.5.0 | Now |
|---|---|---|
| Decode | 311, 313, 308; 1,509, 1,470, 1,449 | 291, 309, 300; 524, 377, 429 |
| With a cut link in the third pass | 344, 341, 373; 1,436, 1,426, 1,430 | 370, 340, 357; 406, 422, 432 |
| With the rebalancer | 706, 305, 305; 1,481, 1,435, 1,481 | 333, 311, 315; 505, 396, 405 |
| `shifting` with 16 tokens on every machine | 381, 330, 360; 1,122, 1,118, 1,116 | 417, 307, 312; 1,202, 1,152, 1,161 |

Decode's slowest pass is 1.2 to 1.8 times its median. The last row has not gained; its equal batches probably leave no margin, so that its layers still wait.
