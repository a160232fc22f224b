# JB1168: the history checker rejects the failure of a non-durable call whose only machine was drained and killed

## Found by

`check-history campaign --seed 922`.

## Symptom

The run `non_durable_workers` reported `availability` for two open calls.

## Cause

The product is right: a killed machine's rank is lost, and a job that stores nothing has no other node that could end its calls. The episode listed the machine among the ranks that may be lost with a durable client, and the rule for non-durable calls read only the evicted machines.

## Fix

An episode of its own lists a drained machine from its stop until the non-durable jobs use it again. The first version covered the drain and the undrain too, which a review rejected. Accepting all affected ranks would have excused a failure at the death of another job's client.
The rule for a non-durable call's lost ranks did accept that, and no longer does.

## Cost

None.

## Test

`test_only_the_loss_of_its_machines_explains_a_non_durable_failure` in `tests/tools/test_history_checker.py`.
