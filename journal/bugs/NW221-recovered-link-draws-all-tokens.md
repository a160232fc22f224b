# NW221, NW222: a link that recovers draws all tokens of a hot machine

## Found by

512 machines on 256 hosts, some of which stalled now and then. Six of 33 steps had load ratios of 2.0-7.6, and took 1.5-2.5 times as long.

## Symptom

One link between a hot machine and a neighbor that had been slow carried 14.1 MB, and the other five 2.6-2.9 MB. It had carried nothing until that neighbor recovered, 0.9 s into the step.

## Cause

NW221: the price of an edge that routes avoid decays. A hot machine's edges cost about 16 hops, and their loads change 15 times as much as their prices. So the recovered edge took nearly every token, and
feedback, whose corrections are bounded, needed the rest of the step. The same followed a cut link, a dead neighbor and a dead replica.

NW222: all outgoing links of a machine that forwards slowly were planned as half a link each, as if they had detours. A detour needs a healthy link, so routes kept crossing that machine.

## Fix

Each price in a message carries its edge's state. Sources and the root compare that with their views, and raise a recovered edge's price to that of its alternatives. A source's own
earlier view would not do, since a wave for the old state can arrive after the recovery. A link without a detour is planned at its measured rate.

Load ratios on 4x4x4 in the planner, before and after. Long steps have 6 ms a hop; short ones get no feedback, and have 1.1-1.3 without a fault.

| The step after the recovery of | Long | Short |
|---|---|---|
| A hot machine's slow or cut link | 1.92; 0.92-0.94 | 6.18; 1.13-1.15 |
| Its link at half the rate | 1.53; 0.92 | 6.17; 1.10 |
| Its slow neighbor | 1.56; 0.92 | 6.18; 1.24-1.26 |
| Its dead neighbor | 1.36; 0.93 | 6.12; 1.22 |
| One of two hot replicas | 3.02; 1.07 | 12.24; 1.27 |
| For NW222: the third step with a neighbor at 5% | 4.20; 0.85 | 6.90; 1.30 |

In the simulator, a recovery within a step gave 3.87 and 1.67 s, and gives 0.97 and 0.57 s.

## Failed attempt

Separate prices for the edges into a machine that returns gave a single hot host 1.70, against 1.33 before. They now get one price, which gives 1.25.

## Test

`test_step_after_a_recovery_does_not_flood_the_recovered_link` and `test_routes_avoid_a_slow_machine_beside_a_hot_one` in `tests/tools/test_plan.py`.
