"""A differentiable dispatch and combine with DeepEP's conventions, which all its interfaces use."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar, cast

import numpy as np
import torch
from numpy.typing import NDArray

from hulmesh import _gradients
from hulmesh._arrays import Rows, borrow_bf16_rows
from hulmesh._devices import Device, copy_to_device, copy_to_host
from hulmesh._row_keys import arrange_rows, make_row_keys
from hulmesh._torch_support import needs_gradient, run_eagerly
from hulmesh.deep_ep._steps import BufferSteps, Route
from hulmesh.errors import InvalidArgument, RankLost, TokensRefused
from hulmesh.results import RankResult, StepResult

# Only some ranks of a step get these, so they must not change the number of steps of a call.
_RANK_ERRORS = (TokensRefused, RankLost)

_Method = TypeVar("_Method", bound=Callable[..., Any])


def record_errors(method: _Method) -> _Method:
    """A decorator for each method that takes steps, of an object with `_steps`."""

    @functools.wraps(method)
    def call_method(self: Any, *arguments: Any, **options: Any) -> Any:
        with self._steps.position.record_error():
            return method(self, *arguments, **options)

    return cast(_Method, call_method)


class LayerCalls:
    """A base class of the buffers."""

    _steps: BufferSteps

    @run_eagerly
    def begin_layer(self, index: int) -> None:
        """Pairs the following calls only with those that follow the same `index` on other ranks.

        Indexes ascend, also across batches, and restart after a join. Does not communicate.
        """
        self._steps.position.begin_layer(index)


@dataclass(eq=False)
class Handle:
    """The route of a dispatch, and what this rank received in it."""

    steps: BufferSteps
    route: Route
    local_ids: NDArray[np.int64]  # [rows, top_k]; -1 in the slots of other ranks.
    gradient_link: torch.Tensor | None = None
    device: Device = None  # Of the rows of the latest dispatch.
    received_keys: Any = None  # Of the rows that arrived in the latest dispatch.

    def convert_array(self, array: NDArray[Any], dtype: torch.dtype) -> torch.Tensor:
        """Returns a copy of `array` on the device."""
        return copy_to_device(torch.from_numpy(array).to(dtype, copy=True), self.device)

    def count_rows(self) -> NDArray[np.int64]:
        """Returns the number of received rows of each source rank."""
        return np.bincount(self.route.row_keys >> 32, minlength=self.steps.ranks.size)

    def count_slots(self) -> NDArray[np.int64]:
        """Returns the number of received slots of each local expert."""
        local_expert_count = self.route.expert_count // self.steps.ranks.size
        return np.bincount(self.local_ids[self.local_ids >= 0], minlength=local_expert_count)


class _PartialRows(RankResult):
    def __init__(self, rows: Rows, refused: torch.Tensor, top_k: int) -> None:
        self.output = rows
        self.refused = refused
        self.refused_experts = refused[:, None].expand(-1, top_k)


class _PartialResult(StepResult):
    def __init__(self, rank: int, result: RankResult) -> None:
        self.step = None
        self.lost_ranks = []
        self._results = {rank: result}


def check_received_rows(
    handle: Handle, rows: Rows, apply_layout: Callable[[torch.Tensor], torch.Tensor]
) -> None:
    """Raises TokensRefused with the caller's `rows` unless the latest dispatch of `handle` received
    the tokens of its first. `apply_layout` pads or expands a matrix as it has `rows`."""
    keys, expected_keys = handle.received_keys, handle.route.row_keys
    if np.array_equal(keys, expected_keys):
        return
    differing_keys = np.setxor1d(keys, expected_keys)
    if len(differing_keys) == 0:
        return
    is_missing = ~np.isin(expected_keys, keys)
    refused = apply_layout(handle.convert_array(is_missing[:, None], torch.bool))[:, 0]
    rank = handle.steps.ranks.rank
    raise TokensRefused(
        f"rank {rank} received other tokens of ranks {np.unique(differing_keys >> 32).tolist()} "
        f"than in the handle's first dispatch, and lacks {is_missing.sum()} of its "
        f"{len(is_missing)} rows; these ranks, or those of their tokens' experts, were lost",
        _PartialResult(rank, _PartialRows(rows, refused, handle.local_ids.shape[1])),
    )


@contextlib.contextmanager
def move_refusal(device: Device) -> Iterator[None]:
    """Copies the result of a TokensRefused to `device`."""
    try:
        yield
    except TokensRefused as refusal:
        for result in refusal.result.values():
            result._move_to_device(device)
        raise


@dataclass
class _RepeatedRoute:
    _steps: BufferSteps
    route: Route

    @record_errors
    def dispatch_rows(self, rows: list[torch.Tensor]) -> list[torch.Tensor]:
        received = self._steps.dispatch(rows[0], None, lambda: self.route)[1]
        keys = make_row_keys(received)
        if not np.array_equal(np.unique(keys), self.route.row_keys):
            raise RankLost(
                f"rank {self._steps.ranks.rank} received {len(keys)} gradients for "
                f"{len(self.route.row_keys)} rows"
            )
        return [arrange_rows(received.x, keys, self.route.row_keys)]

    @record_errors
    def combine_rows(self, rows: list[torch.Tensor]) -> list[torch.Tensor]:
        return [self._steps.combine(self.route, rows[0])]

    def reject_step(self, reason: str) -> None:
        self._steps.reject_step(self.route, reason)

    @record_errors
    def take_empty_step(self) -> list[int]:
        return self._steps.take_empty_step(self.route)


def check_handle(steps: BufferSteps, handle: object) -> Handle:
    """Returns the Handle in the attribute `_handle` of an interface's `handle`."""
    inner = getattr(handle, "_handle", None)
    if not isinstance(inner, Handle) or inner.steps is not steps:
        raise InvalidArgument("handle was not returned by this buffer's dispatch")
    return inner


