# CN41: under FSDP, no expert is ever updated

## Found by

Independent testing of the connectors.

## Symptom

With either version of FSDP, training raised nothing and changed no expert.

## Cause

FSDP replaced the experts by shards, which its optimizer got and nobody served. Serving them would join parts of different experts.

## Fix

Replacing an expert's parameter by a sharded tensor, or deleting it, raises `InvalidArgument`, and so does `parallelize` of a sharded model. FSDP works with the experts among its ignored parameters. DeepSpeed, which by its source would broadcast rank 0's experts, raises in a method that its engine calls first; it has not been run.

## Cost

None.

## Test

`test_replicating_wrappers_leave_the_experts_alone_and_sharding_ones_are_rejected` in `tests/pytorch/test_python_torch_expert_parameters.py`.
