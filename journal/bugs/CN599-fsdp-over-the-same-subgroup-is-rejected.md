# CN599: FSDP over the same subgroup as `parallelize` is rejected

## Found by

A test with four real processes that form two trainings.

## Symptom

The first pass raised that the wrapper averages over all four ranks, although both had the same subgroup.

## Cause

The check took the whole world for the group of any sharded model. It therefore also accepted FSDP over a subgroup with experts over the world.

## Fix

The check reads the mesh or process group of each FSDP unit within the model or on the call stack. Hybrid sharding of FSDP 1 without a mesh still counts as the world.

## Cost

It relies on private attributes of FSDP, and walks the call stack once in each pass that trains experts of a sharded model.

## Test

`test_fsdp_must_have_the_group_of_parallelize_instead_of_the_world` in `tests/pytorch/test_python_torch_gradient_scale.py`.
