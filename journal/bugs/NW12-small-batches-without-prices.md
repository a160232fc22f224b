# NW12: batches of at most 8 tokens miss the load promise (partly open)

Open. With [a distance table for each token](../routing-pace.md) and [a rotation of ports](../routing-port-rotation.md), 0 of 48 steps on unused seeds miss with compression, and 2 without. The counts below predate that.

## Found by

Review of the history.

## Symptom

`--tokens 8` had load ratios of 1.2-1.6 where the optimizer reaches 0.91.

## Cause

Such batches used no prices, and asked for none.

## Fix

They follow their layer's prices if the mean link has the bytes of 30 results. Their waves' budget accumulates over steps, and a layer's first step is
held as in NW11. Whether such a step is long is judged by its mean link, since the peak of 8 tokens is mostly noise.

| `--tokens 8`, 10 steps a seed | Before: misses; median | After: misses; median; worst |
|---|---|---|
| `plan`, seeds 31-46 | 141 of 160; 1.27 | 16; 1.10; 1.26 |
| `plan --compression off`, seeds 31-36, optimizer 1.06 | 60 of 60; 1.50 | 59; 1.29; 1.45 |
| `bench` on an overloaded host, seed 1 | 10 of 10; 1.39 | 0; 1.09; 1.17 |
| The same, seeds 2 and 3 | Not run | 2 of 20, both first steps; 1.11; 1.28 |
| The same, seed 1, `--compression off` | Not run | 10 of 10; 1.51; 1.69 |

A hot link gets about 170 records from independent sources, so its load deviates by 7%, and the busiest of 48 such links sets the ratio.

## Failed attempts

1. Pacing over several round trips, imitated with a lower link rate: a median of 1.06-1.09, still with misses. The waves' budget allows only two corrections.
2. Deeper trees, the sources' tree shape in the solver, and other values of the noise, the gains and the sample size: none lowered the mean by more than 0.01.
3. Prices from 10 results a link. They fit the noise, and took `small_decode` on 4x4x4 from 1.46 to 1.60.

## Cost

In `simulate --tokens 8`, a layer's first step takes 129 ms where it took 64. Later ones take 35 ms where they took 46.

## Test

`test_batches_of_eight_tokens_follow_prices` in `tests/tools/test_plan.py`. `test_every_step_of_eight_tokens_keeps_the_load_promise` is an expected failure without compression.
[Three further attempts](../routing-layer-demand.md#other-attempts-on-the-load-limit) failed.
