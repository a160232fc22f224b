"""DeepEP's `Buffer` interface on CPU tensors: replace `import deep_ep` with
`from hulmesh import deep_ep`. docs/deep-ep.md lists the differences."""

import contextlib
import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Self, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray

from hulmesh._arrays import Array, Rows, convert_bf16_rows, convert_from_numpy, convert_to_numpy
from hulmesh._rank_group import RankGroup
from hulmesh.client import Client
from hulmesh.errors import InvalidArgument, RankLost, TokensRefused
from hulmesh.results import ReceivedTokens
from hulmesh.steps import DispatchHandle

# Per received row, ascending: its source rank in the high bits and its token index in the low bits.
_RowKeys: TypeAlias = NDArray[np.int64]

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
    """The routing of a dispatch, and its step if that still waits for a combine."""

    buffer: "Buffer"
    expert_count: int
    topk_idx: torch.Tensor
    client: Client
    padded_row_count: int
    step: DispatchHandle | None = None
    row_keys: Any = None  # Of the caller's rows: the distinct ones of the first dispatch.


def _make_row_keys(received: ReceivedTokens) -> _RowKeys:
    return received.source_ranks.numpy().astype(np.int64) << 32 | received.token_indexes.numpy()


def _arrange_rows(
    rows: Array, keys: _RowKeys, output_keys: _RowKeys, min_row_count: int = 0, fill_value: int = 0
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


def _restore_scales(rows: Rows, x: Rows) -> Rows:
    """Undoes `_widen_scales(x)` on the received `rows`."""
    if not isinstance(x, tuple):
        return rows
    scales = rows[1][:, : x[1].shape[1]].contiguous()
    return rows[0], scales.view(torch.int32) if x[1].dtype == torch.int32 else scales


def _select_experts(
    is_token_in_rank: torch.Tensor, local_expert_count: int, top_k: int
) -> torch.Tensor:
    """Returns ids that name one expert of each rank of a token. They have more than `top_k` columns
    if a token has more ranks, which the client rejects for the whole group."""
    tokens, ranks = torch.nonzero(is_token_in_rank, as_tuple=True)
    slots = is_token_in_rank.cumsum(dim=1)[tokens, ranks] - 1
    column_count = max(top_k, int(slots.max()) + 1 if len(slots) else 0)
    ids = torch.full((len(is_token_in_rank), column_count), -1)
    ids[tokens, slots] = ranks * local_expert_count
    return ids


def _take_rows(handle: _Handle, received: ReceivedTokens, x: Rows) -> Rows:
    """Returns the received rows in the handle's order, and in the form of this rank's `x`."""
    arrangement = (_make_row_keys(received), handle.row_keys, handle.padded_row_count)
    if isinstance(received.x, tuple):
        return _restore_scales(tuple(_arrange_rows(part, *arrangement) for part in received.x), x)
    return _arrange_rows(received.x, *arrangement)


def _convert_terms(handle: _Handle, rows: torch.Tensor, name: str) -> NDArray[np.uint16]:
    """Returns one BF16 row per key of `handle`. Raises InvalidArgument."""
    row_count = len(handle.row_keys)
    if len(rows) not in (row_count, max(row_count, handle.padded_row_count)):
        raise InvalidArgument(f"{name} has {len(rows)} rows, but dispatch received {row_count}")
    return convert_bf16_rows(rows[:row_count], name, None, handle.client.settings.hidden_size)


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
    `state_dir` or the environment variable HULMESH_STATE_DIR. Without either, rank 0 starts a local
    cluster for each shape that is dispatched. DeepEP's other arguments have no effect.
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
        self._ranks = RankGroup(group, comm, state_dir, timeout)
        self.group = self._ranks.communicator
        self.rank = self._ranks.rank
        self.group_size = self._ranks.size
        self.explicitly_destroy = explicitly_destroy
        self.enable_shrink = enable_shrink
        self.num_nvl_bytes = num_nvl_bytes
        self.num_rdma_bytes = num_rdma_bytes
        self.low_latency_mode = low_latency_mode
        self._open_handles: list[_Handle] = []  # Those with a step, oldest first.

    def destroy(self) -> None:
        """Disconnects. A local cluster stops when all ranks have called this or exited."""
        self._open_handles.clear()
        self._ranks.close()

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
        if handle is not None:
            self._check_handle(handle)
            received = self._start_step(handle, x, None)
            return _take_rows(handle, received, x), None, None, None, None, EventOverlap()
        routing = is_token_in_rank if topk_idx is None else topk_idx
        if routing is None or num_tokens_per_expert is None:
            raise InvalidArgument(
                "dispatch needs handle, or num_tokens_per_expert and topk_idx or is_token_in_rank"
            )

        expert_count = len(num_tokens_per_expert)
        local_expert_count = self._ranks.count_local_experts(expert_count)
        top_k = min(self.group_size, _MAX_TOP_K) if topk_idx is None else topk_idx.shape[-1]
        client = self._ranks.get_client(expert_count, top_k, x)
        if topk_idx is None:
            ids = _select_experts(routing, local_expert_count, client.settings.top_k)
        else:
            ids = topk_idx.clone()
        handle = _Handle(self, expert_count, ids, client, num_worst_tokens)
        received = self._start_step(handle, x, topk_weights)
        keys = _make_row_keys(received)
        handle.row_keys = np.unique(keys)
        arrangement = (keys, handle.row_keys, num_worst_tokens)
        local_ids = local_weights = None
        if topk_idx is None:
            totals = torch.tensor(self._ranks.gather_objects(num_tokens_per_expert.tolist())).sum(
                dim=0
            )
            counts = totals.view(self.group_size, -1)[self.rank].tolist()
        else:
            # NumPy's operators take a tenth of the time of PyTorch's on a few rows.
            received_ids = (
                _arrange_rows(received.topk_idx, *arrangement, -1).numpy().astype(np.int64)
            )
            is_local = received_ids >= 0
            received_ids -= is_local * (self.rank * local_expert_count)
            counts = np.bincount(received_ids[is_local], minlength=local_expert_count).tolist()
            local_ids = torch.from_numpy(received_ids)
            if topk_weights is not None:
                local_weights = _arrange_rows(received.topk_weights, *arrangement)
        aligned_counts = [-(-count // expert_alignment) * expert_alignment for count in counts]
        return (
            _take_rows(handle, received, x),
            local_ids,
            local_weights,
            [] if num_worst_tokens > 0 else aligned_counts,
            handle,
            EventOverlap(),
        )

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
        self._check_handle(handle)
        # A step that only some ranks take would pair up different calls, so all checks come first.
        hidden_size = handle.client.settings.hidden_size
        rows = _convert_terms(handle, x, "x")
        weight_rows = None
        if topk_weights is not None:
            parts = _split_weights(topk_weights, handle.topk_idx.shape[1], hidden_size)
            weight_rows = _convert_terms(handle, parts, "topk_weights")
        addends = _list_biases(bias, (len(handle.topk_idx), hidden_size))

        try:
            combined = self._finish_step(handle, rows)
        except _RANK_ERRORS:
            if weight_rows is not None:
                with contextlib.suppress(*_RANK_ERRORS):
                    self._finish_step(handle, weight_rows)
            raise
        if addends:
            combined = sum(addends, combined.float()).to(torch.bfloat16)
        weights = None
        if weight_rows is not None:
            weights = _join_weights(
                self._finish_step(handle, weight_rows), handle.topk_idx.shape[1]
            )
        return combined, weights, EventOverlap()

    def _check_handle(self, handle: object) -> None:
        if not isinstance(handle, _Handle) or handle.buffer is not self:
            raise InvalidArgument("handle was not returned by this buffer's dispatch")

    def _list_open_handles(self, client: Client) -> list[_Handle]:
        return [handle for handle in self._open_handles if handle.client is client]

    def _discard_steps(self, handles: list[_Handle]) -> None:
        """Ends the steps of `handles` with zeros. A later combine then starts a new step."""
        for handle in handles:
            assert handle.step is not None
            shape = (len(handle.step[self.rank].topk_idx), handle.client.settings.hidden_size)
            with contextlib.suppress(*_RANK_ERRORS):
                self._combine_rows(handle, np.zeros(shape, np.uint16))

    def _start_step(
        self, handle: _Handle, x: Rows, topk_weights: torch.Tensor | None
    ) -> ReceivedTokens:
        if topk_weights is None:
            topk_weights = torch.zeros(handle.topk_idx.shape, dtype=torch.float32)
        if handle.step is not None:
            self._discard_steps([handle])
        top_k = handle.client.settings.top_k
        client = handle.client = self._ranks.get_client(handle.expert_count, top_k, x)
        open_handles = self._list_open_handles(client)
        if len(open_handles) == client.settings.window:
            self._discard_steps(open_handles[:1])
        x = _widen_scales(x, client.settings.scale_count)
        handle.step = client.dispatch({self.rank: (x, handle.topk_idx, topk_weights)})
        self._open_handles.append(handle)
        return handle.step[self.rank]

    def _start_placeholder_step(self, handle: _Handle) -> None:
        """Dispatches zeros, since sums return only along the trees of a dispatch."""
        settings, token_count = handle.client.settings, len(handle.topk_idx)
        dtype = torch.uint8 if settings.is_fp8 else torch.bfloat16
        x: Rows = torch.zeros(token_count, settings.hidden_size, dtype=dtype)
        if settings.is_fp8:
            x = (x, torch.zeros(token_count, settings.scale_count))
        self._start_step(handle, x, None)

    def _finish_step(self, handle: _Handle, rows: Array) -> torch.Tensor:
        if handle.step is None:
            self._start_placeholder_step(handle)
        assert handle.step is not None
        keys = _make_row_keys(handle.step[self.rank])
        if not np.array_equal(keys, handle.row_keys):
            unknown_keys = np.setdiff1d(keys, handle.row_keys)
            if len(unknown_keys) > 0:
                self._take_step(handle).cancel()
                raise RankLost(
                    f"rank {self.rank} or rank {unknown_keys[0] >> 32} was lost in the handle's "
                    f"first dispatch, so x lacks {len(unknown_keys)} rows; dispatch without it"
                )
        return self._combine_rows(handle, _arrange_rows(rows, handle.row_keys, keys))

    def _combine_rows(self, handle: _Handle, rows: Array) -> torch.Tensor:
        return handle.client.combine({self.rank: rows}, self._take_step(handle))[self.rank].output

    def _take_step(self, handle: _Handle) -> DispatchHandle:
        # A client's steps complete in order.
        open_handles = self._list_open_handles(handle.client)
        self._discard_steps(open_handles[: open_handles.index(handle)])
        step, handle.step = handle.step, None
        assert step is not None
        self._open_handles.remove(handle)
        return step
