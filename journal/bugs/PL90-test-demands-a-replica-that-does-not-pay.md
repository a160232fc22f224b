# PL90: a test demands a replica that does not pay for its move

## Found by

One timeout of `test_new_root_replaces_the_experts_of_dead_machines_and_goes_on_rebalancing` on an idle host.

## Symptom

After the root's death, the hot expert did not reach 5 replicas within 60 s. That looked like a new root that stops rebalancing.

## Cause

The test was wrong, and the root's death plays no part. In 65 runs on real processes, 53 reached 5 replicas within 20 steps, 10 at the next scheduled search around step 40, and 2 still had 4 after 12 s.
In both, the new root had repaired the placement and installed four more. `RebalancerDriver` repeats it without a network or a change of the root: 2 of 160 seeds have 4 replicas after 600 steps.

Half of the tokens picked the hot expert, and the budget was 24 slots for 12 experts. With 4 replicas, two other experts already have only one, and a fifth takes the second replica of a third:

| Replicas of the hot expert | Seeds | Busiest host, picks per token | Predicted bytes of the busiest link, per token |
|---|---|---|---|
| 4 | 2 | 0.145-0.147 | 1.247-1.250 |
| 5 or 6 | 158 | 0.12-0.13 | About 1.22 |

The difference is 2%. A change must gain 1-3%, depending on its moves, and a search that no shift has prompted must gain 6% ([rebalancing](../rebalancing.md)). So either count is a correct final state, and the sampled tokens decide.
The file's other tests have 27 slots, where 4 replicas leave another expert a third one, which is cheap to take.

That guess was wrong after a shift: `test_each_layer_replicates_its_own_hot_expert_within_the_budget` timed out once on its third hot expert. In 14 runs each, version 0.4.0 and the current code
both waited for the scheduled search in 6 and 5. Its last shift now has the same demand as below, and reached 7 replicas within 4 steps in 60 of 60 runs.

## Fix

The rebalancer is unchanged: lower thresholds would move experts for noise. In the test, all tokens now pick the hot expert, the hot expert changes a second time under the new root, and each must reach 7 replicas.
With fewer, its load per replica is over 1.25 times that of an expert with one host, so the rule for replica counts forces a move whatever the sample. On the driver, each of 300 seeds had 8 to 12 replicas 30 steps after the second shift.

## Cost

None.

## Test

The same test.
A shift to an expert with half of the tokens is covered by `RebalancerTest.FollowsEachModerateShiftBeforeTheNextScheduledSearch`, which is deterministic, and passes on 30 of 30 other seeds.
