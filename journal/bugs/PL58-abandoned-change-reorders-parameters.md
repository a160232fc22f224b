# PL58: an abandoned placement change reorders the parameters

## Found by

Independent testing of the fix of CN87.

## Symptom

Processes with fine-tuned experts copied weights by index into `model.parameters()` while they rejected a placement. Experts got each other's weights, with no error.

## Cause

The load thread added a prepared placement's experts to the model, and sorted them by its slots, although the change could still be abandoned.

## Fix

The model lists only the experts of the installed placement. The others are held outside of its modules, and follow its conversions and flags.
A traversal of the parameters waits for the decision on a change of its process's slots, so one that follows `apply_placement` has the new order (PL53, CN87).

After 10 s it asks the cluster instead. If a write through such a late traversal has missed the new experts, all processes raise until the previous placement is applied (PL72).

## Failed attempts

Keeping the order until the process's own approval left the case in which another process rejects the change.

## Cost

A traversal can wait 10 s, and delays a move by up to 1 s. A process that lists its parameters before each pass thus loses 1 s in each change of its slots. In one run of 12 s with a kill and a pause under the rebalancer, it completed 15 passes, and 236 with version 0.3.0.

In an independent retest on a loaded host, `generate` was 10-23% slower under the rebalancer, and 7-14% slower without it. `get_expert_parameters()` took 3-4 times the CPU time with wide experts. These figures include the fixes of PL55, PL60 and CN86.

The fix caused PL68 to PL72.

A traversal now shares PL60's open part with `get_expert_parameters()` also if the accesses are closer than the duration of the move, where PL55's error used to come.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
