# CN1081: `parallelize` fails if the experts' activation is compiled

## Found by

A test of the fix of CN1161 on real processes.

## Symptom

It raised an internal error of PyTorch's compiler.

## Cause

The compiler tried to trace the recorder of the activation's calls.

## Fix

That one run has the compiler's stance `force_eager`, so it also records a compiled function's constants.

## Cost

Other threads' compiled functions run eagerly during that run. PyTorch before 2.6 has no stance, and needs a `model_id` for such a model.

## Test

`test_compiled_activation_has_the_plain_outputs` in `tests/pytorch/test_python_torch_model_families.py`.
