# CN104: importing `hulmesh.transformers` breaks compiled autograd

## Found by

The test of CN101, in a process that had run other tests.

## Symptom

After that import, any backward pass under compiled autograd raised `InternalTorchDynamoError: KeyError: _orig_mod`.

## Cause

The compiler compiled the global hook of CN15's fix while its argument was one of the compiler's own, unfinished modules.

## Fix

The compiler skips the hook's frame.

## Cost

The import uses a private function of the compiler.

## Test

`test_expert_gets_its_gradient_under_compiled_autograd` in `tests/pytorch/test_python_torch_accumulator_hooks.py`.
