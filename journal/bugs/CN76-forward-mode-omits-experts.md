# CN76: forward-mode differentiation silently omits the MoE layers

## Found by

Independent testing of the connectors.

## Symptom

With `torch.autograd.forward_ad` and a frozen parallelized model, the derivative of the logits was off by 61%, with no error.

## Cause

The client reads a tensor's bytes and tests only `requires_grad`, so it dropped the tangent.

## Fix

Both conversions of a tensor for the native client raise `InvalidArgument` if it has a tangent. A parallelized model's layer checks its experts' parameters too, since it serves detached ones. No document promised this use.

## Cost

One check per tensor.

## Test

`test_forward_mode_differentiation_raises` in `tests/pytorch/test_python_torch_exchange_gradients.py`, and `test_tangent_of_an_expert_parameter_raises` in `tests/pytorch/test_python_torch_expert_parameters.py`.
