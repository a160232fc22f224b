# Prices for a layer's whole demand

## Problem

The router kept the load limit for one job with one model, all workers and similar steps. Outside that case it had 1.4 to 2.0 without any fault
([NW406](bugs/NW406-data-threads-exceed-load-limit.md) to [NW410](bugs/NW410-absent-workers-exceed-load-limit.md)). Price updates belonged to one step of one job,
but each step's result replaced the prices of its layer. [The router's README](../src/routing/README.md#the-prices-of-a-layer) states the present rules.

## Options

| Option | Verdict |
|---|---|
| Keep a controller for each step, and store its prices only if it had most of the tokens | Not built. With a job for each rank no step has, and 27 controllers would each solve for one source |
| Sources keep their samples, and send them when they are idle | Not built. A late source looks idle, so most would send two samples in each step |
| One root for the prices of all planes | Not built. A plane's tokens are an even sample of each batch, so its prices are already for the whole demand. It would save control bytes |
| **One round for all steps of a layer, and a memory of the demand at the root** | Chosen |

## Each change

The planner is `routing_study reference --topology torus:3x3x3 --compress --jobs 27`, where one job has 0.98. Real processes ran the bugs' cases on a busy host.

| Change | Measured on | Before | After |
|---|---|---|---|
| One round for all jobs; each job classifies its step alone | Planner, later steps | | 1.03-1.09 |
| The jobs of the last rounds count for the pace | The same | 1.03-1.09 | 0.98-1.00 |
| Both | Real, a job for each rank; one job has 0.85 | 1.66 | 0.89 |
| The demand keeps idle sources, and limits large ones | Real, after a step of one source; without it 1.06 | 1.7-2.0 | 1.16, and 1.05 with [local balancing](routing-first-steps.md) |
| Samples name their avoided hosts | Real, absent workers; without those replicas 0.85 | 1.55-1.97 | 0.86 |
| Those include the hosts of other models | Real, a second model | 1.7 | 0.85 |
| A plane classifies the rank's whole batch, and has random numbers of its own | Real, 4 data threads; one has 1.13 | 1.37-1.65 | 1.13 |
| A count of the active sources replaces a flag for concurrent jobs | Real, 9 of 27 jobs active | Up to 1.60 | 0.72-0.92 |
| A short batch's sample stands for the long batch after it | Real, short steps between long ones with another hot expert | Up to 1.43 | 0.74-0.90 |
| Demands differ if a quarter of the tokens is at other sources | Planner, long steps on changing thirds of the ranks: mean; above 1.2 of 96 | 0.92; 2 | 0.82; 0 |

One job is unchanged: 16 seeds of `random` have a mean ratio of 0.945 against 0.948, and the same time.

## On idle cores

Real processes on 32 cores, alternating three times with version 0.5.0. The second column also has this version's other changes.

| Case | 0.5.0 | Now |
|---|---|---|
| A job for each of 27 ranks, later steps: ratio; seconds | 1.50-1.77; 0.52-0.62 | 0.87-0.90; 0.23-0.26 |
| The same tokens in one job | 0.83-0.87; 0.23-0.25 | 0.83-0.87; 0.22-0.25 |
| `reference`, steps 1 and 2, seconds | 0.90-0.95 | 0.90-0.96 |
| `balanced`, steps 1 to 3, which are their layers' first: mean seconds of each run; mean ratio | 0.81, 0.76, 0.73; 2.63 | 0.89, 0.80, 0.72; 2.87 |
| `--rebalance-slots 512`, steps 4 and 5, seconds | 0.87-0.92 | 0.86-1.03 |

`balanced` is 5% slower on average. The likely cause is that its steps, which are far above the limit, no longer get time for feedback.

`bench --workload random` ran 6 steps of 18 unused seeds (97011-97016, 97021-97026, 97031-97036) on 4x4x4 and 4x4x8. In 9 steps the limit was not achievable.
**8 of the other 99 missed it,** all in the seeds 97011, 97015 and 97034 and in their even steps: 1.97, 1.20, 1.21; 1.64, 1.77, 1.26; 1.36, 1.21. Those were not traced.

## What failed

| Attempt | Result |
|---|---|
| A deadline for each batch of a shared round, at its step's equal share of the links | It also cut off the feedback of equal jobs: 1.11 against 1.06 at 8 ms a hop. Now only a threefold delay ends a batch's part in the schedule |
| A round ends its wait for sources after one round trip without a new one | On a quiet host that is 1 ms, and 32 clients need longer to submit. One of three runs had 1.34-1.43 for four steps. Under half of the sources, the gap is now 10 ms |
| Any round sets the layer's next pace | A step of one source took the slow start from the full step after it |
| Solving again in each round while the batch sizes vary | 0.96 against 0.92 on `small_decode`: the solver fits the noise of 500 tokens |
| Only the solver for short steps, without their reports | 1.27 against 1.21 with 32 tokens on 4x4x4 |
| Blending such prices with the prior | 0.97 to 1.04 against 0.96. Normalization amplifies the prior's errors |

## Cost

The root keeps up to 12,288 sampled tokens for each layer, about 100 KB. A step with idle sources waits up to 10 ms longer for its first prices, and sends meanwhile.
Jobs that use different layers at one time get prices for each layer's demand, and not for the sum over the layers.

## Other attempts on the load limit

| Case | Attempt | Result |
|---|---|---|
| Seed 3011 at 5 ms a link | Sources flattened their trees for the busiest link's time, although the pace made the step twice as long, and the solver did not. They now use the pace | 1.13-1.17 against 1.25-1.31; kept |
| A ring with long round trips | No time for feedback above a bound of 1.4 | See [NW43](bugs/NW43-stretch-fails-short-timeouts.md); kept |
| Seed 103, where the optimizer has 1.19 | Twice and three times the round robin under price updates | 1.22-1.25 against 1.23-1.25; no fewer misses on 12 other seeds |
| 12 seeds at 25 ms a hop, with 10 of 36 steps above 1.2, achievable or not | Twice the round robin; a steeper prior; more noise | 10, 12 and 12 |
| 8 uncompressed tokens | A stronger rotation of ports; 40% of the feedback; both | 9, 11 and 9 of 48 steps above 1.2, against 8 |
