# CN65: a replica that is added while its owner is absent has the checkpoint's weights

## Found by

Review of CN54's fix.

## Symptom

A process has overwritten its experts, and its machine is down while a placement adds replicas of them. The replicas serve the checkpoint's weights, also after its return, with no error.

## Cause

The cluster does not wait for the approval of an absent worker, and no process knows of another's changes. The owner's own experts stay the same, so it gets no callback.

## Fix

Partial. Each forward pass compares the placement with the latest one that its process has checked. If another process has gained a changed expert without this one's approval, the pass raises. As in CN54, all processes then accept the previous placement, which the owner used to reject.

## What remains

The other processes still get the replicas' outputs without an error.

- While the owner is absent, no fix keeps repairs working. A write through `.data` calls no hook and may directly precede the outage, so the others see the same events as with an unchanged owner. Refusing its experts would also refuse the repair of every dead machine.
- After its return a fix is possible, but was not built. A replica's process would have to read the status in each expert call while a peer is absent, since polling leaves an interval of wrong outputs. Without that cost, the cluster must ask a returning worker for its approval, which changes the protocol.
- A worker does not see the whole placement that it approves, so an approval covers the next change that the process sees. If the approved one was abandoned, or no forward pass ran under it, the owner misses the replicas too.

## Cost

With a checkpoint, one placement request for each forward pass: 0.2 to 0.5 ms on two machines of one host.

## Test

`test_owner_raises_for_a_missed_replica_of_a_changed_expert` and `test_experts_may_be_overwritten_after_an_approved_replica` in `tests/test_python_torch_moving_experts.py`. `test_replica_that_is_added_without_the_owner_does_not_serve_the_checkpoint` is an expected failure.
