# CN85: an adapter in a checkpoint's directory counts as merged

## Found by

Review of the connectors' code. It was not reproduced with PEFT itself.

## Symptom

`parallelize(directory)` would serve the base experts, although the directory has an adapter that targets them.

## Cause

Transformers loads that adapter without merging it, and CN40's check exempted all adapters that existed at `parallelize`.

## Fix

A model that is loaded from a directory has no merged adapter, so `parallelize` raises.

## Cost

None.

## Test

`test_directory_with_an_adapter_on_the_experts_is_rejected` in `tests/pytorch/test_python_torch_checkpoints.py`, with a mock of PEFT's configuration.
