"""Maps DeepEP's independent dispatch and combine calls to Hulmesh's two-call steps.

A dispatch opens a step, and the first combine of its route completes it. Any other combine first
dispatches placeholder rows, since sums return only along the trees of a dispatch.
"""

import contextlib
import os
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray

from hulmesh._arrays import Array, Rows, convert_from_numpy, convert_to_numpy
from hulmesh._buffer_clusters import AutomaticClusters, RunningCluster, Shape
from hulmesh._rank_group import RankGroup
from hulmesh.client import Client
from hulmesh.errors import Error, InvalidArgument, RankLost
from hulmesh.results import ReceivedTokens
from hulmesh.steps import DispatchHandle

# Per received row, ascending: its source rank in the high bits and its token index in the low bits.
RowKeys: TypeAlias = NDArray[np.int64]

# An open step delays the acknowledgement of all later ones, so it is discarded after this many.
_MAX_OPEN_STEP_AGE = 8


@dataclass(eq=False)
class Route:
    """The destinations of a dispatch's tokens, and its step if that still waits for a combine."""

    steps: "BufferSteps"
    expert_count: int
    topk_idx: torch.Tensor
    client: Any = None
    row_keys: Any = None  # Of the caller's rows: the distinct ones of the first dispatch.
    step: DispatchHandle | None = None
    step_index: int = 0  # Among the buffer's steps.


def make_row_keys(received: ReceivedTokens) -> RowKeys:
    return received.source_ranks.numpy().astype(np.int64) << 32 | received.token_indexes.numpy()


def arrange_rows(
    rows: Array, keys: RowKeys, output_keys: RowKeys, min_row_count: int = 0, fill_value: int = 0
) -> Array:
    """Returns the row of each of `output_keys`, with `fill_value` for absent rows and as padding.

    The keys differ only after a fault, which can remove a source's rows or deliver a row twice.
    """
    if min_row_count <= len(keys) and np.array_equal(keys, output_keys):
        return rows
    array = convert_to_numpy(rows, "rows")
    shape = (max(min_row_count, len(output_keys)), array.shape[1])
    output = np.full(shape, fill_value, array.dtype)
    indexes = np.flatnonzero(np.isin(output_keys, keys))
    output[indexes] = array[np.searchsorted(keys, output_keys[indexes])]
    return convert_from_numpy(output, as_tensor=True)


def _widen_scales(x: Rows, scale_count: int) -> Rows:
    """Stores int32 scales, or fewer than `scale_count` a row, bit for bit in float32 scales."""
    if not isinstance(x, tuple) or x[1].ndim != 2 or x[1].shape[1] > scale_count:
        return x
    values, scales = x
    if scales.dtype not in (torch.float32, torch.int32):
        return x
    padding = (0, scale_count - scales.shape[1])
    return values, torch.nn.functional.pad(scales, padding).view(torch.float32)


def restore_scales(rows: Rows, x: Rows) -> Rows:
    """Returns received FP8 `rows` with scales of the width and type of this rank's `x`."""
    if not isinstance(x, tuple) or x[0].shape[1:] != rows[0].shape[1:] or x[1].ndim != 2:
        return rows
    scales = rows[1][:, : x[1].shape[1]].contiguous()
    return rows[0], scales.view(torch.int32) if x[1].dtype == torch.int32 else scales


