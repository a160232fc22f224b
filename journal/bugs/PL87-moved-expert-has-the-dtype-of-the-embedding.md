# PL87: a moved expert has the dtype of the model's first parameter

## Found by

Independent testing of the connectors.

## Symptom

Float32 experts became BF16 in a move, under FSDP's mixed precision or if only the experts had been converted. Small updates were then rounded away, with no error.

## Cause

CN6's fix took the dtype from `model.dtype`.

## Fix

A new expert has the dtypes that its layer's experts have or last had. A layer without experts follows conversions such as `to()`.
It cannot see an assignment to `.data`, so it takes the model's dtype if that is wider than the checkpoint's and the layer is unconverted.

## Cost

A process without experts that narrows its model through `.data` gets experts with the checkpoint's dtype.

## Test

`test_moved_experts_have_the_dtype_of_their_layer` in `tests/pytorch/test_python_torch_moving_experts.py`.
