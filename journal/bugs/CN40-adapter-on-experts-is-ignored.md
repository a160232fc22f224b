# CN40: an adapter on the experts' tensors is ignored after `parallelize`

## Found by

Review of the connectors' code.

## Symptom

PEFT only warns that no parameter matches `target_parameters`, and loads its state with `strict=False`, so the base experts were served. The same held for a whole model's state.

## Cause

The experts' original parameters no longer exist.

## Fix

`load_state_dict` raises for such keys before it changes anything. A layer raises if an adapter that was added after `parallelize` targets its experts. The tests use PEFT's keys and configuration, not PEFT itself.

## Cost

None.

## Test

`test_state_for_the_original_experts_is_rejected_before_anything_loads` and `test_adapter_on_the_experts_is_rejected_unless_it_was_merged` in `tests/pytorch/test_python_torch_expert_parameters.py`.
