# PL56: a repair replaces a paused process's overwritten experts with the checkpoint's

## Found by

Independent testing of the fixes of PL47 and PL52.

## Symptom

A process overwrote its experts, and was paused before a step used them. After a repair by the rebalancer or `place --exclude-dead`, the others got the checkpoint's logits. Before those fixes, the tokens were refused.

## Cause

A placement did not need the approval of an unavailable worker, and both repairs took any such worker for dead.

## Fix

Each process declares its weight state before it serves, so the cluster can tell it from other workers. While it is attached, any new replica of its experts needs its approval.
Once it is detached, a repair replaces it only if its machine has recorded the end of its connection.

The cluster cannot tell the death of a host from that of its node alone. `place --exclude-dead` therefore still replaces the process of a dead machine, and `drain` that of a restarted one, as before those fixes. That is the open part of CN65.

## Cost

A field in the client protocol, and one more connection at each process's start. After the death of a host, a parallelized model needs the command even under the rebalancer.
A change that replicates a paused process's experts is abandoned as a whole after 10 s of silence, including its moves for other models.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
