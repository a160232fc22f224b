"""Detects an expert function whose gradient is random, whatever generates its random numbers."""

import contextlib
import warnings
from collections.abc import Callable
from typing import Any, TypeAlias

import torch

from hulmesh._autograd_graphs import fingerprint_nodes, list_leaves, list_nodes
from hulmesh._gradient_hooks import skip_tensor_hooks
from hulmesh._reentrant_checkpoints import convert_reentrant_checkpoints, has_reentrant_checkpoint

RowFunction: TypeAlias = Callable[[torch.Tensor], torch.Tensor]

# Relative to the largest gradient. One whose terms cancel consists of rounding errors.
_MAX_ROUNDING_ERROR = 2**-14
# A custom backward function may add to a gradient buffer of its own. With output gradients of this
# magnitude, such a term is below the buffer's precision.
_PROBE_SCALE = 2**-64


def _select_probe_scale(nodes: list[Any]) -> float:
    """`_PROBE_SCALE` underflows in float16, so that type gets it only if it protects a buffer."""
    has_float16 = any(
        each.dtype == torch.float16
        for node in nodes
        for each in getattr(node, "_input_metadata", ())
    )
    has_custom_backward = any(
        isinstance(node, torch.autograd.function.BackwardCFunction) for node in nodes
    )
    return 1 if has_float16 and not has_custom_backward else _PROBE_SCALE


def _compute_probe_gradients(
    outputs: torch.Tensor, inputs: list[torch.Tensor], earlier_nodes: set[Any]
) -> list[torch.Tensor]:
    nodes = list_nodes(outputs)
    scale = _select_probe_scale(nodes)
    generator = torch.Generator().manual_seed(0)
    probe = torch.randn(outputs.shape, generator=generator, dtype=torch.float32, device="cpu")
    with skip_tensor_hooks(outputs, inputs):
        gradients = torch.autograd.grad(
            outputs,
            inputs,
            (probe * scale).to(outputs),
            # The function may use a tensor that has a graph. Compiled code can reject this.
            retain_graph=any(each.next_functions for each in earlier_nodes.intersection(nodes)),
            materialize_grads=True,
        )
    return [each.detach() / scale for each in gradients]


def _exceeds_tolerance(
    gradients: list[torch.Tensor], other_gradients: list[torch.Tensor], relative_tolerance: float
) -> bool:
    norms = [float(each.float().norm()) for each in gradients]
    absolute_tolerance = _MAX_ROUNDING_ERROR * max(norms)
    return any(
        (gradient - other).float().norm() > relative_tolerance * norm + absolute_tolerance
        for gradient, other, norm in zip(gradients, other_gradients, norms, strict=True)
    )


@torch.enable_grad()
def has_random_gradient(
    function: RowFunction, rows: torch.Tensor, outputs: torch.Tensor, relative_tolerance: float
) -> bool:
    """`outputs` are those of `function(rows)`. Their graph stays usable."""
    earlier_nodes = set(list_nodes(outputs))
    if has_reentrant_checkpoint(earlier_nodes):
        converted_function = convert_reentrant_checkpoints()(function)
        with contextlib.suppress(RuntimeError):  # As for `torch.func.grad` within the checkpoint.
            earlier_nodes = set(list_nodes(converted_function(rows.detach().requires_grad_())))
            function = converted_function
    rows = rows.detach().requires_grad_()
    # A backward pass calls the user's hooks, so only graphs that differ get one. They may differ
    # just in rounding errors or in uninitialized padding.
    first, second = (fingerprint_nodes(list_nodes(function(rows), earlier_nodes)) for _ in range(2))
    if first == second:
        return False
    leaves = list_leaves(earlier_nodes)
    # Another library's checkpoint may reject `autograd.grad`, but be only on the path to `rows`.
    for inputs in ([rows, *leaves], leaves):
        with contextlib.suppress(RuntimeError):
            gradients, other_gradients = (
                _compute_probe_gradients(function(rows), inputs, earlier_nodes) for _ in range(2)
            )
            if _exceeds_tolerance(gradients, other_gradients, relative_tolerance):
                return True
            if inputs is not leaves:
                return False
    warnings.warn(
        "two calls of the expert function have different autograd graphs, and torch.autograd.grad "
        "fails on them; if the function is random, the gradients of exchange are wrong, so use "
        "dispatch and combine",
        RuntimeWarning,
        stacklevel=1,
    )
    return False
