# CN16: freezing one expert parameter freezes all

## Found by

Independent testing of the connectors.

## Symptom

With `gate_up_proj` frozen before `parallelize`, `down_proj` got no gradient.

## Cause

A layer had one flag for all of its experts' parameters.

## Fix

It has the names of the trainable ones.

## Cost

None.

## Test

`test_frozen_parameter_of_the_experts_leaves_the_others_trainable` in `tests/pytorch/test_python_torch_expert_parameters.py`.
