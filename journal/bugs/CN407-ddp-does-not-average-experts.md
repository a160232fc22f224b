# CN407: under `DistributedDataParallel`, the experts' gradients are sums

## Found by

A test with real processes.

## Symptom

With two processes, the experts' gradients were twice the plain model's, and all others equal to them.

## Cause

The wrapper averages the shared gradients, and ignores the experts.

## Fix

`begin_training(average_gradients=True)` divides the experts' gradients, and is the default in `Trainer`. Elsewhere, a pass under a wrapper raises until the program has chosen, since the manual told programs to divide them, and a default would divide twice.

## Cost

Programs with `DistributedDataParallel` need the argument. Averaging divides each expert's gradient once a pass.

## Test

`tests/pytorch/test_python_torch_gradient_scale.py`: `test_processes_average_clip_and_skip_steps_as_the_plain_model_does` and `test_trainer_with_its_defaults_computes_the_plain_gradients`.
