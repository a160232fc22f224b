"""DeepEP's `Buffer` interface on CPU tensors: replace `import deep_ep` with
`from hulmesh import deep_ep`. docs/deep-ep.md lists the differences."""

import contextlib
import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Self

import numpy as np
import torch
from numpy.typing import NDArray

from hulmesh._arrays import Rows, convert_bf16_rows
from hulmesh._buffer_steps import BufferSteps, Route, arrange_rows, make_row_keys, restore_scales
from hulmesh._rank_group import RankGroup
from hulmesh._torch_support import attach_backward_error, run_eagerly, select_gradient_inputs
from hulmesh.errors import InvalidArgument, RankLost, TokensRefused
from hulmesh.results import ReceivedTokens

# Only some ranks of a step get these, so they must not change the number of steps of a call.
_RANK_ERRORS = (TokensRefused, RankLost)
# A float32 is the exact sum of this many BF16 values.
_BF16_PARTS_PER_FLOAT = 3
_MAX_TOP_K = 32

topk_idx_t = torch.int64


class Config:
    """Accepts DeepEP's kernel parameters, which have no effect here."""

    def __init__(self, *parameters: int, **named_parameters: int) -> None:
        pass

    def get_nvl_buffer_size_hint(self, hidden_bytes: int, num_ranks: int) -> int:
        return 0

    def get_rdma_buffer_size_hint(self, hidden_bytes: int, num_ranks: int) -> int:
        return 0


class EventHandle:
    """A completed event: every call has finished when it returns."""

    def current_stream_wait(self) -> None:
        pass


class EventOverlap:
    """Wraps an `EventHandle`. Waiting only runs the registered hook."""

    def __init__(self, event: EventHandle | None = None, extra_tensors: object = None) -> None:
        self.event = event
        self._hooks: list[Callable[[], object]] = []

    def current_stream_wait(self, release_handle: bool = False) -> None:
        while self._hooks:
            self._hooks.pop(0)()

    def register_hook_after_wait(self, hook_after_wait: Callable[[], object]) -> None:
        self._hooks.append(hook_after_wait)

    def __call__(self, release_handle: bool = False) -> Self:
        return self

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.current_stream_wait()


@dataclass(eq=False)
class _Handle:
    route: Route
    padded_row_count: int


def _select_experts(
    is_token_in_rank: torch.Tensor, local_expert_count: int, top_k: int
) -> torch.Tensor:
    """Returns ids that name one expert of each rank of a token. They have more than `top_k` columns
    if a token has more ranks."""
    tokens, ranks = torch.nonzero(is_token_in_rank, as_tuple=True)
    slots = is_token_in_rank.cumsum(dim=1)[tokens, ranks] - 1
    column_count = max(top_k, int(slots.max()) + 1 if len(slots) else 0)
    ids = torch.full((len(is_token_in_rank), column_count), -1)
    ids[tokens, slots] = ranks * local_expert_count
    return ids


def _take_rows(handle: _Handle, received: ReceivedTokens, x: Rows) -> Rows:
    """Returns the received rows in the handle's order, and in the form of this rank's `x`."""
    arrangement = (make_row_keys(received), handle.route.row_keys, handle.padded_row_count)
    if isinstance(received.x, tuple):
        return restore_scales(tuple(arrange_rows(part, *arrangement) for part in received.x), x)
    return arrange_rows(received.x, *arrangement)


def _convert_terms(handle: _Handle, rows: torch.Tensor, name: str) -> NDArray[np.uint16]:
    """Returns one BF16 row per key of `handle`. Raises InvalidArgument."""
    row_count, hidden_size = len(handle.route.row_keys), handle.route.client.settings.hidden_size
    if len(rows) not in (row_count, max(row_count, handle.padded_row_count)):
        raise InvalidArgument(f"{name} has {len(rows)} rows, but dispatch received {row_count}")
    if row_count == 0:
        return np.empty((0, hidden_size), np.uint16)
    return convert_bf16_rows(rows[:row_count], name, None, hidden_size)


def _list_biases(bias: Any, shape: tuple[int, int]) -> list[torch.Tensor]:
    biases = [bias] if bias is None or isinstance(bias, torch.Tensor) else bias
    try:
        return [each.expand(shape) for each in biases if each is not None]
    except RuntimeError as error:
        raise InvalidArgument(f"bias does not fit the shape {list(shape)}: {error}") from None


def _split_weights(weights: torch.Tensor, top_k: int, hidden_size: int) -> torch.Tensor:
    """Returns BF16 rows in which the parts of each float32 weight add up to it exactly."""
    column_count = _BF16_PARTS_PER_FLOAT * top_k
    if weights.shape[1:] != (top_k,) or column_count > hidden_size:
        raise InvalidArgument(
            f"topk_weights has shape {list(weights.shape)}; expected [rows, {top_k}] and "
            f"hidden size {hidden_size} to be at least {column_count}"
        )
    rows = torch.zeros(len(weights), hidden_size, dtype=torch.bfloat16)
    remainder = weights.detach().float()
    for part in rows[:, :column_count].split(top_k, dim=1):
        part.copy_(remainder)
        remainder = (remainder - part).nan_to_num(0, 0, 0)
    return rows


