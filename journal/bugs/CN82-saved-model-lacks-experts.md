# CN82: `save_pretrained` and `Trainer` lose the other processes' trained experts

## Found by

Independent testing of the connectors.

## Symptom

`Trainer` saved only the experts of rank 0, and a resumed run had the original ones on the other ranks, with no error. Saving to the model's own directory destroyed the only whole checkpoint.

## Cause

The manual said that `save_pretrained` writes no whole checkpoint, but nothing raised, and `Trainer` calls it by itself. It loads with `strict=False`, which ignored the missing experts.

## Fix

`save_pretrained` raises for the source directory, and if `Trainer` would write one process's part of trainable or trained experts. `load_state_dict` raises if `Trainer` loads other experts in place of the process's trainable ones. The manual shows how to save and restore, and that `Trainer` must not clip gradients.

## Failed attempts

Gathering the experts was not built: `Trainer` saves on rank 0 alone, so no collective is possible.

Raising for every caller broke programs of version 0.3.0 that save and load the experts themselves.

## Cost

To train experts, `Trainer` needs `save_strategy="no"`. CN114 covers a saving process without trainable experts.

## Test

`test_save_pretrained_raises_where_it_would_lose_experts` and `test_trainer_loads_the_state_of_another_rank_only_with_frozen_experts` in `tests/pytorch/test_python_torch_checkpoints.py`.
