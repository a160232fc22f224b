# CN65: a replica that is added while its owner is absent has the checkpoint's weights

## Found by

Review of CN54's fix.

## Symptom

A process has overwritten its experts, and its machine is down while a placement adds replicas of them. The replicas serve the checkpoint's weights, also after its return, with no error.

## Cause

The cluster does not wait for the approval of an absent worker, and no process knows of another's changes. The owner's own experts stay the same, so it gets no callback.

## Fix

None; the bug is open. The owner could poll the placement, but the other processes would serve the old weights until it has returned.

## Failed attempts

Each forward pass compared the placement with the latest one that its process had checked, and raised if another process had gained a changed expert without its approval.
Independent testing showed that the owner then raised for good if all processes overwrote their experts alike after the change, so the attempt was undone.
It had also left the other processes without an error.

- While the owner is absent, no fix keeps repairs working. A write through `.data` calls no hook and may directly precede the outage, so the others see the same events as with an unchanged owner.
- After its return a fix is possible, but was not built: the cluster would have to ask a returning worker for its approval, which changes the protocol.

## Cost

None.

## Test

`test_replica_that_is_added_without_the_owner_does_not_serve_the_checkpoint` in `tests/test_python_torch_moving_experts.py`, an expected failure.