class BufferSteps:
    """The steps of one buffer on one rank. The constructor is collective."""

    def __init__(
        self, ranks: RankGroup, state_dir: str | os.PathLike[str] | None, timeout: float
    ) -> None:
        state_dir = state_dir or os.environ.get("HULMESH_STATE_DIR")
        self._rank = ranks.rank
        self._clusters: RunningCluster | AutomaticClusters | None = (
            RunningCluster(ranks, state_dir, timeout)
            if state_dir
            else AutomaticClusters(ranks, timeout)
        )
        self._dispatch_count = 0
        self._step_count = 0
        # Dropping a route discards its step.
        self._open_routes: weakref.WeakSet[Route] = weakref.WeakSet()

    def close(self) -> None:
        clusters, self._clusters = self._clusters, None
        if clusters is not None:
            self._discard_steps(self._step_count)
            clusters.close()

    def dispatch(
        self,
        x: Rows,
        topk_weights: torch.Tensor | None,
        get_route: Callable[[], Route],
        has_free_width: bool = False,
    ) -> tuple[Route, ReceivedTokens]:
        """Opens a step. An exception of `get_route` fails that step for the other ranks.

        With `has_free_width`, the route's ids get the cluster's number of columns.
        """
        if self._clusters is None:
            raise Error("the buffer is destroyed")
        self._dispatch_count += 1
        self._step_count += 1
        try:
            route = get_route()
            values = x[0] if isinstance(x, tuple | list) else x
            top_k = route.topk_idx.shape[-1]
            shape = Shape(route.expert_count, top_k, values.shape[-1], values is not x)
            has_tokens = len(values) > 0 or route.topk_idx.numel() > 0
        except Exception as error:
            with contextlib.suppress(Error):
                client = self._clusters.select_client(self._dispatch_count, None, False)
                self._make_room(client)
                client.reject_step(f"rank {self._rank}: {error}")
            raise
        client = self._clusters.select_client(self._dispatch_count, shape, has_tokens)
        settings = client.settings
        self._make_room(client)
        if route.expert_count != settings.expert_count:
            message = f"num_experts={route.expert_count}; expected {settings.expert_count}"
            client.reject_step(f"rank {self._rank}: {message}")
            raise InvalidArgument(message)
        if not has_tokens:
            route.topk_idx = torch.empty(0, settings.top_k, dtype=torch.int64)
        elif has_free_width and (route.topk_idx[:, settings.top_k :] < 0).all():
            padding = (0, settings.top_k - top_k)
            route.topk_idx = torch.nn.functional.pad(route.topk_idx, padding, value=-1)
        received = self._open_step(route, client, x if has_tokens else None, topk_weights)
        if route.row_keys is None:
            route.row_keys = np.unique(make_row_keys(received))
        return route, received

    def combine(self, route: Route, rows: Array) -> torch.Tensor:
        """Adds up `rows`, one per key of `route`, at their tokens' sources."""
        if route.step is None:
            self._open_placeholder_step(route)
        step = self._take_step(route)
        keys = make_row_keys(step[self._rank])
        if not np.array_equal(keys, route.row_keys):
            unknown_keys = np.setdiff1d(keys, route.row_keys)
            if len(unknown_keys) > 0:
                step.cancel()
                raise RankLost(
                    f"rank {self._rank} or rank {unknown_keys[0] >> 32} was lost in the handle's "
                    f"first dispatch, so x lacks {len(unknown_keys)} rows; dispatch without it"
                )
            rows = arrange_rows(rows, route.row_keys, keys)
        self._discard_steps(route.step_index)  # A client's steps complete in order.
        return route.client.combine({self._rank: rows}, step)[self._rank].output

    def _make_room(self, client: Client) -> None:
        self._discard_steps(self._step_count - min(client.settings.window, _MAX_OPEN_STEP_AGE))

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

    def _open_step(
        self, route: Route, client: Client, x: Rows | None, topk_weights: torch.Tensor | None
    ) -> ReceivedTokens:
        if route.step is not None:
            self._take_step(route).cancel()
        route.client = client
        batches = {}
        if x is not None:
            if topk_weights is None:
                topk_weights = torch.zeros(route.topk_idx.shape, dtype=torch.float32)
            x = _widen_scales(x, client.settings.scale_count)
            batches[self._rank] = (x, route.topk_idx, topk_weights)
        with torch.no_grad():
            route.step = client.dispatch(batches)
        route.step_index = self._step_count
        self._open_routes.add(route)
        return route.step[self._rank]

    def _open_placeholder_step(self, route: Route) -> None:
        settings, token_count = route.client.settings, len(route.topk_idx)
        dtype = torch.uint8 if settings.is_fp8 else torch.bfloat16
        x: Rows = torch.zeros(token_count, settings.hidden_size, dtype=dtype)
        if settings.is_fp8:
            x = (x, torch.zeros(token_count, settings.scale_count))
        self._step_count += 1
        self._make_room(route.client)
        self._open_step(route, route.client, x, None)
