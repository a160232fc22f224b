"""Makes the experts' parameters autograd inputs of an exchange."""

import inspect
import sys
import traceback
import warnings
from typing import Any

import torch

from hulmesh._autograd_graphs import list_accumulators, list_leaves
from hulmesh._gradient_hooks import require_hooks, skip_hooks_without_gradient, skip_tensor_hooks
from hulmesh._gradients import Tensors, make_link
from hulmesh._torch_support import run_eagerly


def _is_autograd_compiled() -> bool:
    module = sys.modules.get("torch._dynamo.compiled_autograd")
    return getattr(module, "in_compiled_autograd_region", False)


def _has_reducer_hooks(parameters: Tensors) -> bool:
    """Returns whether a running DistributedDataParallel permits one accumulation per pass only."""
    module = torch.nn.parallel.DistributedDataParallel._get_active_ddp_module()
    return (
        module is not None
        and not module.static_graph
        and not set(parameters).isdisjoint(module._module_parameters)
    )


def _has_placeholder(accumulator: Any) -> bool:
    """Returns whether the parameter's `data` has changed its shape since the expert call."""
    shape = list(accumulator.variable.shape)
    return any(list(each.shape) != shape for each in getattr(accumulator, "_input_metadata", ()))


def _find_backward_inputs() -> set[torch.Tensor]:
    """Returns the `inputs` of the running `backward`, even those outside its graph.

    Autograd has no query for these, so they come from the call stack.
    """
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        if frame.f_code.co_name == "_engine_run_backward":
            variables = frame.f_locals
            if variables.get("kwargs", {}).get("accumulate_grad") and len(variables["args"]) > 3:
                return set(filter(torch.is_tensor, variables["args"][3]))
            break
    return set()


class ParameterInputs:
    """For a result of `find_expert_parameters`. An empty tensor stands for unknown parameters."""

    def __init__(self, accumulators: list[Any] | None) -> None:
        self.inputs = (
            [make_link().requires_grad_()] if accumulators is None else list_leaves(accumulators)
        )
        # Without a reference, autograd would create new ones, with the shape of a placeholder.
        self._accumulators = accumulators or []
        self._has_placeholders = any(map(_has_placeholder, self._accumulators))
        self._has_reducer_hooks = _has_reducer_hooks(self.inputs)
        self._versions = [(each, each._version) for each in self.inputs if not each.is_inference()]

    def read_accumulators(self, output: torch.Tensor) -> None:
        """`output` is from the recorded call, whose last inputs are `inputs`."""
        nodes = [node for node, _ in getattr(output.grad_fn, "next_functions", ())]
        self._accumulators = list_accumulators(nodes[len(nodes) - len(self.inputs) :])

    def check_versions(self) -> None:
        for parameter, version in self._versions:
            if parameter._version != version:
                # No error, since the gradients need not depend on the written elements.
                warnings.warn(
                    f"an expert's parameter of shape {list(parameter.shape)} has been modified in "
                    "place since the forward pass of exchange; the backward pass uses its new "
                    "values",
                    RuntimeWarning,
                    stacklevel=1,
                )

    @run_eagerly
    def compute_gradients(
        self, outputs: Tensors, gradients: Tensors, leaves: Tensors, expert_nodes: list[Any]
    ) -> list[torch.Tensor | None]:
        """Returns those of `leaves` and `inputs`, with None for one that it has accumulated."""
        is_selective = not torch.autograd._is_checkpoint_valid()
        parameters, is_captured = list(dict.fromkeys(list_leaves(expert_nodes))), False
        if is_selective:
            selected, is_captured = self._select_parameters()
            parameters = [each for each in parameters if each in selected]
        has_tensor_hooks = any(each._backward_hooks for each in parameters)
        needs_nested_accumulation = self._has_placeholders or (
            has_tensor_hooks and not set(parameters) <= set(self.inputs)
            if is_selective
            else has_tensor_hooks or not self._has_only_known_nodes(expert_nodes)
        )
        # Compiled autograd reads each `grad` before its pass, and overwrites a nested accumulation.
        if self._accumulators and _is_autograd_compiled():
            needs_nested_accumulation = False
        targets = leaves + parameters
        # The caller's pass runs each accumulator again, and a reducer's hook cannot be skipped.
        if needs_nested_accumulation and not is_captured and not self._has_reducer_hooks:
            inputs = targets if is_selective else None
            torch.autograd.backward(outputs, gradients, retain_graph=is_selective, inputs=inputs)
            results = {each: each.grad for each in leaves}
            pending_nodes = set()
        else:
            with skip_tensor_hooks(outputs[0], parameters):
                values = torch.autograd.grad(
                    outputs, targets, gradients, retain_graph=is_selective, allow_unused=True
                )
            results = dict(zip(targets, values, strict=True))
            pending_nodes = set(expert_nodes)
        input_gradients = [results.pop(each, None) for each in leaves + self.inputs]
        # The row of zeros has not reached the remaining parameters.
        if remaining := {each: value for each, value in results.items() if value is not None}:
            with torch.enable_grad():  # A multi-gradient hook does not count the root of a pass.
                roots = [each.clone() for each in remaining]
            torch.autograd.backward(roots, list(remaining.values()))
        for accumulator in self._accumulators:
            if accumulator in pending_nodes:
                require_hooks(accumulator)
            else:
                skip_hooks_without_gradient(accumulator)
        return input_gradients

    def _select_parameters(self) -> tuple[set[torch.Tensor], bool]:
        """Returns those that the caller has selected, and whether it uses `autograd.grad`."""
        selected, is_captured = _find_backward_inputs(), False
        for accumulator in self._accumulators:
            try:
                is_selected = torch._C._will_engine_execute_node(accumulator)
            except RuntimeError:  # For an input of `autograd.grad`.
                is_selected = is_captured = True
            if is_selected:
                selected.add(accumulator.variable)
        return selected, is_captured

    def _has_only_known_nodes(self, nodes: list[Any]) -> bool:
        """A custom backward function may read a parameter's `grad`, or reject `autograd.grad`.

        A parameter gets a new accumulator when its dtype or device changes.
        """
        return set(list_accumulators(nodes)) <= set(self._accumulators) and not any(
            isinstance(each, torch.autograd.function.BackwardCFunction) for each in nodes
        )
