# NW11: steps of few round trips miss the load promise (partly open)

Open. Most misses are gone, and the counts below remain.

## Found by

Review of the history, and independent testing of random scenarios.

## Symptom

Steps that last few round trips of the price waves had load ratios of 1.2-1.8 where the optimizer reaches 1.2.

## Cause

Most tokens left before the step's prices arrived. A layer's stored prices give up to 1.35 times the ratio of the solver's, and the solver's alone
give up to 1.35 where feedback gives 1.1.

## Fix

Steps that needed it were held for the solver's prices, or stretched over several round trips. [One pace rule](../routing-pace.md) has since replaced those conditions, and that entry has the present counts.

The table counts the steps above 1.2 among those in which the optimizer reaches 1.2. It uses 4 steps of each of the seeds 7200-7247 of `--workload random`,
on which only the mean link's limit of 0.3 for a hold was chosen, at 25 ms a hop. The `bench` rows predate that limit.
The planner is `routing_study`, in which 6 ms a hop resembles saturated CPUs.

| Run | Before | After | Worst after |
|---|---|---|---|
| Planner, 1.5 ms a hop | 0 of 178 | 1 | 1.22, optimizer 1.19 |
| Planner, 6 ms a hop | 8 of 178 | 2 | 1.26, optimizer 1.19 |
| Planner, 1.5 ms a hop, no compression | 5 of 171 | 4 | 1.24, optimizer 1.16 |
| Planner, 6 ms a hop, no compression | 33 of 171 | 7 | 1.24, optimizer 1.16 |
| `bench`, 22 of the seeds, load average 430-680 on 32 cores | Not run | 11 of 78 | 1.59, and one step with 3.96 |
| `bench`, 18 others, load average 251-497 | Not run | 2 of 68 | 1.22, optimizer 1.13 |
| `bench`, the last 8, load average 83-154 | Not run | 0 of 32 | 1.19 |

The table and the costs predate NW43, which limits the stretch.

On an idle host with 32 cores, `bench` ran 4 steps of each of the unused seeds 8400-8447, alternating between the commits after 16 seeds. The optimizer reaches 1.2
in 188 of those steps. 615ae9a missed in 13, with up to 1.71. 1e49a0c missed in 2, both with 1.203 (seed 8429, step 0; seed 8430, step 2).
The mean step went from 0.80 s to 0.89 s.

In version 0.5.0, the four rows of the planner have 0, 2, 2 and 5 misses, with up to 1.29. At a load average of 120 to 200, `bench` missed in 12 of 172 steps of the unused seeds 44000-44047, with up to 1.38.
The optimizer has 1.17 or more in eight of those. Five of those seeds also missed before that version's last changes to the router.

What remains:

- The router stays up to 11% above the optimizer, so it can miss when that has 1.1-1.2.
- Nine of the misses of `bench` had a wide margin, in steps of 11-25 s. Probably the hold's timeout of 5 s expired; that was not confirmed.
  The 3.96 (seed 7219, step 1) is unexplained, and did not recur in a second run or in the planner.
- A step of 2 ms in which a hot machine's link slows down has 1.3-1.6, since its tokens are routed already and take detours.
- Short steps with few records a link miss through noise, as in NW12.

## Failed attempts

1. A hold of 0.5 s, and a stretch of at most 4 times the busiest link's time, by the latest round trip. Round trips grow once the sources send, so
   real steps still had 1.2-1.4.
2. A hold without a stretch gave 1.24-1.35 at 80 ms a hop.
3. More weight on the load ratio (`phase_rms` 2.5-4, `overlap_rms` 0.3) or 20 round trips gained at most 0.02 on the seeds that are near the limit.
4. A hold after every step with late feedback and a ratio above 0.88, whatever its mean link. It held every step of `reference`, whose mean link has 0.25.
   On an idle host, the median step went from 0.88 s to 1.055 s, for a load ratio of 0.93 where it had 0.93-0.97.
5. The limit of 1.1 in place of 0.88 for all steps. The counts above were the same, but three steps at 25 and 80 ms a hop went from 1.02-1.11 to 1.30-1.36.
   With 0.88 for a mean link above 0.3, those runs have as many steps above 1.2 as with attempt 4: 25 of 288 and 6 of 144, achievable or not.

## Cost

| Case | Before | After |
|---|---|---|
| Planner, mean of the larger of sending time and link time; 1.5 ms a hop | 0.611 s | 0.619 s |
| The same at 6 ms a hop; without compression | 0.645 s; 0.844 s | 0.745 s; 1.072 s |
| `simulate --torus 4x4x4 --experts 32`, first step; later ones | 753 ms; 753 ms | 768 ms; 756 ms |
| `simulate --workload random --seed 3011`, which has little margin | 142 ms | 194 ms |
| A layer's first short step in `simulate`, 16 tokens on 4x4x4 | 5-8 ms | 56-59 ms |

With late feedback, the first two steps of `reference` are held. In `plan --link-latency 10ms`, later ones send for 0.49 s, and for 0.75 s if they are held.
Its step time on an idle host is in [the measurements](../measurements-0.4.0.md). On an overloaded one, its load ratio is 0.99-1.03.

On an overloaded host, a stretched step took about twice as long. A held step sends nothing more while a silent fault keeps its prices away.
Requests and waves each have one more field.

## Test

`test_random_scenario_is_within_the_limit_with_late_prices` in `tests/tools/test_plan.py`. Its seed 3011 passes since [stretched steps have deep trees](../routing-layer-demand.md#other-attempts-on-the-load-limit). Seed 103 of `test_random_scenario_is_within_the_limit`
and `test_short_step_keeps_the_load_promise_during_a_slowdown` in `tests/tools/test_simulate.py` are expected failures.
`test_step_with_late_prices_and_a_low_mean_link_load_is_not_held` in `tests/tools/test_plan.py` fails with attempt 4.
