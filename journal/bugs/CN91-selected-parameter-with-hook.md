# CN91: a selected parameter with a hook gets no gradient

## Found by

Independent testing of the clients.

## Symptom

`loss.backward(inputs=[x, weight])` through `exchange` left the `grad` of an expert's parameter at `None` if that had a hook.

## Cause

Since CN19, an empty tensor stood for such a parameter among the inputs of the call.

## Fix

The parameter is an input like the others. The backward function asks autograd whether the caller has selected it, and accumulates its gradient.
Autograd calls the hooks of an input even without a gradient, so they are wrapped to skip that call.

## Failed attempts

Asking without an edge to the parameter: autograd denies each node outside the graph.

At first, only a prehook of the parameter's node told the wrappers whether there was a gradient. The direct accumulation runs no prehook, so a post-accumulate hook ran only in the first iteration. It now sets that flag itself.

The hooks were first wrapped before the expert calls, which missed one that the function registers. The wrapper also raised for a parameter that had been frozen since the forward pass.

## Cost

The hooks of such a parameter are wrapped during the backward pass (CN98).

## Test

`test_selected_parameter_with_hooks_gets_its_gradient` and `test_post_accumulate_hook_of_a_selected_parameter_runs_in_each_iteration` in `tests/pytorch/test_python_torch_exchange_gradients.py`.
