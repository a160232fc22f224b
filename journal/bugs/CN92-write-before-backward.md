# CN92: `exchange` differentiates weights that have changed since its forward pass

## Found by

Independent testing of the clients.

## Symptom

After a write to an expert's parameter, the backward pass gave the gradient at the new weights. PyTorch's own operations raise.

## Cause

The backward pass repeats the expert function, and autograd checked the versions of the rows and weights only.

## Fix

The first read of the result records the versions of the trainable parameters, and the backward pass raises if one has changed.

## Cost

A function that writes its own trainable parameters in each call can raise too. A write through `.data`, to a frozen parameter, or before that read is not seen.

## Test

`test_backward_raises_after_a_write_to_a_parameter` in `tests/test_python_torch_exchange_gradients.py`.
