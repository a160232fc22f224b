# PL54: `undrain` gives a frozen model trainable experts

## Found by

Independent testing of the clients.

## Symptom

A process started on a drained machine, and PEFT froze its model. After `undrain` its experts were trainable, and the adapter's training changed them.

## Cause

A new expert took `requires_grad` from the other experts of its layer (CN59). Without any, it kept the value from the time of `parallelize`.

## Fix

If all other original parameters of the decoder layer were frozen, or all unfrozen, while the process had no expert there, the new expert follows them.

## Cost

A process without experts cannot tell a frozen layer from one that is frozen except for its experts. The latter must now be set after the last move, as the manual says for selected experts.

## Test

`test_first_expert_of_a_process_is_frozen_like_its_layer` and `test_experts_of_a_frozen_layer_stay_trainable_through_a_drain` in `tests/test_python_torch_moving_experts.py`.
