# PL64: the rebalancer does not replace a parallelized model's process that died with its machine

## Found by

Independent testing of the fix of PL56.

## Symptom

A host died under `--rebalance-slots`. The tokens of its process stayed refused until `place --exclude-dead --apply`, although no weight had changed.
Version 0.3.0 repaired that in 1 s, and its manual promised that refusals end by themselves.

## Cause

Since PL56, the rebalancer replaces a process only if its machine has recorded its exit. Otherwise the process may be alive, with overwritten experts.

## Fix in version 0.4.0

Under the rebalancer, a process declares its experts unaccessed, and is then replaced without its approval while it is detached. Each read or assignment of an expert's parameter goes through one dictionary.
The first one revokes that declaration, and returns only when the log has recorded this. It then reads the placement, and raises if an expert has a host of which the process did not know at the start of the call.

## What that left

A process whose caller has had a parameter, also through `to()` or `requires_grad_()`, can write it at any time. For it, the repair and the right answer [cannot both be guaranteed](../moving-experts.md#what-no-fix-can-reach), and a refusal is the lesser fault.

## Its cost

Under the rebalancer, the first access takes two connections. During an outage of the process's machine, it waits up to `timeout` and can raise, even if it only reads.

## Fix

The [design](../moving-experts.md) replaces the above. A process cannot change its experts alone, so a repair needs no knowledge of its fate. If it returns after the others' update, its model id differs and it serves none of their tokens.

## Test

`test_rebalancer_replaces_a_process_that_dies_with_its_machine` in `tests/pytorch/test_python_torch_moving_experts.py`.
