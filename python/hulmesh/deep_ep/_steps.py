"""Maps DeepEP's independent dispatch and combine calls to Hulmesh's two-call steps.

A dispatch opens a step, and the first combine of its route completes it. Any other combine first
dispatches placeholder rows, since sums return only along the trees of a dispatch. A rank that omits
such a combine takes one step less than the others, so each step has a label, and labels ascend. If
they differ, the call with the smallest raises and the others are repeated in the next step, also if
they come after its timeout. After a join all callers restart at a common point, and so do the
labels.
"""

import contextlib
import os
import weakref
from collections.abc import Callable, Iterator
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
from hulmesh.deep_ep._position import CallPosition
from hulmesh.errors import (
    Error,
    FailureReason,
    InvalidArgument,
    RankLost,
    StepFailed,
    TokensRefused,
)
from hulmesh.results import ReceivedTokens
from hulmesh.steps import DispatchHandle, PendingStep

_Result = TypeVar("_Result")

# An open step delays the acknowledgement of all later ones, so it is discarded after this many.
_MAX_OPEN_STEP_AGE = 8


@dataclass(eq=False)
class Route:
    """The destinations of a dispatch's tokens, and its step if that still waits for a combine."""

    expert_count: int
    topk_idx: torch.Tensor
    has_free_width: bool = False  # Whether `topk_idx` adopts the cluster's number of columns.
    client: Any = None
    number: int = 0  # Positive after the first dispatch.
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


