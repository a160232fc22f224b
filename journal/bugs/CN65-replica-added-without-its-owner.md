# CN65: a replica that is added while its owner is absent has the checkpoint's weights

## Found by

Review of CN54's fix.

## Symptom

A process has overwritten its experts, and its machine is down while a placement adds replicas of them. The replicas serve the checkpoint's weights, also after its return, with no error.

## Cause

The cluster does not wait for the approval of an absent worker, and no process knows of another's changes. The owner's own experts stay the same, so it gets no callback.

## Fix

None; the bug is open. The owner could poll the placement, but the other processes would serve the old weights until it has returned.

## Cost

None.

## Test

`test_replica_that_is_added_without_the_owner_does_not_serve_the_checkpoint` in `tests/test_python_torch_moving_experts.py`, an expected failure.
