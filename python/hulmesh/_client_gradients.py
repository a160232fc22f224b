"""Makes the results of a Client's calls differentiable."""

import dataclasses
import functools
import operator
import weakref
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import torch

from hulmesh import _gradients
from hulmesh._arguments import Batches
from hulmesh._arrays import Array, convert_to_numpy, resolve_tensor
from hulmesh._gradients import Tensors
from hulmesh._job import Job
from hulmesh._retries import call_with_retries
from hulmesh._row_keys import make_row_keys
from hulmesh._subnormal_terms import restore_flushed_terms
from hulmesh._torch_support import needs_gradient
from hulmesh.errors import Error, RankLost
from hulmesh.experts import BatchedExpertFunction
from hulmesh.reference import identify_rows
from hulmesh.results import GradientRecorder, RankResult, ReceivedTokens
from hulmesh.steps import DispatchHandle

# Keeps a rank's backward steps from pairing with the forward steps of another. Those of a combined
# dispatch subtract 1 plus its call index, so they do not pair with another route's either.
_BACKWARD_LABEL = 2**64 - 3


def make_empty_batch(client: Job) -> tuple[torch.Tensor, ...]:
    settings = client.settings
    return (
        torch.empty(0, settings.hidden_size, dtype=torch.bfloat16, device="cpu"),
        torch.empty(0, settings.top_k, dtype=torch.int64, device="cpu"),
        torch.empty(0, settings.top_k, dtype=torch.float32, device="cpu"),
    )


def _list_inputs(client: Job, batches: Batches) -> list[list[Any]]:
    """Returns the rows, ids and weights of all ranks of `client` as tensors. Rows may be pairs."""
    empty_batch = make_empty_batch(client)
    batches = {operator.index(rank): batch for rank, batch in batches.items()}
    x, ids, weights = zip(*(batches.get(rank, empty_batch) for rank in client.ranks), strict=True)
    id_copies = [
        torch.from_numpy(convert_to_numpy(each, "topk_idx").astype(np.int64)) for each in ids
    ]
    return [list(x), id_copies, list(weights)]


def _flatten_pairs(values: list[Any]) -> list[Any]:
    return [
        part for each in values for part in (each if isinstance(each, tuple | list) else [each])
    ]


class ClientRoute:
    """The route of a dispatch; see RepeatedRoute."""

    def __init__(
        self, client: Job, layer: int, ids: Tensors, received: Mapping[int, ReceivedTokens]
    ) -> None:
        self.ranks = client.ranks
        self._client = client
        self._state = client._backward_state
        self._layer = layer
        self._ids = ids
        self._keys = [make_row_keys(received[rank]) for rank in self.ranks]
        self.local_slots = [received[rank].topk_idx >= 0 for rank in self.ranks]
        self.label = _BACKWARD_LABEL
        self._handle: DispatchHandle | None = None

    def dispatch_rows(self, rows: Tensors) -> Tensors:
        call_with_retries(self._client._prepare_training, self._client._timeout)
        batches = {
            rank: (x, ids, torch.zeros_like(ids, dtype=torch.float32))
            for rank, x, ids in zip(self.ranks, rows, self._ids, strict=True)
        }
        self._state.discard_open_step()
        self._handle = self._client.dispatch(batches, self._layer, label=self.label)
        # Only one route of a client has an open step, since a combine discards earlier ones.
        self._state.discard_method = weakref.WeakMethod(self._discard_step)
        self._state.may_have_stale_experts = True
        for rank, keys, slots in zip(self.ranks, self._keys, self.local_slots, strict=True):
            received = self._handle[rank]
            if not np.array_equal(make_row_keys(received), keys) or not torch.equal(
                received.topk_idx >= 0, slots
            ):
                raise RankLost(
                    f"rank {rank} received gradients for other slots than in the forward pass; a "
                    "rank was lost or the placement has changed"
                )
        return [self._handle[rank].x for rank in self.ranks]

    def combine_rows(self, rows: Tensors) -> Tensors:
        if self._handle is None:
            shapes = ((len(ids), self._client.settings.hidden_size) for ids in self._ids)
            self.dispatch_rows(
                [torch.zeros(shape, dtype=torch.bfloat16, device="cpu") for shape in shapes]
            )
        handle, self._handle = self._handle, None
        assert handle is not None
        result = self._client.combine(dict(zip(self.ranks, rows, strict=True)), handle)
        return [result[rank].output for rank in self.ranks]

    def reject_step(self, reason: str) -> None:
        self._state.discard_open_step()
        self._client.reject_step(reason, label=self.label)

    def take_empty_step(self) -> list[int]:
        self._state.discard_open_step()
        return self._client._take_empty_step(self.label, None)

    def _discard_step(self) -> None:
        handle, self._handle = self._handle, None
        if handle is not None:
            handle.cancel()


def _replace_outputs(results: dict[int, RankResult], outputs: Mapping[int, Array]) -> None:
    for rank, result in results.items():
        result.output = outputs[rank]


def _list_outputs(client: Job, results: dict[int, RankResult]) -> Tensors:
    """A lost rank gets an empty tensor, with which the backward pass raises."""
    empty = make_empty_batch(client)[0]
    return [results[rank].output if rank in results else empty for rank in client.ranks]


