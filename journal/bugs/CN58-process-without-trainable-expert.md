# CN58: training selected experts fails if a process has none of them

## Found by

Independent testing of the connectors.

## Symptom

That process's loss required no gradient, or its backward pass skipped the layers, and the other processes' steps failed.

## Cause

With frozen inputs, a process recorded a layer only if one of its own experts was trainable (CN22).

## Fix

In training mode, a layer whose inputs need no gradient first sends each expert a token, whose host answers whether it has a trainable expert. If any has, all processes record the layer.

## Failed attempts

Recording every layer in training mode was rejected: training only a head with replicas would raise.

## Cost

One more step for the first layer if any expert is trainable, and otherwise for each layer with frozen inputs.

## Test

`test_selected_expert_trains_although_a_process_has_no_trainable_one` and `test_head_alone_trains_with_replicas` in `tests/test_python_torch_expert_parameters.py`.
