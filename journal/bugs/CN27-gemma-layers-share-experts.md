# CN27: all Gemma 4 layers get one layer's experts

## Found by

Independent testing of the connectors.

## Symptom

The logits were off by 95%, once the configuration had `num_experts_per_tok`.

## Cause

Keys were matched without the name before `.experts.`, which in Gemma 4 is the layer's number.

## Fix

Keys are matched with each module's full name, and duplicates are rejected. `top_k_experts` is accepted.

## Cost

None.

## Test

`test_checkpoint_with_other_names_gives_the_plain_model` and `test_tensor_under_two_names_is_rejected` in `tests/pytorch/test_python_torch_checkpoints.py`.
