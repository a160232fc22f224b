# PL87: a moved expert has the dtype of the model's first parameter

## Found by

Independent testing of the connectors.

## Symptom

Float32 experts became BF16 in a move, under FSDP's mixed precision or if only the experts had been converted. Small updates were then rounded away, with no error.

## Cause

CN6's fix took the dtype from `model.dtype`.

## Fix in version 0.4.0

A new expert has the dtypes that its layer's experts have or last had. A layer without experts follows conversions such as `to()`.
It cannot see an assignment to `.data`, so it takes the model's dtype if that is wider than the checkpoint's and the layer is unconverted.

## Its cost

A process without experts that narrows its model through `.data` gets experts with the checkpoint's dtype.

## Fix

The [design](../moving-experts.md) replaces the above. Each layer has one dtype for its present and future experts, from the argument `dtype` or a widening `to()`. A narrowing conversion, or one through `.data`, raises.

## Test

`test_moved_experts_have_the_dtype_of_the_model_and_stay_frozen` and `test_process_without_experts_gets_the_first_in_its_dtype` in `tests/pytorch/test_python_torch_moving_experts.py`.
