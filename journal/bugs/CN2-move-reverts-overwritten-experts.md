# CN2: a move reverts experts that the caller overwrote

## Found by

Independent testing of the connectors.

## Symptom

Fine-tuned experts were copied into `get_expert_parameters()`. After a placement change, the moved ones had the checkpoint's weights again.

## Cause

Only a backward pass fixed the placement, and nothing compared the held experts with the checkpoint.

## Fix

Each loaded expert has a checksum. A load fails, which abandons the change, if a held expert differs from its checksum and from the checkpoint in its current dtype. A process that only loses experts gets no load, so a worker with `load_fn` may now have a `placement_fn` too, which rejects the loss of a changed expert. PyTorch's version counters were no option, since they miss `.data` and fused optimizers.

## Cost

Each load first reads all of the process's experts in memory.

## Test

The [design of immutable versions and collective training](../moving-experts.md) has replaced this fix. Its tests are in `tests/pytorch/test_python_torch_moving_experts.py`.
