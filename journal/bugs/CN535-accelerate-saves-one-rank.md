# CN535: Accelerate saves only rank 0's experts

## Found by

A test with real processes.

## Symptom

`Accelerator.save_state` succeeded, and `load_state` then raised on rank 1.

## Cause

Accelerate writes the main process's `state_dict()`, and the guard knew only `Trainer`.

## Fix

The hook of CN529.

## Cost

None.

## Test

`tests/pytorch/test_python_torch_saving.py`: `test_no_library_saves_the_trained_experts_of_one_process`.