def _restore_scales(rows: Rows, x: Rows) -> Rows:
    """Returns received FP8 `rows` with scales of the width and type of this rank's `x`."""
    if not isinstance(x, tuple) or x[0].shape[1:] != rows[0].shape[1:] or x[1].ndim != 2:
        return rows
    scales = rows[1][:, : x[1].shape[1]].contiguous()
    return rows[0], scales.view(torch.int32) if x[1].dtype == torch.int32 else scales


def dispatch(
    steps: BufferSteps,
    x: Rows,
    topk_weights: torch.Tensor | None,
    earlier_handle: object,
    create_route: Callable[[], Route],
) -> tuple[Handle, Rows, torch.Tensor]:
    """Takes the route of `earlier_handle`, unless that is None. Returns the received rows and
    weights, ordered by source rank and token, with zeros for those that did not arrive again; see
    `check_received_rows`."""
    with steps.prepare_dispatch():
        (x, topk_weights), device = copy_to_host((x, topk_weights))
    handle, rows, weights = _dispatch_on_host(steps, x, topk_weights, earlier_handle, create_route)
    handle.device = device
    return handle, copy_to_device(rows, device), copy_to_device(weights, device)


def _dispatch_on_host(
    steps: BufferSteps,
    x: Rows,
    topk_weights: torch.Tensor | None,
    earlier_handle: object,
    create_route: Callable[[], Route],
) -> tuple[Handle, Rows, torch.Tensor]:
    is_new = earlier_handle is None
    route, received = steps.dispatch(
        x,
        topk_weights,
        create_route if is_new else lambda: check_handle(steps, earlier_handle).route,
    )
    keys = (make_row_keys(received), route.row_keys)
    if is_new:
        # NumPy's operators take a tenth of the time of PyTorch's on a few rows.
        ids = arrange_rows(received.topk_idx, *keys, -1).numpy().astype(np.int64)
        ids -= (ids >= 0) * (steps.ranks.rank * route.expert_count // steps.ranks.size)
        handle = Handle(steps, route, ids)
    else:
        handle = check_handle(steps, earlier_handle)
    weights = arrange_rows(received.topk_weights, *keys)
    handle.received_keys = keys[0]
    handle.gradient_link = None
    if isinstance(received.x, tuple):
        rows = _restore_scales(tuple(arrange_rows(part, *keys) for part in received.x), x)
        if needs_gradient((x, topk_weights)):
            inputs = [*x, topk_weights] if isinstance(x, tuple) else [x, topk_weights]
            values, weights = _gradients.record_missing_gradient(
                inputs, [rows[0], weights], "its rows are FP8"
            )
            rows = (values, rows[1])
        return handle, rows, weights
    rows = arrange_rows(received.x, *keys)
    if needs_gradient((x, topk_weights)):
        (rows,), (weights,), handle.gradient_link = _gradients.record_dispatch(
            _RepeatedRoute(steps, route),
            ([x], [topk_weights]),
            ([rows], [weights]),
            [torch.from_numpy(handle.local_ids >= 0)],
        )
    return handle, rows, weights


def _check_terms(handle: Handle, rows: torch.Tensor, name: str) -> torch.Tensor:
    row_count, hidden_size = len(handle.local_ids), handle.route.client.settings.hidden_size
    if len(rows) != row_count:
        raise InvalidArgument(f"{name} has {len(rows)} rows, but dispatch received {row_count}")
    if row_count == 0:
        return rows.new_empty(0, hidden_size, dtype=torch.bfloat16)
    borrow_bf16_rows(rows, name, None, hidden_size)
    return rows.detach() if needs_gradient((rows,)) else rows


def _list_biases(bias: Any, shape: tuple[int, int]) -> list[torch.Tensor]:
    biases = [bias] if bias is None or isinstance(bias, torch.Tensor) else bias
    try:
        return [each.expand(shape) for each in biases if each is not None]
    except RuntimeError as error:
        raise InvalidArgument(f"bias does not fit the shape {list(shape)}: {error}") from None


def _combine_rows_and_weights(
    handle: Handle, rows: torch.Tensor, weight_rows: torch.Tensor | None
) -> tuple[torch.Tensor, torch.Tensor | None]:
    """Takes a step for each. The result of a TokensRefused has the sums of `rows`."""
    steps, route = handle.steps, handle.route
    try:
        combined = steps.combine(route, rows)
    except _RANK_ERRORS:
        if weight_rows is not None:
            with contextlib.suppress(*_RANK_ERRORS):
                steps.combine(route, weight_rows)
        raise
    if weight_rows is None:
        return combined, None
    try:
        weight_sums = steps.combine(route, weight_rows)
    except TokensRefused as refusal:
        result = refusal.result[steps.ranks.rank]
        result.output = combined.masked_fill(result.refused[:, None], torch.nan)
        raise
    return combined, _gradients.join_weights(weight_sums, route.topk_idx.shape[1])


def combine(
    handle: Handle,
    x: torch.Tensor,
    topk_weights: torch.Tensor | None = None,
    bias: Any = None,
    dtype: torch.dtype = torch.bfloat16,
) -> tuple[torch.Tensor, torch.Tensor | None]:
    """Returns the sums of `x` plus `bias`, and of `topk_weights`, which have a row for each
    received one."""
    steps, route = handle.steps, handle.route
    (x, topk_weights), device = copy_to_host((x, topk_weights))
    # A step that only some ranks take fails, so all checks come first.
    token_count, top_k = route.topk_idx.shape
    hidden_size = route.client.settings.hidden_size
    rows = _check_terms(handle, x, "x")
    weight_rows = None
    if topk_weights is not None:
        parts = _gradients.split_weights(topk_weights, top_k, hidden_size)
        weight_rows = _check_terms(handle, parts, "topk_weights")
    addends = _list_biases(bias, (token_count, hidden_size))

    with move_refusal(device):
        combined, weights = _combine_rows_and_weights(handle, rows, weight_rows)
    if weights is not None and needs_gradient((topk_weights,)):
        reason = "it is the sum of the topk_weights of combine"
        (weights,) = _gradients.record_missing_gradient([topk_weights], [weights], reason)
    if needs_gradient((x, handle.gradient_link)):
        (combined,) = _gradients.record_combine(
            _RepeatedRoute(steps, route), handle.gradient_link, [x], [combined], [None]
        )
    combined, weights = copy_to_device((combined, weights), device)
    return (sum(addends, combined.float()) if addends else combined).to(dtype), weights
