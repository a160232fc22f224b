# CN58: training selected experts fails if a process has none of them

## Found by

Independent testing of the connectors.

## Symptom

That process's loss required no gradient, or its backward pass skipped the layers, and the other processes' steps failed.

## Cause

With frozen inputs, a process recorded a layer only if one of its own experts was trainable (CN22).

## Fix

A bit of each dispatch's label tells whether the process records it. If only that bit differs, all processes get the `MISMATCH`, and repeat the dispatch with gradients. They remember the layer for good once a backward pass has excluded replicas, and until then for one pass.

## Failed attempts

Recording every layer in training mode was rejected: training only a head with replicas would raise. A step that asked for trainable experts was taken by only some processes (CN68).

## Cost

None if the processes agree. Otherwise one failed step for each layer, which the metrics count. That recurs in each pass before the first backward pass, as with `lockstep` if only some processes use `torch.no_grad()`. A remembered layer keeps its backward steps after its experts are frozen.

## Test

`test_selected_expert_trains_although_a_process_has_no_trainable_one` and `test_head_alone_trains_with_replicas_or_a_rebalancer` in `tests/pytorch/test_python_torch_expert_parameters.py`, and the tests of a selected expert and of the head in `tests/pytorch/test_python_torch_pass_pairing.py`.
