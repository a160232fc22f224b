# CN83: an evaluation gets the original experts of a process that restores its own later

## Found by

Independent testing of the connectors.

## Symptom

Each process copied its saved experts into a parallelized model, and evaluated. One was 0.5 s late, and the other's logits were wrong, with no error.

## Cause

A process serves from `parallelize` on, and the manual did not say how to restore experts.

## Fix in version 0.4.0

None is possible; the manual now shows the barrier. Take two programs in which a process blocks in its own code after `parallelize`. In the first it then writes its experts. In the second it only serves, and waits for the other process's evaluation. Hulmesh sees the same calls in both, so serving at any time is wrong for a first program that writes later, and never serving fails the second. CN61 has the same limit.

## Fix

The [design](../moving-experts.md) replaces the above. `load_state_dict` with experts is a collective update, and a manual write needs one. The second program of the argument above thus has to enter the update too, which tells it from the first.

## Test

`test_evaluation_uses_the_restored_experts_of_all_processes` in `tests/pytorch/test_python_torch_weight_versions.py`.
