# PL72: a write during a slow change misses a prepared replica

## Found by

An independent retest of the fix of PL58.

## Symptom

Processes overwrite experts through `named_parameters()` during a change that adds replicas of them and lasts more than 10 s. All passes then raise. The program works in version 0.3.0.

## Cause

After its 10 s wait, a traversal lists the installed placement, without the loaded replicas. `get_expert_parameters()` has them.
The write should then have rejected the change, but the processes had approved it long before, and only an expert call checked the weights again.

## Fix in version 0.4.0

From its approval of a move until the decision, a process whose caller has accessed the parameters checks its experts every 0.1 s. It declares a write, which abandons the change.

If the switch comes first, a second write through `get_expert_parameters()` or the model's parameters ends the errors. It had no effect, since `ReplicaGuard` counted the omitted experts as unverified, which only their removal clears. `MissedWriteDetector` now tracks them until they are overwritten or removed. The cost is that the first pass waits 5 s for that write before it raises.

## What that left

The other ranks' error says "Apply the previous placement", and that can be rejected: a process that has overwritten its new replica refuses to lose it. A second write recovers, and so does a placement that removes only the missed replicas.

The first write still misses the replicas if the switch falls between the receiver's traversal and the first declaration of a write. Listing the prepared replicas would shift the indexes as in PL58, with wrong outputs in place of an error. A wait without a timeout would block a process whose machine is down (PL71).

## Its cost

The checks take up to 10% of a core during a move, so their interval grows with the number of experts. A slow change is now also abandoned after a write through `get_expert_parameters()`.

## Fix

The [design](../moving-experts.md) replaces the above. A prepared replica is listed as soon as it is loaded, and an update that misses it does not commit. The order of the parameters matters only in training, where the placement is fixed.

## Test

`test_update_during_a_slow_change_reaches_the_prepared_replica` in `tests/pytorch/test_python_torch_moving_experts.py`.