class TwoCallRecorder:
    """Records a dispatch, by replacing the tensors of `received`, and later its combine."""

    def __init__(
        self,
        client: Job,
        batches: Batches,
        layer: int,
        received: dict[int, ReceivedTokens],
        has_gradient: bool,
    ) -> None:
        x, ids, weights = _list_inputs(client, batches)
        self._client = client
        self._route = ClientRoute(client, layer, ids, received)
        self.dispatch_link = None
        if not has_gradient:
            return
        if not needs_gradient((x, weights)):  # The backward steps of other ranks need this one's.
            shape = (ids[0].numel() // client.settings.top_k, client.settings.top_k)
            weights[0] = torch.zeros(shape, device="cpu", requires_grad=True)
        rows = [received[rank].x for rank in client.ranks]
        if not any(isinstance(each, tuple | list) for each in x):
            # A rank without tokens that receives none gets the cluster's default dtype.
            empty = make_empty_batch(client)[0]
            rows = [
                empty if isinstance(each, tuple) and not len(each[0]) else each for each in rows
            ]
        received_weights = [received[rank].topk_weights for rank in client.ranks]
        if any(isinstance(each, tuple) for each in rows):
            inputs = _flatten_pairs(x) + weights
            *received_weights, self.dispatch_link = _gradients.record_missing_gradient(
                inputs, [*received_weights, _gradients.make_link()], "its rows are FP8"
            )
        else:
            rows, received_weights, self.dispatch_link = _gradients.record_dispatch(
                self._route, (x, weights), (rows, received_weights), self._route.local_slots
            )
        for rank, rank_rows, rank_weights in zip(client.ranks, rows, received_weights, strict=True):
            received[rank] = dataclasses.replace(
                received[rank], x=rank_rows, topk_weights=rank_weights
            )

    def set_call_index(self, call_index: int) -> None:
        self._route.label = _BACKWARD_LABEL - 1 - call_index

    def record_combine(self, terms: Mapping[int, Array], results: dict[int, RankResult]) -> None:
        ranks = self._route.ranks
        term_rows = [
            None if len(terms.get(rank, ())) == len(slots) else slots.nonzero()[:, 0]
            for rank, slots in zip(ranks, self._route.local_slots, strict=True)
        ]
        inputs = [terms.get(rank) for rank in ranks]
        outputs = _gradients.record_combine(
            self._route, self.dispatch_link, inputs, _list_outputs(self._client, results), term_rows
        )
        _replace_outputs(results, dict(zip(ranks, outputs, strict=True)))


def record_missing_gradient(inputs: list[Any], reason: str, results: dict[int, RankResult]) -> None:
    outputs = [result.output for result in results.values()]
    outputs = _gradients.record_missing_gradient(_flatten_pairs(inputs), outputs, reason)
    _replace_outputs(results, dict(zip(results, outputs, strict=True)))


def prepare_untrainable_exchange(batches: Iterable[Any]) -> GradientRecorder:
    """Makes `backward` through the results raise, also if no input requires a gradient."""
    inputs = [each for x, _, weights in batches for each in (x, weights)]
    reason = (
        "exchange needs a client with trainable=True; for frozen inputs and experts, call it under "
        "torch.no_grad()"
    )
    link = _gradients.make_link().requires_grad_()
    return functools.partial(record_missing_gradient, [link, *inputs], reason)


def prepare_combine(
    recorder: TwoCallRecorder | None, terms: Mapping[int, Array]
) -> GradientRecorder:
    if recorder is None:
        reason = "its dispatch had no tensors, or ran without gradients"
        return functools.partial(record_missing_gradient, list(terms.values()), reason)
    # A call is recorded when its result is read, and the caller may change its terms earlier.
    copies = {
        rank: resolve_tensor(rows, f"rank {rank}: terms").clone() if torch.is_tensor(rows) else rows
        for rank, rows in terms.items()
    }
    return functools.partial(recorder.record_combine, copies)


def run_experts(
    function: BatchedExpertFunction, layer: int, received: ReceivedTokens
) -> torch.Tensor:
    """Returns the weighted term of each received slot, with the bits of `exchange`."""
    rows, slots = (received.topk_idx >= 0).nonzero(as_tuple=True)
    is_pair = isinstance(received.x, tuple)
    if len(rows) == 0:
        shape = (0, identify_rows(received.x)[1])
        return (
            received.topk_weights.new_empty(shape, dtype=torch.bfloat16) if is_pair else received.x
        )
    experts, order = received.topk_idx[rows, slots].sort(stable=True)
    distinct_experts, row_counts = experts.unique_consecutive(return_counts=True)
    parts = tuple(each.index_select(0, rows[order]) for each in _flatten_pairs([received.x]))
    inputs = parts if is_pair else parts[0]
    outputs = function(layer, distinct_experts.tolist(), row_counts.tolist(), inputs)
    if parts[0].requires_grad and not getattr(outputs, "requires_grad", False):
        raise Error("the output of the expert function is not a differentiable tensor")
    outputs = torch.as_tensor(outputs, device=rows.device).index_select(0, order.argsort())
    weights = received.topk_weights[rows, slots, None]
    terms = outputs.float().mul_(weights).bfloat16()
    if terms.is_cpu:
        restore_flushed_terms(*(convert_to_numpy(t, "terms") for t in (terms, outputs, weights)))
    return terms
