# CN55: `exchange` does not find an expert's parameters

## Found by

Independent testing of the connectors.

## Symptom

With frozen inputs, experts got no gradient after `load_state_dict(assign=True)`, with a new adapter, under `torch.compile(fullgraph=True)`, and after a placement change.

## Cause

CN18's fix cached the tensors of a layer's first call. The `TorchFunctionMode` that found frozen ones made compilation fail, and that exception counted as no parameters.

## Fix

Each `exchange` with gradients enabled traces the local experts anew, by the autograd graph alone, when its result is first read, so `submit` no longer waits for the function. If the trace raises, the call is recorded, and its backward pass then succeeds or raises.

## Cost

With gradients enabled and `tensors=True`, each `exchange` of a worker copies its inputs, requests the placement, and calls each local expert on one row. `torch.no_grad()` avoids that.

## Test

`test_parameters_that_are_added_after_an_exchange_get_their_gradient`, `test_experts_that_are_compiled_as_one_graph_get_their_gradient`, `test_experts_that_arrive_with_a_placement_get_their_gradient` and `test_submit_does_not_wait_for_the_expert_function` in `tests/pytorch/test_python_torch_exchange_gradients.py`.

## Superseded

`exchange` no longer probes or repeats the expert function, or copies its inputs ([gradients](../gradients.md)). This fix is deleted, with the tests of its mechanism.
