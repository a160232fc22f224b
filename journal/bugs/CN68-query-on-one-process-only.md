# CN68: training fails if the inputs of only some processes need a gradient

## Found by

An independent retest of the connectors.

## Symptom

The forward pass raised `MISMATCH` on all processes.

## Cause

With CN58's fix, only a process whose inputs needed no gradient took the step that asked for trainable experts.

## Fix

That fix is undone.

## Failed attempts

Asking in each layer of each training pass was rejected: it doubles the forward steps, and with `lockstep` the processes may still differ in their modes.

## Cost

None; CN58 has another fix.

## Test

`test_experts_train_if_the_inputs_of_only_one_process_need_a_gradient` in `tests/pytorch/test_python_torch_expert_parameters.py`.