def _is_rejection(error: InvalidArgument | StepFailed, label: int) -> bool:
    """Returns whether this rank or another has made the dispatch of `label` invalid."""
    return isinstance(error, InvalidArgument) or (
        error.reason == FailureReason.REJECTED and error.minimum_label == label
    )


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
        self.position = CallPosition(ranks.size)
        self._step_count = 0
        # Each client's latest step whose combine has returned, with its index, unless a call has
        # raised a failure since. It fails if an earlier one does.
        self._returned_combines: dict[Client, tuple[int, PendingStep]] = {}
        # Dropping a route discards its step.
        self._open_routes: weakref.WeakSet[Route] = weakref.WeakSet()

    def close(self) -> None:
        """Raises if the step of a combine that has returned fails, and no call has reported it."""
        clusters, self._clusters = self._clusters, None
        if clusters is None:
            return
        self._discard_steps(self._step_count)
        try:
            while self._returned_combines:
                _, (_, pending) = self._returned_combines.popitem()
                with contextlib.suppress(TokensRefused):
                    # Indexing raises RankLost if the step has committed without this rank.
                    pending.result()[self.ranks.rank]
        finally:
            # The other steps are dispatches without a combine, which have no result.
            with contextlib.suppress(StepFailed, RankLost):
                clusters.close()

    @contextlib.contextmanager
    def prepare_dispatch(self) -> Iterator[None]:
        """An exception in the block counts as an invalid dispatch, which fails the other ranks'."""
        try:
            yield
        except Exception as error:
            if self._clusters is not None:
                self.position.mark_error_as_shared()
                self._reject_dispatch(None, self._count_dispatch(), error)
            raise

    def dispatch(
        self, x: Rows, topk_weights: torch.Tensor | None, get_route: Callable[[], Route]
    ) -> tuple[Route, ReceivedTokens]:
        """Opens a step. An exception of `get_route` fails that step for the other ranks."""
        if self._clusters is None:
            raise Error("the buffer is destroyed")
        with self.prepare_dispatch():
            route = get_route()
        # A rank may omit a repetition, such as that of a backward pass, so it is not counted.
        is_new = route.row_keys is None
        label = self._count_dispatch() if is_new else self._make_label(route)
        try:
            self.position.check_dispatch()
        except InvalidArgument:
            self._replace_dispatch()
            raise
        client = None
        try:
            values = x[0] if isinstance(x, tuple | list) else x
            shape = Shape(route.expert_count, route.topk_idx.shape[-1], values.shape[-1])
            has_tokens = len(values) > 0 or route.topk_idx.numel() > 0
            number = self.position.get_step_number()
            client = self._clusters.select_client(number, shape, has_tokens)
            batches = self._make_batches(route, client, x, topk_weights, has_tokens)
        except StepFailed as failure:
            self._handle_failure(client, failure)
            raise
        except Exception as error:
            if is_new:
                self.position.mark_error_as_shared()
            self._reject_dispatch(client, label, error)
            raise
        route.client = client
        try:
            received = self._open_step(route, batches, label)
        except (InvalidArgument, StepFailed) as error:
            if is_new and _is_rejection(error, label):
                self.position.mark_error_as_shared()
            raise
        if is_new:
            route.number = self.position.get_route_number()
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
            with self._detect_restart():
                pending = route.client.submit_combine({rank: rows}, step)
                output = pending.get_outputs()[rank].output
        except StepFailed as failure:
            self._handle_failure(route.client, failure)
            raise
        except TokensRefused:
            self._record_combine(route, pending)  # The caller gets the other sums.
            raise
        self._record_combine(route, pending)
        return output

    def dispatch_placeholders(
        self, route: Route, topk_weights: torch.Tensor | None
    ) -> ReceivedTokens:
        """Opens a step for a combine, with the smallest rows."""
        label = self._make_label(route)
        self._renew_client(route)
        token_count, hidden_size = len(route.topk_idx), route.client.settings.hidden_size
        x = _make_zero_rows(token_count, hidden_size, is_fp8=True)
        batches = self._make_batches(route, route.client, x, topk_weights, token_count > 0)
        return self._open_step(route, batches, label)

    def reject_step(self, route: Route, reason: str) -> None:
        self._discard_steps(self._step_count)
        label = self._make_label(route)
        if self._clusters is not None:
            with contextlib.suppress(Error):  # The next call raises a join.
                self._clusters.renew_client(route.client).reject_step(reason, label=label)

    def take_empty_step(self, route: Route) -> list[int]:
        """Waits for the acknowledgement of all steps, and returns the lost ranks."""
        self._discard_steps(self._step_count)
        label = self._make_label(route)
        self._renew_client(route)
        return self._take_labeled_step(route.client, route.client.exchange, {}, label).lost_ranks

    def _renew_client(self, route: Route) -> None:
        if self._clusters is None:
            return
        try:
            route.client = self._clusters.renew_client(route.client)
        except StepFailed as failure:
            self._handle_failure(route.client, failure)
            raise

    @contextlib.contextmanager
    def _detect_restart(self) -> Iterator[None]:
        """A step loses the ranks that have restarted, so the join replaces its result or error."""
        try:
            yield
        except Error:
            self._check_restart()
            raise
        self._check_restart()

    def _check_restart(self) -> None:
        if self._clusters is not None:
            self._clusters.check_restart()

    def _record_combine(self, route: Route, pending: PendingStep) -> None:
        latest = self._returned_combines.get(route.client)
        if latest is None or latest[0] < route.step_index:
            self._returned_combines[route.client] = (route.step_index, pending)

    def _count_dispatch(self) -> int:
        """Returns the label of a new route's dispatch."""
        self._step_count += 1
        self.position.count_dispatch()
        return self.position.get_dispatch_label()

    def _reject_dispatch(self, client: Client | None, label: int, error: Exception) -> None:
        assert self._clusters is not None
        self._discard_steps(self._step_count)
        with contextlib.suppress(Error):
            number = self.position.get_step_number()
            client = client or self._clusters.select_client(number, None, False)
            client.reject_step(f"rank {self.ranks.rank}: {error}", label=label)

    def _replace_dispatch(self) -> None:
        """Takes an empty step, which fails the other ranks' dispatch. Unlike a rejected step, it
        raises a join, after which this rank may dispatch again."""
        assert self._clusters is not None
        self._discard_steps(self._step_count)
        try:
            try:
                client = self._clusters.select_client(self.position.get_step_number(), None, False)
            except StepFailed as failure:
                self._handle_failure(None, failure)
                raise
            self._take_labeled_step(client, client.exchange, {}, self.position.label)
        except Error as error:
            if isinstance(error, StepFailed) and error.reason == FailureReason.JOIN:
                raise error from None

    def _make_label(self, route: Route) -> int:
        self._step_count += 1
        self.position.count_step()
        return self.position.label | route.number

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
            step = self._take_labeled_step(route.client, route.client.dispatch, batches, label)
        route.step, route.step_index = step, self._step_count
        self._open_routes.add(route)
        return step[self.ranks.rank]

    def _take_labeled_step(
        self, client: Client, call: Callable[..., _Result], batches: object, label: int
    ) -> _Result:
        while True:
            try:
                with self._detect_restart():
                    return call(batches, label=label)
            except StepFailed as failure:
                if self._is_skipped_step(client, failure, label):
                    self._discard_steps(self._step_count)
                    continue
                self._handle_failure(client, failure)
                if failure.reason != FailureReason.MISMATCH:
                    raise
                raise StepFailed(
                    f"{failure}; another rank has skipped or reordered this call and does not "
                    "raise, so continue with the next layer and do not restart",
                    *failure.args[1:],
                ) from None
            except Error:
                self._discard_steps(self._step_count)
                raise

    def _is_skipped_step(self, client: Client, failure: StepFailed, label: int) -> bool:
        """Returns whether `failure` is that of a call before `label` that this rank has omitted."""
        has_one_label = failure.reason in (FailureReason.TIMEOUT, FailureReason.REJECTED)
        if not has_one_label or not 0 < failure.minimum_label < label:
            return failure.reason == FailureReason.MISMATCH and failure.minimum_label < label
        # The failure may also be the only report on a combine that has returned.
        try:
            if client in self._returned_combines:
                self._returned_combines[client][1].result()
        except Error as error:
            return isinstance(error, TokensRefused)
        return True

    def _handle_failure(self, client: Client | None, failure: StepFailed) -> None:
        """For a failure that the caller gets."""
        # A job resumes after a failure only when its earlier steps have ended.
        self._discard_steps(self._step_count)
        if client is not None:
            self._returned_combines.pop(client, None)
        if failure.reason == FailureReason.JOIN and self._clusters is not None:
            self.position.restart()
            if self._clusters.restart_numbers():
                self._returned_combines.clear()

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
