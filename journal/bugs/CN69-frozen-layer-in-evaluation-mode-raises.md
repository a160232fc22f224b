# CN69: `backward` raises if frozen lower layers are in evaluation mode

## Found by

An independent retest of the connectors.

## Symptom

Fine-tuning the last layer raised "the model is in evaluation mode".

## Cause

CN22's fix made the rows of every layer require a gradient if any layer had a trainable expert.

## Fix

If a layer or a later one is in evaluation mode, only the layer's own experts count.

## Cost

None.

## Test

`test_last_layer_accumulates_gradients_above_layers_in_evaluation_mode` in `tests/pytorch/test_python_torch_expert_parameters.py`.
