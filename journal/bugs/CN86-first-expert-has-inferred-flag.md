# CN86: a process's first expert gets the wrong `requires_grad` (partly open)

## Found by

An independent retest of the placement changes.

## Symptom

A process started on a drained machine, and the program froze all but the experts. After `undrain`, its experts were not trained, with no error. If only the routers were trainable, its experts were trained too.

## Cause

A process without experts infers their `requires_grad` from the other parameters of the layer (PL54).

## Fix

If that has frozen experts, and the process has no trainable parameter at all, its next training pass raises on all processes.

## What remains

The inference is still wrong, with no error, if only some of the layer's other parameters train beside frozen experts, or if the experts train beside a parameter outside their layer. Set `requires_grad` after the last move.

## Failed attempts

Empty placeholder parameters would record the caller's selection. They were not built, since FSDP would then reject each process without experts. Taking the flags from the expert's previous host is untried; the cluster does not record them.

## Cost

One error for a program that trains only tensors outside the model after such a move.

## Test

`test_training_raises_if_a_first_expert_is_frozen_and_nothing_else_is_trainable`, and `test_first_expert_of_a_process_is_frozen_if_only_the_routers_train`, an expected failure, in `tests/test_python_torch_moving_experts.py`.
