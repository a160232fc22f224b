# NW311: the detours of a slow link wait for the flood interval

## Found by

Two tests of slowdowns in short steps, which failed after a routing message had grown by one byte.

## Symptom

In the simulator, the first short step after a hot machine's link slowed down had a load ratio of up to 2.3. It was above 1.7 for 8 of 120 seeds, and for 15 with [the rotation of ports](../routing-port-rotation.md).

## Cause

A machine applies a new view when it floods, at most every 2 ms. It had just passed on its neighbor's report of the other direction, so its own measurement waited, and the slow link took another frame of tokens.
The earlier guess, a long first frame after an idle time, was wrong.

## Fix

A machine floods at once when one of its own healthy links becomes slow. No seed of the 120 is above 1.7, and the mean went from 1.36 to 1.24.

## Test

`test_short_step_that_was_routed_before_a_slowdown_is_detoured` and `test_slow_link_of_a_hot_machine_stays_drained_in_short_steps` in `tests/tools/test_simulate.py`, both unchanged.
