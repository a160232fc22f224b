# CN58: training selected experts fails if a process has none of them

## Found by

Independent testing of the connectors.

## Symptom

That process's loss required no gradient, or its backward pass skipped the layers, and the other processes' steps failed.

## Cause

With frozen inputs, a process recorded a layer only if one of its own experts was trainable (CN22).

## Fix

None; the bug is open. `model.enable_input_require_grads()` avoids it.

## Failed attempts

Recording every layer in training mode was rejected: training only a head with replicas would raise. A step that asked for trainable experts was taken by only some processes (CN68).

## Cost

None.

## Test

`test_selected_expert_trains_although_a_process_has_no_trainable_one`, an expected failure with frozen inputs, and `test_head_alone_trains_with_replicas` in `tests/test_python_torch_expert_parameters.py`.
