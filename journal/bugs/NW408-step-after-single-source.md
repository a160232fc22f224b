# NW408: the step after one with a single source exceeds the load limit

## Found by

A test of link loads on real processes.

## Symptom

After a step in which one rank has tokens, a skewed step of all ranks has a load ratio of 1.7 to 2.0.

## Cause

The step of one source stores its prices as the layer's (`StepController::StoreLevels`). The next step is too short for feedback, and its sources never discard prices because they are for other sources.

## Fix

The root keeps the layer's whole demand, and stores a round's prices only if the round was typical of it. The case has 1.05, as without the step of one source. See [the design](../routing-layer-demand.md).

## Cost

About 100 KB for each layer at the root. A short step of one source runs on the prices of all; see [NW863](NW863-short-step-of-one-source.md).

## Test

`AdaptivePolicyTest.StepOfFewSourcesDoesNotReplaceTheLayersPrices`. `tests/network/test_load_limit.py` has the case on real processes.
