"""Maps DeepEP's independent dispatch and combine calls to Hulmesh's two-call steps.

A dispatch opens a step, and the first combine of its route completes it. Any other combine first
dispatches placeholder rows, since sums return only along the trees of a dispatch. A rank that omits
such a combine takes one step less than the others, so each step has a label, and labels ascend. If
they differ, the call with the smallest raises and the others are repeated in the next step.
"""

import contextlib
import os
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
import torch

from hulmesh._arrays import Array, Rows, count_scales
from hulmesh._devices import copy_to_host
from hulmesh._rank_group import RankGroup
from hulmesh._row_keys import arrange_rows, make_row_keys
from hulmesh.client import Client
from hulmesh.deep_ep._clusters import AutomaticClusters, RunningCluster, Shape
from hulmesh.errors import Error, FailureReason, InvalidArgument, RankLost, StepFailed
from hulmesh.results import ReceivedTokens
from hulmesh.steps import DispatchHandle

_Result = TypeVar("_Result")

# An open step delays the acknowledgement of all later ones, so it is discarded after this many.
_MAX_OPEN_STEP_AGE = 8
# From its high bits on, a label has the number of the latest dispatch, the count of other steps
# since then, and the low bits of the number of the dispatch whose route the step takes.
_DISPATCH_SHIFT = 24
_STEP_SHIFT = 8


@dataclass(eq=False)
class Route:
    """The destinations of a dispatch's tokens, and its step if that still waits for a combine."""

    expert_count: int
    topk_idx: torch.Tensor
    has_free_width: bool = False  # Whether `topk_idx` adopts the cluster's number of columns.
    client: Any = None
    dispatch_number: int = 0
    row_keys: Any = None  # Of the caller's rows: the distinct ones of the first dispatch.
    step: DispatchHandle | None = None
    step_index: int = 0  # Among the buffer's steps.

    def __post_init__(self) -> None:
        self.topk_idx = copy_to_host(self.topk_idx)[0].clone()


def _widen_scales(x: Rows, scale_count: int) -> Rows:
    """Stores int32 scales, or fewer than `scale_count` a row, bit for bit in float32 scales."""
    if not isinstance(x, tuple) or x[1].ndim != 2 or x[1].shape[1] > scale_count:
        return x
    values, scales = x
    if scales.dtype not in (torch.float32, torch.int32):
        return x
    padding = (0, scale_count - scales.shape[1])
    return values, torch.nn.functional.pad(scales, padding).view(torch.float32)


def _make_zero_rows(row_count: int, hidden_size: int, is_fp8: bool) -> Rows:
    values = np.zeros((row_count, hidden_size), np.uint8 if is_fp8 else np.uint16)
    scales = np.zeros((row_count, count_scales(hidden_size)), np.float32)
    return (values, scales) if is_fp8 else values


