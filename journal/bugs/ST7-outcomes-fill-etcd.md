# ST7: outcomes fill etcd's quota for good

## Found by

Independent testing of the inputs.

## Symptom

Once the retained outcomes alone exceeded etcd's quota, nothing committed any more, also after a restart, and so no outcome ever expired.

## Cause

Outcomes are kept for 10 minutes at any step rate, and nothing bounded that rate. The quota was etcd's default of 2 GiB, and `--retain-unclaimed
never` (ST6) reached it at any rate.

## Fix

Members start with the largest quota, 8 GiB, so a cluster that has stopped at 2 GiB clears its alarm and goes on. The root records at most 4 MiB of
outcomes a second, after a burst of 64 MiB, which is 2.6 GiB for the retention time and leaves room for the revisions. Epochs do not wait for that
limit. Deleting the oldest outcomes at the quota instead would drop copies that are not yet identified.

The quota was later removed (OP140), and the limit on the rate stays.

## Cost

At most about 40,000 steps a second in the long run, and about 4,000 failed steps with the longest message.

## Test

`tests/etcd/test_etcd_quota.py` and `DecisionLogTest.LimitsTheRateOfOutcomesButNotOfEpochs`. The first reproduction lowered the quota to 16 MB, which
cannot hold the promised 2^20 outcomes, so it was replaced.
