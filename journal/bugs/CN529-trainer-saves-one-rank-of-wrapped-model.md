# CN529: `Trainer` saves only rank 0's experts of a model within another module

## Found by

A test with real processes.

## Symptom

`save_model` succeeded, and the file had half of the trained experts.

## Cause

For a module that is no `PreTrainedModel`, `Trainer` writes `state_dict()` itself, and only `save_pretrained` had a guard.

## Fix

The experts modules have a `state_dict` hook. It raises if a saving function of `Trainer` or Accelerate is the caller, and any process trains experts. A callback may still save its process's state.

## Cost

`state_dict()` inspects the call stack once for each MoE layer.

## Test

`tests/pytorch/test_python_torch_saving.py`: `test_no_library_saves_the_trained_experts_of_one_process`.
