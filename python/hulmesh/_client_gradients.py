"""Makes the results of a Client's calls differentiable."""

import dataclasses
import functools
import weakref
from collections.abc import Callable, Iterable, Mapping
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np
import torch

from hulmesh import _gradients
from hulmesh._arrays import Array
from hulmesh._autograd_graphs import list_nodes
from hulmesh._expert_parameters import find_expert_parameters
from hulmesh._gradients import Tensors
from hulmesh._parameter_inputs import ParameterInputs
from hulmesh._random_experts import is_random
from hulmesh._row_keys import make_row_keys
from hulmesh._saved_tensors import detach_saved_tensors
from hulmesh._torch_support import needs_gradient
from hulmesh.errors import Error, RankLost
from hulmesh.results import RankResult, ReceivedTokens

if TYPE_CHECKING:
    from hulmesh.client import Batches, Client
    from hulmesh.experts import BatchedExpertFunction
    from hulmesh.steps import DispatchHandle

_Recorder: TypeAlias = Callable[[dict[int, RankResult]], None]

# Keeps a rank's backward steps from pairing with the forward steps of another. Those of a combined
# dispatch subtract 1 plus its call index, so they do not pair with another route's either.
_BACKWARD_LABEL = 2**64 - 3  # A parallelized model uses the two above it.


def _list_inputs(client: "Client", batches: "Batches") -> list[list[Any]]:
    """Returns the rows, ids and weights of all ranks of `client` as tensors. Rows may be pairs."""
    settings = client.settings
    empty_batch = (
        torch.empty(0, settings.hidden_size, dtype=torch.bfloat16, device="cpu"),
        torch.empty(0, settings.top_k, dtype=torch.int64, device="cpu"),
        torch.empty(0, settings.top_k, device="cpu"),
    )
    x, ids, weights = zip(*(batches.get(rank, empty_batch) for rank in client.ranks), strict=True)
    id_copies = [torch.from_numpy(np.asarray(each).astype(np.int64)) for each in ids]
    return [list(x), id_copies, list(weights)]


def _flatten_pairs(values: list[Any]) -> list[Any]:
    return [
        part for each in values for part in (each if isinstance(each, tuple | list) else [each])
    ]


class ClientRoute:
    """The route of a dispatch; see RepeatedRoute."""

    def __init__(
        self, client: "Client", layer: int, ids: Tensors, received: Mapping[int, ReceivedTokens]
    ) -> None:
        self.ranks = client.ranks
        self._client = client
        self._layer = layer
        self._ids = ids
        self._keys = [make_row_keys(received[rank]) for rank in self.ranks]
        self.local_slots = [received[rank].topk_idx >= 0 for rank in self.ranks]
        self.label = _BACKWARD_LABEL
        self._handle: DispatchHandle | None = None

    def dispatch_rows(self, rows: Tensors) -> Tensors:
        self._client._prepare_training()
        batches = {
            rank: (x, ids, torch.zeros_like(ids, dtype=torch.float32))
            for rank, x, ids in zip(self.ranks, rows, self._ids, strict=True)
        }
        self._discard_step()
        self._handle = self._client.dispatch(batches, self._layer, label=self.label)
        self._client._backward_route = weakref.ref(self)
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
        self._discard_step()
        self._client.reject_step(reason, label=self.label)

    def take_empty_step(self) -> list[int]:
        self._discard_step()
        lost_ranks = self._client.exchange({}, self._layer, label=self.label).lost_ranks
        self._client._needs_barrier = self._client._orders_updates
        return lost_ranks

    def _discard_step(self) -> None:
        """Only one route of a client has an open step, since a combine discards earlier ones."""
        route = self._client._backward_route and self._client._backward_route()
        if route is not None and route._handle is not None:
            handle, route._handle = route._handle, None
            handle.cancel()


def _replace_outputs(results: dict[int, RankResult], outputs: Mapping[int, Array]) -> None:
    for rank, result in results.items():
        result.output = outputs[rank]


def _list_outputs(client: "Client", results: dict[int, RankResult]) -> Tensors:
    """A lost rank gets an empty tensor, with which the backward pass raises."""
    empty = torch.empty(0, client.settings.hidden_size, dtype=torch.bfloat16, device="cpu")
    return [results[rank].output if rank in results else empty for rank in client.ranks]


