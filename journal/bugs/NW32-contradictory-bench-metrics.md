# NW32: `bench` reports ratios below their bound, and too little throughput

## Found by

Independent testing of the pages and reports.

## Symptom

A step with a kill had `achievable_ratio` 0.46 and `bound_ratio` 0.85. With `--window 128`, the links' throughput was a sixth of a plain run's.

## Cause

- A machine that died after its part stayed in the step, but its links counted as empty. That gave a load ratio of 0.55 beside a bound of 0.86.
- A machine that died earlier had still relayed and served tokens. The bound and the optimizer knew only the network without it, and the optimizer omitted its tokens: 0.45 beside 1.0.
- The throughput divided by the sum of the steps' times, which overlap in a window.

## Fix

The load ratios are `null` if a member's counters are missing. The bound and the achievable ratio are `null` if the step used a link or an expert that is absent at its end.
With overlapping steps, the throughput divides by the elapsed time.

## Cost

Those steps have fewer metrics.

## Test

`tests/tools/test_bench_metrics.py`.
