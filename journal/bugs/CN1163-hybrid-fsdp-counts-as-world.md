# CN1163: FSDP's hybrid sharding without a mesh counts as sharding over all processes

## Found by

Review of the code, and then a test with real nodes.

## Symptom

With two explicit subgroups, the right group of `parallelize` was rejected, and the whole world was accepted although the wrapper averaged over fewer processes.

## Cause

Only a mesh names all ranks of the grid, and without one the check assumed the world.

## Fix

The product of both groups' sizes must be the process count, and both must lie within the group of `parallelize`. If that holds in every process, the grid is that group.

## Cost

None.

## Test

`test_fsdp_must_have_the_group_of_parallelize_instead_of_the_world` in `tests/pytorch/test_python_torch_gradient_scale.py`. Its grids have one process.
