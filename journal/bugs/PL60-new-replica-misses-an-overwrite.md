# PL60: a new replica misses an overwrite of selected experts (partly open)

## Found by

Independent testing of the fix of PL55.

## Symptom

All processes called `get_expert_parameters()`, and overwrote one expert 0.6 s later. A replica that was added meanwhile served the checkpoint's weights, with no error.

## Cause

A process delayed its approval only if its own set of experts changed. The owner thus approved at once, and the receiver had nothing to write.

## Fix

A placement that adds a host to one of a process's experts also counts as a move in that process.

## What remains

If the move starts after the receiver's call and before the owner's, it is installed, and the receiver's result lacks the expert. Closing that needs a collective call, or a cluster-wide lock on the placement.

## Cost

A new replica can wait 1 s for its owner.

## Test

`test_write_during_the_approval_delay_rejects_a_new_replica`, and `test_replica_that_is_added_between_the_accesses_is_overwritten`, an expected failure, in `tests/test_python_torch_moving_experts.py`.
