# NW310: the tokens that a fault has left replace their layer's prices

## Found by

A trace of the root's estimates, in a search for the slow steps after `fault/overlap`. The runs were `bench --workload two_replicas --hidden 4096 --tokens 200 --link-rate 100Mbit` on 512 processes, with that case's faults.

## Symptom

The step after the faults had a load ratio of 1.33. The five steps after that were held and stretched, to 1.17-1.51 s where normal ones took 1.06-1.09 s.

## Cause

A new epoch restarts a step's price updates for the tokens that are unsent or lost. The root solved for 56 of 102,400 tokens, and stored those prices and that pace for the layer.
The next step started on them and missed. A miss gives a layer six round trips for five steps.

## Fix

A source marks a batch that has under half of its step's tokens. If such batches are the majority, the step's price updates change nothing that is stored.
In one run, the step after the faults had 1.02, the step of the return took 1.25 s, and the later ones 1.04-1.15 s. `fault/overlap` itself, at hidden size 7168, was not repeated.

A load ratio that rests on under 1% of a step's tokens no longer counts as a miss either. On a ring of 8, price updates ended with 4 of 3,584 tokens reported, and an estimate of 3.36.

## Failed attempt

The first guess was that a change of the graph should not count as new demand. In the planner, with a random fault and 10 ms a hop, that saved 1% of the sending time, and 5 of 72 later steps missed instead of 3.

[NW310-r](NW310-r-rounds-of-some-sources.md) continues this entry.

## Test

`RouteTest.TokensThatAFaultHasLeftDoNotChangeTheLayersPrices`.
