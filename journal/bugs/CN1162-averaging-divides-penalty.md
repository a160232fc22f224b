# CN1162: averaging divides the gradient of a penalty on the experts

## Found by

Review of the code, and then a test with real nodes.

## Symptom

With `average_gradients=True`, a loss with a penalty on `model.parameters()` gave the experts a penalty gradient that was smaller by the process count than in the plain model.

## Cause

A hook on each parameter divided its whole gradient. Only one process has an expert's penalty, so that part is no sum over the processes.

## Fix

A layer runs on views of the parameters, and the hook is on those.

## Cost

One more autograd node for each parameter of an expert that has tokens.

## Test

`test_averaging_does_not_divide_the_gradient_of_a_penalty` in `tests/pytorch/test_python_torch_gradient_scale.py`.
