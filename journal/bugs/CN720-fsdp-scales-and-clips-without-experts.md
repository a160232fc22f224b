# CN720: FSDP averages and clips without the experts

## Found by

Reading FSDP and `Trainer` for the causes of CN406 and CN407.

## Symptom

With the experts among FSDP's ignored parameters, their gradients were sums beside averaged ones. FSDP's `clip_grad_norm_`, and `Trainer`'s clipping of sharded models, take the local experts for replicas.

## Cause

As for CN406 and CN407. Both clip with code of their own.

## Fix

A model under FSDP needs `average_gradients`, and FSDP is taken to span all ranks. The two kinds of clipping raise.

## Cost

They are unavailable while several processes train experts.

## Test

`tests/pytorch/test_python_torch_gradient_scale.py`: `test_wrappers_raise_where_the_processes_would_diverge`.
