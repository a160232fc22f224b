# CN17: the old experts are served after `load_state_dict(assign=True)`

## Found by

Independent testing of the connectors.

## Symptom

`state_dict()` had the new experts, and the logits were those of the old ones.

## Cause

The served parameters were a second dictionary, which PyTorch did not update.

## Fix

They are PyTorch's own dictionary.

## Cost

None.

## Test

`test_assigned_parameters_are_served` in `tests/pytorch/test_python_torch_expert_parameters.py`.
