# NW220: detours share a short queue unevenly

## Found by

A test of slowdowns in short steps that passed or failed with any change of the router.

## Symptom

In the simulator, the step in which a hot machine's link slowed down had a load ratio of 1.70. One link into that machine carried 44 kB, and the other four 16-29 kB.

## Cause

A detour could lead the other three by 16 KiB, which is a third of a link's load in a step of 2 ms.

## Fix

The lead is at most an eighth of the slow link's queue. That step has 1.26. Over 24 seeds, the worst step's mean went from 1.45 to 1.42.

## Test

`test_short_step_that_was_routed_before_a_slowdown_is_detoured` in `tests/tools/test_simulate.py`.
