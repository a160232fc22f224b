# CN75: dropout with its own generator gives a new adapter a wrong gradient

## Found by

Independent testing of the connectors.

## Symptom

With a `torch.Generator` or `fork_rng`, the backward pass of `exchange` raised nothing, and a zero-initialized adapter's gradient was off by 71% to 94%.

## Cause

CN57's detector was skipped if the outputs were equal and the default generators had not advanced.

## Fix

The detector always runs. It records the generator's state before each random operation, and the backward pass raises if two calls differ in these states. So a function with a constant seed still passes. Compiled functions stay compiled under the detector.

## Cost

One more call of the expert function in each backward pass of `exchange`, and two if it has a random operation. A function that rejects the dispatch mode is judged by its outputs and gradients (CN80). Not run on a GPU.
The first backward pass imports `torch._dynamo`, which takes 1 to 2 s.

## Test

`test_backward_through_dropout_of_a_small_adapter_raises` and `test_backward_through_dropout_with_a_forked_generator_raises` in `tests/pytorch/test_python_torch_exchange_gradients.py`.

## Superseded

`exchange` no longer probes or repeats the expert function, or copies its inputs ([gradients](../gradients.md)). This fix is deleted, with the tests of its mechanism.