class BufferSteps:
    """The steps of one buffer on one rank. The constructor is collective."""

    def __init__(
        self, ranks: RankGroup, state_dir: str | os.PathLike[str] | None, timeout: float
    ) -> None:
        state_dir = state_dir or os.environ.get("HULMESH_STATE_DIR")
        self.ranks = ranks
        self._clusters: RunningCluster | AutomaticClusters | None = (
            RunningCluster(ranks, state_dir, timeout)
            if state_dir
            else AutomaticClusters(ranks, timeout)
        )
        self._dispatch_count = 0
        self._step_count = 0
        self._label = 0  # Without the route's bits.
        # Dropping a route discards its step.
        self._open_routes: weakref.WeakSet[Route] = weakref.WeakSet()

    def close(self) -> None:
        clusters, self._clusters = self._clusters, None
        if clusters is not None:
            self._discard_steps(self._step_count)
            # A failure that no call has raised only kept valid outputs from being stored.
            with contextlib.suppress(StepFailed, RankLost):
                clusters.close()

    def dispatch(
        self, x: Rows, topk_weights: torch.Tensor | None, get_route: Callable[[], Route]
    ) -> tuple[Route, ReceivedTokens]:
        """Opens a step. An exception of `get_route` fails that step for the other ranks."""
        if self._clusters is None:
            raise Error("the buffer is destroyed")
        self._dispatch_count += 1
        self._step_count += 1
        self._label = self._dispatch_count << _DISPATCH_SHIFT
        client = None
        try:
            route = get_route()
            values = x[0] if isinstance(x, tuple | list) else x
            shape = Shape(route.expert_count, route.topk_idx.shape[-1], values.shape[-1])
            has_tokens = len(values) > 0 or route.topk_idx.numel() > 0
            client = self._clusters.select_client(self._dispatch_count, shape, has_tokens)
            batches = self._make_batches(route, client, x, topk_weights, has_tokens)
        except Exception as error:
            self._discard_steps(self._step_count)
            with contextlib.suppress(Error):
                client = client or self._clusters.select_client(self._dispatch_count, None, False)
                client.reject_step(f"rank {self.ranks.rank}: {error}", label=self._label)
            raise
        route.client, route.dispatch_number = client, self._dispatch_count
        received = self._open_step(route, batches, self._label)
        if route.row_keys is None:
            keys = make_row_keys(received)
            route.row_keys = keys if (keys[1:] > keys[:-1]).all() else np.unique(keys)
        return route, received

    def combine(self, route: Route, rows: Array) -> torch.Tensor:
        """Adds up `rows`, one per key of `route`, at their tokens' sources."""
        rank = self.ranks.rank
        if route.step is None:
            self.dispatch_placeholders(route, None)
        step = self._take_step(route)
        keys = make_row_keys(step[rank])
        if not np.array_equal(keys, route.row_keys):
            unknown_keys = np.setdiff1d(keys, route.row_keys)
            if len(unknown_keys) > 0:
                step.cancel()
                raise RankLost(
                    f"rank {rank} or rank {unknown_keys[0] >> 32} was lost in the handle's first "
                    f"dispatch, so x lacks {len(unknown_keys)} rows; dispatch without it"
                )
            rows = arrange_rows(rows, route.row_keys, keys)
        try:
            return route.client.submit_combine({rank: rows}, step).get_outputs()[rank].output
        except StepFailed:
            self._discard_steps(self._step_count)
            raise

    def dispatch_placeholders(
        self, route: Route, topk_weights: torch.Tensor | None
    ) -> ReceivedTokens:
        """Opens a step for a combine, with the smallest rows."""
        token_count, hidden_size = len(route.topk_idx), route.client.settings.hidden_size
        x = _make_zero_rows(token_count, hidden_size, is_fp8=True)
        batches = self._make_batches(route, route.client, x, topk_weights, token_count > 0)
        return self._open_step(route, batches, self._make_label(route))

    def reject_step(self, route: Route, reason: str) -> None:
        self._discard_steps(self._step_count)
        route.client.reject_step(reason, label=self._make_label(route))

    def take_empty_step(self, route: Route) -> list[int]:
        """Waits for the acknowledgement of all steps, and returns the lost ranks."""
        self._discard_steps(self._step_count)
        label = self._make_label(route)
        return self._take_labeled_step(route.client.exchange, {}, label).lost_ranks

    def _make_label(self, route: Route) -> int:
        self._step_count += 1
        self._label += 1 << _STEP_SHIFT
        return self._label | route.dispatch_number % (1 << _STEP_SHIFT)

    def _make_batches(
        self,
        route: Route,
        client: Client,
        x: Rows,
        topk_weights: torch.Tensor | None,
        has_tokens: bool,
    ) -> dict[int, Any]:
        settings, ids = client.settings, route.topk_idx
        if route.expert_count != settings.expert_count:
            raise InvalidArgument(
                f"num_experts={route.expert_count}; expected {settings.expert_count}"
            )
        if not has_tokens:
            ids = route.topk_idx = ids.new_empty(0, settings.top_k, dtype=torch.int64)
            x = _make_zero_rows(0, settings.hidden_size, isinstance(x, tuple | list))
            topk_weights = None
        if route.has_free_width and (ids[:, settings.top_k :] < 0).all():
            padding = (0, settings.top_k - ids.shape[1])
            ids = route.topk_idx = torch.nn.functional.pad(ids, padding, value=-1)
        if topk_weights is None:
            topk_weights = torch.zeros_like(ids, dtype=torch.float32)
        x = _widen_scales(x, count_scales(settings.hidden_size))
        return {self.ranks.rank: (x, ids, topk_weights)}

    def _open_step(self, route: Route, batches: dict[int, Any], label: int) -> ReceivedTokens:
        if route.step is not None:
            self._take_step(route).cancel()
        age = min(route.client.settings.window, _MAX_OPEN_STEP_AGE)
        self._discard_steps(self._step_count - age)
        with torch.no_grad():
            step = route.step = self._take_labeled_step(route.client.dispatch, batches, label)
        route.step_index = self._step_count
        self._open_routes.add(route)
        return step[self.ranks.rank]

    def _take_labeled_step(
        self, call: Callable[..., _Result], batches: object, label: int
    ) -> _Result:
        while True:
            try:
                return call(batches, label=label)
            except Error as error:
                # A job resumes after a failure only when its earlier steps have ended.
                self._discard_steps(self._step_count)
                is_ahead = (
                    isinstance(error, StepFailed)
                    and error.reason == FailureReason.MISMATCH
                    and error.minimum_label < label
                )
                if not is_ahead:
                    raise

    def _discard_steps(self, last_index: int) -> None:
        """Refuses the rows of open steps. A rank that combines one of them gets TokensRefused."""
        for route in list(self._open_routes):
            if route.step_index <= last_index:
                self._take_step(route).cancel()

    def _take_step(self, route: Route) -> DispatchHandle:
        step, route.step = route.step, None
        assert step is not None
        self._open_routes.remove(route)
        return step
