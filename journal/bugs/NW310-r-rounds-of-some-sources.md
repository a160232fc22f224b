# NW310-r: price updates that end early store the prices of some sources

## Found by

A trace of the root's estimates during the work on [NW310](NW310-remainder-replaces-prices.md).

## Symptom

On a loaded host, price updates ended when 2 to 7 of 8 sources had started. One step on that ring had a load ratio of 2.11.

## Cause

Each round's result replaced the layer's prices.

## Fix

Such a round is not typical of [the layer's demand](../routing-layer-demand.md), so its prices are not stored, and the late sources' samples complete that demand.
The step of 2.11 was never reproduced, so its cause is not confirmed.

## Cost

As in [NW408](NW408-step-after-single-source.md).

## Test

`AdaptivePolicyTest.StepOfFewSourcesDoesNotReplaceTheLayersPrices`.
