"""Finds the tensors that an expert function reads, which no argument of `exchange` shows."""

import contextlib
import threading
import weakref
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any

import numpy as np
import torch

from hulmesh._arrays import Rows, count_scales

if TYPE_CHECKING:
    from hulmesh.client import Client

_Tensors = weakref.WeakValueDictionary[int, torch.Tensor]  # By id.


class _OperandRecorder(torch.overrides.TorchFunctionMode):
    """Sees frozen tensors too, which the caller may train later. Temporary ones are freed."""

    def __init__(self, tensors: _Tensors) -> None:
        super().__init__()
        self._tensors = tensors

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), options: Any = None
    ) -> Any:
        self._record_operands((arguments, options))
        return function(*arguments, **(options or {}))

    def _record_operands(self, operands: Any) -> None:
        for operand in torch.utils._pytree.tree_leaves(operands):
            if isinstance(operand, torch.Tensor) and operand.is_leaf:
                self._tensors[id(operand)] = operand


def _list_leaves(output: torch.Tensor) -> list[torch.Tensor]:
    """Returns the leaves of the autograd graph, which has those of compiled code too."""
    nodes = [] if output.grad_fn is None else [output.grad_fn]
    seen_nodes = {None, *nodes}
    for node in nodes:
        for next_node, _ in node.next_functions:
            if next_node not in seen_nodes:
                seen_nodes.add(next_node)
                nodes.append(next_node)
    return [node.variable for node in nodes if hasattr(node, "variable")]


def _make_zero_rows(row_count: int, hidden_size: int, is_fp8: bool) -> Rows:
    if is_fp8:
        scales = torch.ones(row_count, count_scales(hidden_size), device="cpu", requires_grad=True)
        return torch.zeros(row_count, hidden_size, dtype=torch.float8_e4m3fn, device="cpu"), scales
    rows = torch.zeros(row_count, hidden_size, dtype=torch.bfloat16, device="cpu")
    return rows.requires_grad_().clone()  # The function may write to its rows.


def _trace_experts(client: "Client", layer: int, is_fp8: bool) -> _Tensors:
    """Runs each local expert on a row of zeros."""
    worker, settings, found = client._worker, client.settings, _Tensors()
    torch.get_num_threads()  # Applies the caller's thread count to this thread.
    placement = client.get_placement()
    slots = np.reshape(placement[layer % len(placement)], (settings.machine_count, -1))
    groups = [np.unique(row[row >= 0]).tolist() for row in slots[client.ranks] if row.max() >= 0]
    if worker.expert_fn is not None:
        groups = [[expert] for group in groups for expert in group]
    for experts in groups:
        tensors, rows = _Tensors(), _make_zero_rows(len(experts), settings.hidden_size, is_fp8)
        argument = experts[0] if worker.expert_fn is not None else (experts, [1] * len(experts))
        with worker.reserve_call(client._timeout), contextlib.suppress(Exception):
            with _OperandRecorder(tensors):
                output = worker.call_function(layer, argument, rows)
            if not getattr(output, "requires_grad", False):
                continue  # The function is not differentiable.
            tensors.update({id(each): each for each in _list_leaves(output)})
        found.update(tensors)
    return found


def find_expert_parameters(client: "Client", layer: int, is_fp8: bool) -> list[torch.Tensor]:
    """Returns the trainable tensors of the client's experts of `layer`. Raises Unavailable."""
    worker = client._worker
    if not 0 <= layer < client.settings.layer_count:
        return []  # The step rejects it.
    if (tensors := worker.expert_tensors.get((layer, is_fp8))) is None:
        # A new thread has none of the caller's modes and hooks, such as those of checkpointing.
        # An executor would refuse the work once the main thread has ended.
        future: Future[_Tensors] = Future()

        def run_thread() -> None:
            try:
                with worker.drop_lock:
                    future.set_result(_trace_experts(client, layer, is_fp8))
            except BaseException as error:
                future.set_exception(error)

        threading.Thread(target=run_thread).start()
        tensors = worker.expert_tensors[layer, is_fp8] = future.result()
    return [each for each in tensors.values() if each.requires_grad]
