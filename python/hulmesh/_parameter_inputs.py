"""Makes the experts' parameters autograd inputs of an exchange."""

import functools
import warnings
from typing import Any

import torch
from torch.autograd.graph import get_gradient_edge

from hulmesh._autograd_graphs import list_leaves
from hulmesh._gradients import Tensors, make_link
from hulmesh.errors import Error

_HAS_GRADIENT_KEY = "hulmesh_has_gradient"  # In the metadata of a parameter's autograd node.


def _has_hooks(parameter: torch.Tensor) -> bool:
    return bool(parameter._backward_hooks or parameter._post_accumulate_grad_hooks)


def _list_types(tensors: Tensors) -> list[tuple[torch.dtype, torch.device]]:
    return [(each.dtype, each.device) for each in tensors]


def _wrap_hook(hook: Any, takes_parameter: bool) -> Any:
    @functools.wraps(hook)
    def call_hook(tensor: Any) -> Any:
        has_gradient = tensor is not None
        if takes_parameter:
            if not tensor.requires_grad:  # Frozen since the forward pass.
                return None
            has_gradient = get_gradient_edge(tensor).node.metadata.get(_HAS_GRADIENT_KEY, True)
        return hook(tensor) if has_gradient else None

    vars(call_hook)["requires_gradient"] = True
    return call_hook


def _skip_hooks_without_gradient(parameter: torch.Tensor) -> None:
    """Autograd calls the hooks of an input even if a backward function returns None for it."""
    node = get_gradient_edge(parameter).node
    metadata = node.metadata
    if _HAS_GRADIENT_KEY not in metadata:
        metadata[_HAS_GRADIENT_KEY] = True
        node.register_prehook(
            lambda gradients: metadata.update({_HAS_GRADIENT_KEY: gradients[0] is not None})
        )
    for table in (parameter._backward_hooks or {}, parameter._post_accumulate_grad_hooks or {}):
        for key, hook in list(table.items()):
            if "requires_gradient" not in getattr(hook, "__dict__", ()):
                table[key] = _wrap_hook(hook, table is parameter._post_accumulate_grad_hooks)


class ParameterInputs:
    """For a result of `find_expert_parameters`. An empty tensor stands for unknown parameters."""

    def __init__(self, parameters: Tensors | None) -> None:
        self.inputs = [make_link().requires_grad_()] if parameters is None else parameters
        self._versions = [(each, each._version) for each in self.inputs if not each.is_inference()]
        self._input_types = _list_types(self.inputs)  # Autograd casts returned gradients to them.
        self._selected: Tensors = []  # Those that the running backward pass differentiates.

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

    def select_parameters(self) -> None:
        """Must follow the calls of the expert function, which may register hooks."""
        self._selected = []
        for parameter in (each for each in self.inputs if each.requires_grad):
            if _has_hooks(parameter):
                _skip_hooks_without_gradient(parameter)
                try:
                    if not torch._C._will_engine_execute_node(get_gradient_edge(parameter).node):
                        continue
                except RuntimeError:
                    raise Error(
                        "torch.autograd.grad cannot select an expert's parameter that has a hook; "
                        "use backward"
                    ) from None
            self._selected.append(parameter)

    def can_return_gradients(self, nodes: list[Any]) -> bool:
        """Returns whether `autograd.grad` is equivalent to `backward` for the experts' `nodes`.

        After a nested `backward`, the caller's pass runs the hooks of each gradient accumulator a
        second time, such as those of DistributedDataParallel.
        """
        return (
            not any(isinstance(each, torch.autograd.function.BackwardCFunction) for each in nodes)
            and not any(each._backward_hooks for each in self._selected)
            and set(list_leaves(nodes)) <= set(self._selected)
            and _list_types(self.inputs) == self._input_types
        )

    def compute_selected_gradients(
        self, outputs: Tensors, gradients: Tensors, leaves: Tensors, retain_graph: bool
    ) -> list[torch.Tensor | None]:
        """Returns those of `leaves` and `inputs`, but accumulates one that has passed its hooks."""
        targets = leaves + self._selected
        values = torch.autograd.grad(
            outputs, targets, gradients, allow_unused=True, retain_graph=retain_graph
        )
        results = {}
        for target, gradient in zip(targets, values, strict=True):
            if gradient is not None and target._backward_hooks:
                node = get_gradient_edge(target).node
                if _HAS_GRADIENT_KEY in node.metadata:  # A direct call runs no prehook.
                    node.metadata[_HAS_GRADIENT_KEY] = True
                node(gradient)
            else:
                results[id(target)] = gradient
        return [results.get(id(each)) for each in leaves + self.inputs]
