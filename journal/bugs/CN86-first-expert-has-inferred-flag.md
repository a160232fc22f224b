# CN86: a process's first expert gets the wrong `requires_grad`

## Found by

An independent retest of the placement changes.

## Symptom

A process started on a drained machine, and the program froze all but the experts. After `undrain`, its experts were not trained, with no error. If only the routers were trainable, its experts were trained too.

## Cause

A process without experts inferred their `requires_grad` from the other parameters of the layer (PL54).

## Fix in version 0.4.0

The inference is gone. While a placement is prepared, each process shows its experts' flags in the model id of an idle client. One that gets its first expert in a layer reads them from the status, and rejects the placement if they differ, except as in PL59.
It then takes those of its new experts' previous hosts. An entirely frozen host does not count, since it only evaluates. Such inherited flags reject no later change.

If the receiver is unavailable at the switch, the experts' previous hosts show their flags until it is available, and it reads them before its load. They connect that late marker before they close the one of the preparation, and the receiver reads both.

## What that left

The expert gets the flags that the process last knew if no available process has an expert in that layer, if its experts' previous hosts differ and it has frozen nothing, or if the others differ and it has missed the preparation.
For one that never had an expert, those are the ones from `parallelize`, as in version 0.3.0. It also misses flags that the caller sets more than 10 s into a change.

## Failed attempts

Raising in the next training pass if the inference had frozen everything: a repeated batch then trained only some experts. A lasting error could not be cleared, since setting a flag to its current value is invisible.
Empty placeholder parameters would record the caller's selection. They were not built, since FSDP would then reject each process without experts.
Recording the argument of `Module.requires_grad_` would freeze the experts of a program that freezes the model and then selects them by name: a process without experts cannot see that selection.

A thread connected the late marker after the other was closed. In a retest, a receiver that returned directly after the switch found neither in 1 of 10 runs. The test hid this by waiting for the marker.

## Its cost

Each process connects one more client during each change of the placement, and reads the status afterwards if another has gained its experts. Its drop of those experts waits for that read.

## Fix

The [design](../moving-experts.md) replaces the above. No flag is inferred for training. After a move, training begins only with `begin_training(requires_grad=...)`, which sets the flags of all experts and fixes the placement.

## Test

`test_training_after_a_move_needs_explicit_flags` in `tests/pytorch/test_python_torch_moving_experts.py`.