class TwoCallRecorder:
    """Records a dispatch, by replacing the tensors of `received`, and later its combine."""

    def __init__(
        self,
        client: "Client",
        batches: "Batches",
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
        rows = [received[rank].x for rank in client.ranks]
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


def _clone_inputs(inputs: Iterable[Any]) -> list[Any]:
    """A call is recorded when its result is read, and the caller may change its inputs earlier."""
    return [each.clone() if torch.is_tensor(each) else each for each in inputs]


def prepare_combine(recorder: TwoCallRecorder | None, terms: Mapping[int, Array]) -> _Recorder:
    if recorder is None:
        reason = "its dispatch had no tensors, or ran without gradients"
        return functools.partial(record_missing_gradient, list(terms.values()), reason)
    return functools.partial(
        recorder.record_combine, dict(zip(terms, _clone_inputs(terms.values()), strict=True))
    )


def run_experts(
    function: "BatchedExpertFunction", layer: int, received: ReceivedTokens
) -> torch.Tensor:
    """Returns the weighted term of each received slot, with the bits of `exchange`."""
    rows, slots = (received.topk_idx >= 0).nonzero(as_tuple=True)
    if len(rows) == 0:
        return received.x
    experts, order = received.topk_idx[rows, slots].sort(stable=True)
    distinct_experts, row_counts = experts.unique_consecutive(return_counts=True)
    inputs = received.x.index_select(0, rows[order])
    outputs = function(layer, distinct_experts.tolist(), row_counts.tolist(), inputs)
    if received.x.requires_grad and not getattr(outputs, "requires_grad", False):
        raise Error("the output of the expert function is not a differentiable tensor")
    terms = torch.as_tensor(outputs, device=rows.device).index_select(0, order.argsort()).float()
    return terms.mul_(received.topk_weights[rows, slots, None]).bfloat16()


@detach_saved_tensors()
def _run_deterministic_experts(
    function: "BatchedExpertFunction", layer: int, received: ReceivedTokens, device: Any
) -> torch.Tensor:
    """Raises if `function` is random, since this call then differs from the forward pass."""
    weights = received.topk_weights.detach()

    def compute_terms(rows: torch.Tensor) -> torch.Tensor:
        tokens = dataclasses.replace(received, x=rows, topk_weights=weights)
        return run_experts(function, layer, tokens)

    terms = run_experts(function, layer, received)
    if len(terms) > 0 and is_random(compute_terms, received.x.detach(), terms, device):
        raise Error(
            f"the expert function of layer {layer} is random, as with dropout, but the backward "
            "pass of exchange repeats it; use dispatch and combine"
        )
    return terms


def prepare_exchange(client: "Client", batches: "Batches", layer: int, is_fp8: bool) -> _Recorder:
    """The recorder leaves the results alone unless an input or a local expert is trainable."""
    function = client._worker.get_differentiable_function(client._timeout)
    has_gradient = needs_gradient(batches.values())
    x, ids, weights = _list_inputs(client, batches)
    reason = None
    if function is None:
        reason = "exchange needs this client to have an expert function and tensors=True"
    if not all(torch.is_tensor(each) for each in x + weights):
        reason = "its rows are FP8, or some inputs are not tensors"
    inputs = x + weights if reason else _clone_inputs(x + weights)

    def record_results(results: dict[int, RankResult]) -> None:
        parameters = ParameterInputs(find_expert_parameters(client, layer, is_fp8))
        if not has_gradient and not parameters.inputs:
            return
        if reason:
            record_missing_gradient(inputs + parameters.inputs, reason, results)
        else:
            assert function is not None
            _record_exchange(client, function, layer, inputs, ids, parameters, results)

    return record_results


def _record_exchange(
    client: "Client",
    function: "BatchedExpertFunction",
    layer: int,
    rows_and_weights: Tensors,
    ids: Tensors,
    parameters: ParameterInputs,
    results: dict[int, RankResult],
) -> None:
    """The backward pass repeats the step in two calls, and differentiates `function` in between."""

    def run_backward(gradients: Tensors, saved: Tensors) -> list[torch.Tensor | None]:
        leaves = [each.detach().requires_grad_() for each in saved]
        inputs = zip(leaves[: len(ids)], ids, leaves[len(ids) :], strict=True)
        with torch.enable_grad():
            handle = client.dispatch(
                dict(zip(client.ranks, inputs, strict=True)),
                layer,
                allow_refused=True,  # A refusal recurs in the backward steps, which all ranks see.
                label=_BACKWARD_LABEL,
            )
            try:
                parameters.check_versions()
                terms = {
                    rank: _run_deterministic_experts(
                        function, layer, handle[rank], client._worker.device
                    )
                    for rank in client.ranks
                }
            except Exception as error:
                handle.cancel()
                client.reject_step(f"the backward pass failed: {error}", label=_BACKWARD_LABEL)
                raise
            result = client.combine(terms, handle)
            if result.lost_ranks:
                raise RankLost(f"ranks {result.lost_ranks} were lost in the backward pass")
            outputs = [result[rank].output for rank in client.ranks]
        nodes = []
        for rank in (each for each in client.ranks if len(terms[each]) > 0):
            received = handle[rank]
            nodes += list_nodes(terms[rank], {received.x.grad_fn, received.topk_weights.grad_fn})
        return parameters.compute_gradients(outputs, gradients, leaves, nodes)

    outputs = _gradients.record_call(
        rows_and_weights + parameters.inputs,
        _list_outputs(client, results),
        run_backward,
        rows_and_weights,
    )
    parameters.read_accumulators(outputs[0])
    _replace_outputs(results, dict(zip(client.ranks, outputs, strict=True)))
