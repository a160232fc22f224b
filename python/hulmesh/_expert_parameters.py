"""Finds the trainable tensors of an expert function, which no argument of `exchange` shows."""

import threading
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any

import numpy as np
import torch

from hulmesh._arrays import Rows, count_scales
from hulmesh._autograd_graphs import list_accumulators, list_nodes
from hulmesh._saved_tensors import detach_saved_tensors

if TYPE_CHECKING:
    from hulmesh.client import Client


def _make_zero_rows(row_count: int, hidden_size: int, is_fp8: bool) -> Rows:
    if is_fp8:
        scales = torch.ones(row_count, count_scales(hidden_size), device="cpu")
        return torch.zeros(row_count, hidden_size, dtype=torch.float8_e4m3fn, device="cpu"), scales
    return torch.zeros(row_count, hidden_size, dtype=torch.bfloat16, device="cpu")


def _trace_experts(client: "Client", layer: int, is_fp8: bool) -> list[Any]:
    """Runs each local expert on a row of zeros."""
    worker, settings, found = client._worker, client.settings, {}
    torch.get_num_threads()  # Applies the caller's thread count to this thread.
    # The result of an acknowledged step must not wait for etcd.
    placement = client._native.get_unconfirmed_placement()
    slots = np.reshape(placement[layer % len(placement)], (settings.machine_count, -1))
    groups = [np.unique(row[row >= 0]).tolist() for row in slots[client.ranks] if row.max() >= 0]
    if worker.expert_fn is not None:
        groups = [[expert] for group in groups for expert in group]
    if not groups:
        return []
    with worker.reserve_call(client._timeout), detach_saved_tensors():
        for experts in groups:
            rows = _make_zero_rows(len(experts), settings.hidden_size, is_fp8)
            argument = experts[0] if worker.expert_fn is not None else (experts, [1] * len(experts))
            output = worker.call_function(layer, argument, rows)
            if getattr(output, "requires_grad", False):
                accumulators = list_accumulators(list_nodes(output))
                found.update({id(each.variable): each for each in accumulators})
    return list(found.values())


def find_expert_parameters(client: "Client", layer: int, is_fp8: bool) -> list[Any] | None:
    """Returns the gradient accumulators of the client's experts of `layer`, or None on an error.

    The caller may replace or add tensors at any time, so no result is cached.
    """
    if not client._worker.as_tensor or not client._worker.has_experts():
        return []
    # A new thread has none of the caller's modes and hooks, such as those of checkpointing.
    # An executor would refuse the work once the main thread has ended.
    future: Future[list[Any] | None] = Future()

    def run_thread() -> None:
        try:
            with client._worker.drop_lock:
                future.set_result(_trace_experts(client, layer, is_fp8))
        except BaseException:
            future.set_result(None)

    threading.Thread(target=run_thread).start()
    return future.result()
