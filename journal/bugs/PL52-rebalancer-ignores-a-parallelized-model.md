# PL52: the rebalancer never moves the experts of a parallelized model

## Found by

Independent testing of the clients.

## Symptom

After the death of a process, its tokens stayed refused despite `--rebalance-slots`; version 0.3.0 repaired them. `drain` also ignored the `expert_slot_count` of a worker with both `load_fn` and `placement_fn`.

## Cause

Since PL17, any worker with a placement callback described itself as one that does not load on request. Since CN2, `parallelize` passes both callbacks.

## Fix

Only a worker without a load callback describes itself so. That also makes the other's drops wait for its open dispatch handles again.

## Cost

It caused PL55 and PL56.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
