# NW408: the step after one with a single source exceeds the load limit

**Open.**

## Found by

A test of link loads on real processes.

## Symptom

After a step in which one rank has tokens, a skewed step of all ranks has a load ratio of 1.7 to 2.0.

## Cause

As read from the code: the step of one source stores its prices as the layer's (`StepController::StoreLevels`). The next step is too short for feedback, and its sources never discard prices because they are for other sources.

## Test

`test_step_after_one_with_a_single_source_meets_the_load_limit` in `tests/network/test_open_routing_bugs.py`, an expected failure.
