"""Reads autograd graphs, which include those of compiled code, without running them."""

import contextlib
import functools
from collections.abc import Container, Iterable
from typing import Any

import numpy as np
import torch


def list_nodes(output: torch.Tensor, excluded_nodes: Container[Any] = ()) -> list[Any]:
    """Returns the nodes that `output` reaches without passing through `excluded_nodes`."""
    if not output.requires_grad:
        return []
    nodes = [torch.autograd.graph.get_gradient_edge(output).node]
    seen_nodes = set(nodes)
    for node in nodes:
        for child, _ in node.next_functions:
            if child is not None and child not in seen_nodes and child not in excluded_nodes:
                seen_nodes.add(child)
                nodes.append(child)
    return nodes


def list_accumulators(nodes: Iterable[Any]) -> list[Any]:
    return [node for node in nodes if isinstance(node, torch._C._functions.AccumulateGrad)]


def list_leaves(nodes: Iterable[Any]) -> list[torch.Tensor]:
    return [node.variable for node in list_accumulators(nodes)]


@functools.lru_cache
def _list_saved_attributes(node_type: type) -> list[str]:
    """Omits the running statistics of a normalization, which each call updates."""
    names = [name for name in dir(node_type) if name.startswith(("_saved_", "saved_tensors"))]
    return [name for name in names if not name.startswith("_saved_running_")]


def _make_fingerprint(value: Any) -> object:
    """Returns a comparable summary of the numbers in `value`, other than parameters."""
    if isinstance(value, tuple | list):
        return [_make_fingerprint(each) for each in value]
    if isinstance(value, int | float | np.generic | np.ndarray):
        return hash(np.asarray(value).tobytes())
    if not torch.is_tensor(value) or any(
        isinstance(each, torch.nn.Parameter) for each in (value, value._base)
    ):
        return None
    # The sums of the rows and of the columns need no copy of `value` from a GPU.
    matrix = torch.atleast_2d(value.real if value.is_complex() else value).float()
    return [_make_fingerprint(matrix.sum(dimension).cpu().numpy()) for dimension in (0, -1)]


@torch.no_grad()
def fingerprint_nodes(nodes: Iterable[Any]) -> list[object]:
    """Summarizes the operations of `nodes`, and the values that they keep for the backward pass."""
    fingerprints: list[object] = []
    for node in nodes:
        node_type: type = type(node)
        fingerprints.append(node_type.__name__)
        for name in (*_list_saved_attributes(node_type), *getattr(node, "__dict__", ())):
            with contextlib.suppress(Exception):  # As for a sparse or quantized tensor.
                fingerprints.append(_make_fingerprint(getattr(node, name)))
    return fingerprints