def _join_weights(rows: torch.Tensor, top_k: int) -> torch.Tensor:
    """The inverse of `_split_weights`."""
    parts = rows[:, : _BF16_PARTS_PER_FLOAT * top_k].double()
    return parts.view(len(rows), _BF16_PARTS_PER_FLOAT, top_k).sum(dim=1).float()


class Buffer:
    """Dispatch and combine among the ranks of a `torch.distributed` `group` or an mpi4py `comm`.

    Rank r is machine r and hosts the r-th run of consecutive experts. The cluster is that of
    `state_dir` or the environment variable HULMESH_STATE_DIR. Without either, the buffer starts a
    local cluster for each shape that is dispatched. DeepEP's other arguments have no effect. All
    ranks construct their buffers together.
    """

    num_sms = 20

    def __init__(
        self,
        group: Any,
        num_nvl_bytes: int = 0,
        num_rdma_bytes: int = 0,
        low_latency_mode: bool = False,
        num_qps_per_rank: int = 24,
        allow_nvlink_for_low_latency_mode: bool = True,
        allow_mnnvl: bool = False,
        explicitly_destroy: bool = False,
        enable_shrink: bool = False,
        comm: Any = None,
        *,
        state_dir: str | os.PathLike[str] | None = None,
        timeout: float = 100,
    ) -> None:
        if low_latency_mode:
            raise InvalidArgument(
                "low_latency_mode=True is not supported; use dispatch and combine"
            )
        self._ranks = RankGroup(group, comm)
        self._steps = BufferSteps(self._ranks, state_dir, timeout)
        self._timeout = timeout
        self.group = self._ranks.communicator
        self.rank = self._ranks.rank
        self.group_size = self._ranks.size
        self.explicitly_destroy = explicitly_destroy
        self.enable_shrink = enable_shrink
        self.num_nvl_bytes = num_nvl_bytes
        self.num_rdma_bytes = num_rdma_bytes
        self.low_latency_mode = low_latency_mode

    def destroy(self) -> None:
        """Disconnects. A local cluster stops when all ranks have called this or exited."""
        self._steps.close()

    @staticmethod
    def is_sm90_compiled() -> bool:
        """Callers use this to ask whether FP8 is available."""
        return True

    @staticmethod
    def set_num_sms(new_num_sms: int) -> None:
        Buffer.num_sms = new_num_sms

    @staticmethod
    def capture() -> EventOverlap:
        return EventOverlap(EventHandle())

    @staticmethod
    def get_dispatch_config(num_ranks: int) -> Config:
        return Config()

    @staticmethod
    def get_combine_config(num_ranks: int) -> Config:
        return Config()

    @run_eagerly
    def get_dispatch_layout(
        self,
        topk_idx: torch.Tensor,
        num_experts: int,
        previous_event: EventOverlap | None = None,
        async_finish: bool = False,
        allocate_on_comm_stream: bool = False,
    ) -> tuple[torch.Tensor, None, torch.Tensor, torch.Tensor, EventOverlap]:
        """Returns this rank's tokens per rank [R], None, its tokens per expert [E], whether each
        token goes to each rank [T, R], and an event. Ids outside [0, E) are not counted."""
        local_expert_count = self._ranks.count_local_experts(num_experts)
        # An invalid id is left for dispatch to reject, which also tells the other ranks.
        ids = topk_idx.numpy()
        tokens, slots = np.nonzero((ids >= 0) & (ids < num_experts))
        experts = ids[tokens, slots].astype(np.int64)
        in_rank = np.zeros((len(ids), self.group_size), bool)
        in_rank[tokens, experts // local_expert_count] = True
        is_token_in_rank = torch.from_numpy(in_rank)
        tokens_per_rank = torch.from_numpy(in_rank.sum(axis=0, dtype=np.int32))
        tokens_per_expert = torch.from_numpy(np.bincount(experts, minlength=num_experts)).int()
        return tokens_per_rank, None, tokens_per_expert, is_token_in_rank, EventOverlap()

    @run_eagerly
    def dispatch(
        self,
        x: Rows,
        handle: _Handle | None = None,
        num_tokens_per_rank: torch.Tensor | None = None,
        num_tokens_per_rdma_rank: torch.Tensor | None = None,
        is_token_in_rank: torch.Tensor | None = None,
        num_tokens_per_expert: torch.Tensor | None = None,
        topk_idx: torch.Tensor | None = None,
        topk_weights: torch.Tensor | None = None,
        expert_alignment: int = 1,
        num_worst_tokens: int = 0,
        config: Config | None = None,
        previous_event: EventOverlap | None = None,
        async_finish: bool = False,
        allocate_on_comm_stream: bool = False,
    ) -> tuple[Rows, Any, Any, list[int] | None, _Handle | None, EventOverlap]:
        """Sends each token once to each rank that hosts one of its experts.

        Returns the received rows, ordered by source rank and token; their local expert ids and
        weights, with -1 and 0 in other ranks' slots; the slot count of each local expert; a handle;
        and an event. With `handle`, repeats its routing and returns only rows and an event.
        Without `topk_idx`, `is_token_in_rank` gives the routing, and ids and weights are None.
        """
        gradient_inputs = select_gradient_inputs((x, topk_weights))
        if handle is not None:
            _, received = self._steps.dispatch(x, None, lambda: self._get_route(handle))
            rows = attach_backward_error(_take_rows(handle, received, x), gradient_inputs)
            return rows, None, None, None, None, EventOverlap()

        def create_route() -> Route:
            if num_tokens_per_expert is None or (topk_idx is None and is_token_in_rank is None):
                raise InvalidArgument(
                    "dispatch needs handle, or num_tokens_per_expert and topk_idx or "
                    "is_token_in_rank"
                )
            if expert_alignment < 1:
                raise InvalidArgument(f"{expert_alignment=} is not positive")
            expert_count = len(num_tokens_per_expert)
            local_expert_count = self._ranks.count_local_experts(expert_count)
            if topk_idx is not None:
                return Route(self._steps, expert_count, topk_idx.clone())
            top_k = min(self.group_size, _MAX_TOP_K)
            ids = _select_experts(is_token_in_rank, local_expert_count, top_k)
            return Route(self._steps, expert_count, ids)

        route, received = self._steps.dispatch(
            x, topk_weights, create_route, has_free_width=topk_idx is None
        )
        handle = _Handle(route, num_worst_tokens)
        local_ids = local_weights = None
        if topk_idx is None:
            totals = self._ranks.add_counts(num_tokens_per_expert, self._timeout)
            counts = totals.view(self.group_size, -1)[self.rank].tolist()
        else:
            arrangement = (make_row_keys(received), route.row_keys, num_worst_tokens)
            local_expert_count = route.expert_count // self.group_size
            # NumPy's operators take a tenth of the time of PyTorch's on a few rows.
            ids = arrange_rows(received.topk_idx, *arrangement, -1).numpy().astype(np.int64)
            is_local = ids >= 0
            ids -= is_local * (self.rank * local_expert_count)
            counts = np.bincount(ids[is_local], minlength=local_expert_count).tolist()
            local_ids = torch.from_numpy(ids)
            if topk_weights is not None:
                local_weights = arrange_rows(received.topk_weights, *arrangement)
        aligned_counts = [-(-count // expert_alignment) * expert_alignment for count in counts]
        return (
            attach_backward_error(_take_rows(handle, received, x), gradient_inputs),
            local_ids,
            attach_backward_error(local_weights, gradient_inputs),
            [] if num_worst_tokens > 0 else aligned_counts,
            handle,
            EventOverlap(),
        )

    @run_eagerly
    def combine(
        self,
        x: torch.Tensor,
        handle: _Handle,
        topk_weights: torch.Tensor | None = None,
        bias: torch.Tensor | tuple[torch.Tensor, torch.Tensor] | None = None,
        config: Config | None = None,
        previous_event: EventOverlap | None = None,
        async_finish: bool = False,
        allocate_on_comm_stream: bool = False,
    ) -> tuple[torch.Tensor, torch.Tensor | None, EventOverlap]:
        """Adds up, without weights, the BF16 rows `x` of all ranks at their tokens' sources.

        Returns the sums plus `bias`, the sums of `topk_weights`, and an event. Raises TokensRefused
        if one of this rank's tokens needed a rank that is dead.
        """
        route = self._get_route(handle)
        # A step that only some ranks take would pair up different calls, so all checks come first.
        token_count, top_k = route.topk_idx.shape
        hidden_size = route.client.settings.hidden_size
        rows = _convert_terms(handle, x, "x")
        weight_rows = None
        if topk_weights is not None:
            parts = _split_weights(topk_weights, top_k, hidden_size)
            weight_rows = _convert_terms(handle, parts, "topk_weights")
        addends = _list_biases(bias, (token_count, hidden_size))
        gradient_inputs = select_gradient_inputs((x, topk_weights))

        try:
            combined = attach_backward_error(self._steps.combine(route, rows), gradient_inputs)
        except _RANK_ERRORS:
            if weight_rows is not None:
                with contextlib.suppress(*_RANK_ERRORS):
                    self._steps.combine(route, weight_rows)
            raise
        if addends:
            combined = sum(addends, combined.float()).to(torch.bfloat16)
        weights = None
        if weight_rows is not None:
            weights = _join_weights(self._steps.combine(route, weight_rows), top_k)
        return combined, attach_backward_error(weights, gradient_inputs), EventOverlap()

    def _get_route(self, handle: object) -> Route:
        if not isinstance(handle, _Handle) or handle.route.steps is not self._steps:
            raise InvalidArgument("handle was not returned by this buffer's dispatch")
        return handle.route
