# NW10: traffic returns to a hot machine's slow link

## Found by

Review of the history, and independent testing of placements.

## Symptom

With one link of a hot machine at 10%, short steps had load ratios of 3 to 6, long after the fault began. Long steps of `plan` had up to 1.63.

## Cause

The prices aim to fill the slow edge too. Its cost fell to 1.1-1.2 times that of the machine's other edges, which the 10% noise overturns, and a small
price error then multiplies its load.

## Fix

`ComputeLinkCosts` gives an edge that is planned below 40% at least 1.5 times the cost of the most expensive healthy edge out of its sender or into
its receiver.

| Load ratio | Before | After |
|---|---|---|
| `plan --workload random --seed 1035`, steps 2-4 | 1.47, 1.62, 1.40 | 1.07, 1.07, 1.10 |
| `simulate`, 16 tokens on 4x4x4, maximum of steps 6-199 | 5.13 | 1.52 |
| The same, slowed in one direction | 3.93 | 1.63 |

The small steps have a median of 1.3 without any fault, which is NW11. A link with one slow direction is planned as half a link, on the assumption that detours take its
records. They took only the dispatch records and a backlog above 5 ms, which a short step never has. They now take the combine records too.

That left the first step to use the slow link. Its sources route all tokens before any machine can have measured the link, and the link kept a queue of
5 ms in a step of 2 ms: a load ratio of 3.3. Whether that was the fault's step or the next one depended on timing. `FindDetours` now gives the detours
all tokens of a link whose capacity is at most 5% of their first links' together. That step then has 1.2-1.6, like the steps without a fault.
A faster degraded link had the same queue, and keeps none now in the steps that were open when it slowed down: 1.62 became 1.42 at 50%.

## Failed attempts

Moving the test's fault to `at=dispatch`. That only moved the ratio of 2.8 into a step that the test does not check, and was reverted.

A retained queue of 0 ms alone. The slow link still takes frames of 1 ms, which gave 1.9-2.0.

The same floor for a link with one slow direction. That wastes the healthy direction: a host with all the load had 1.24 where it had kept 1.2.
Applying it only to the edge whose results take the slow direction moved that miss to the opposite fault.

## Cost

The slow link's remaining capacity is mostly unused, and at 25% or less on a torus it carries no tokens.

## Test

`test_traffic_does_not_return_to_a_slow_link_of_a_hot_machine` in `tests/tools/test_plan.py`, and
`test_slow_link_of_a_hot_machine_stays_drained_in_short_steps` and `test_short_step_that_was_routed_before_a_slowdown_is_detoured` in `tests/tools/test_simulate.py`.
