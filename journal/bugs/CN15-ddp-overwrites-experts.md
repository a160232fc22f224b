# CN15: `DistributedDataParallel` overwrites all experts with rank 0's

## Found by

Independent testing of the connectors.

## Symptom

Wrapping a parallelized model, as Transformers' `Trainer` does, changed the logits by 40% with no error.

## Cause

The ranks' different experts are parameters of equal number and shapes, so the wrapper took them for replicas.

## Fix

A module registration hook adds the experts to the wrapper's ignored parameters when it receives its module, before its broadcast. `_ddp_params_and_buffers_to_ignore` was no option: it needs the outermost module's names, so it fails silently under another wrapper.

## Cost

The hook relies on two attributes of the wrapper.

## Test

`test_replicating_wrappers_leave_the_experts_alone_and_sharding_ones_are_rejected` in `tests/pytorch/test_python_torch_expert_parameters.py`.
