# CN418: a saved model loads with random experts

## Found by

A test with real processes.

## Symptom

`save_pretrained` and `Trainer.save_model` succeeded. `from_pretrained` only logged missing keys, and initialized every expert randomly. `base_model.save_pretrained` also bypassed the guard of the source directory.

## Cause

The experts were written under the keys `local_experts.N.*`, beside an ordinary `config.json`. The guard wrapped one object's method.

## Fix

The wrapper is on `PreTrainedModel`, so it covers the models within and around the parallelized one. A single process writes the original tensors, and `Trainer` splits them again when it resumes. With several processes the call raises. `Trainer` with frozen experts, and a caller that has removed the experts, write empty tensors in their place, for which `from_pretrained` raises. See [the decision](../saving-and-gradients-of-several-processes.md).

## Cost

A single process holds a second copy of its experts during the call.

## Test

`tests/pytorch/test_python_torch_saving.py`: `test_single_process_saves_an_ordinary_model`, `test_trainer_of_a_single_process_saves_and_resumes_the_experts` and `test_directory_without_frozen_experts_loads_only_into_a_parallelized_model`.
