# CN28: Granite, Nemotron-H and Qwen3.5 checkpoints are rejected

## Found by

Independent testing of the connectors.

## Symptom

`parallelize(directory)` found no `down_proj` in what `save_pretrained` wrote.

## Cause

Transformers renames these models' keys while loading.

## Fix

Its renamings are applied before matching.

## Cost

None.

## Test

`test_checkpoint_with_other_names_gives_the_plain_model` in `tests/pytorch/test_python_torch_checkpoints.py`.
