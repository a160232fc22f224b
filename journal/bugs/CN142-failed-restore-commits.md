# CN142: a restore that raises in some processes commits in all

## Found by

`load_state_dict` of a state from before two of three processes had swapped an expert. Never released.

## Symptom

Those two raised PyTorch's error for missing keys. The third returned, and its logits differed by 40% from the restored model's and by 34% from the previous one's.

## Cause

A pre-hook performs the update, and PyTorch reports missing keys only after all hooks. So the update had committed with the experts whose keys matched.

## Fix

In a strict load, the hook raises within the update if one of the process's experts is missing. PyTorch passes `strict=True` to every hook, so the hook reads the real argument from the caller's frame.
Wrapping `model.load_state_dict` would miss the loads of DDP and PEFT. Raising regardless of `strict` would forbid loading all ranks' files in turn, which restores a state under another placement.

## Cost

None.

## Test

`test_restore_of_a_state_that_lacks_an_expert_changes_no_expert` in `tests/pytorch/test_python_torch_weight_versions.py`.
