# CN1079: recomputations within an enclosing backward pass pair different layers

## Found by

A test of the fix of CN1166 on real processes.

## Symptom

The layers ran within a custom `Function` that kept their graph, and each rank dropped another layer's output. The gradients were 42 and 70 instead of 70 and 42, with no error.

## Cause

That fix labeled a recomputation by the outermost node, which here was the same for all layers.

## Fix

An enclosing node counts only if its own backward call has dispatched, since only then is the inner graph a recomputed one.

## Cost

A function that both recomputes a layer and keeps the graphs of others gives them one label.

## Test

`test_recomputations_within_an_enclosing_backward_pass_pair_only_within_one_layer` in `tests/pytorch/test_python_torch_deep_ep_faults.py`.
