# NW43: a stretched step exceeds a short timeout (partly open)

## Found by

Independent testing of the fix of NW11, which caused it.

## Symptom

On a ring of 16 machines with 5 ms links and `timeout=1`, 16 of 16 steps failed that had taken 0.3-0.6 s. After a pause of 0.55 s, steps took 3 s in
place of 0.4 s.

## Cause

A step was stretched over 6 or 12 times its longest round trip, up to 32 times its busiest link's time.

## Fix

The limit is twice that time. On a host with a load average near 500, the steps on the ring then took 0.6-0.8 s, and 1 of 8 failed.

The ring's bound is 1.7, so its feedback could not keep the promise. Above a bound of 1.4, a step now gets no time for feedback. In the simulator, the ring's first step
then takes 0.36-0.39 s instead of 0.46 s, and later ones 0.29-0.32 s instead of 0.36 s, at the same load ratio. In the planner at 7 ms a hop, a like limit cost later steps of `balanced` 3%.

Steps near the limit still take up to twice their time, and the router does not know the call's deadline.

## Failed attempts

A limit of 3 failed all 8 steps. With 1.5, seed 102 of `test_random_scenario_is_within_the_limit` missed the load limit.

## Cost

The planner misses the load limit in 9 of 171 steps in place of 7, at 6 ms a hop without compression. NW11's other counts are unchanged.

## Test

`test_stretch_does_not_multiply_a_step_with_long_round_trips` in `tests/tools/test_plan.py`.

`test_steps_on_a_ring_with_long_round_trips_fit_a_short_timeout` in `tests/tools/test_simulate.py`.
