"""DeepEP's version 1 `Buffer`."""

import functools
import os
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch

from hulmesh._arrays import Rows
from hulmesh._devices import copy_to_device, copy_to_host
from hulmesh._rank_group import RankGroup
from hulmesh._torch_support import run_eagerly
from hulmesh.deep_ep import _calls
from hulmesh.deep_ep._layouts import align_counts, pad_rows, remove_padding
from hulmesh.deep_ep._steps import BufferSteps, Route
from hulmesh.deep_ep.events import EventOverlap, wait_for_event
from hulmesh.deep_ep.low_latency import LowLatencyCalls
from hulmesh.errors import InvalidArgument

_MAX_TOP_K = 32


class Config:
    """Accepts DeepEP's kernel parameters, which have no effect here."""

    def __init__(self, *parameters: int, **named_parameters: int) -> None:
        pass

    def get_nvl_buffer_size_hint(self, hidden_bytes: int, num_ranks: int) -> int:
        return 0

    def get_rdma_buffer_size_hint(self, hidden_bytes: int, num_ranks: int) -> int:
        return 0


@dataclass(eq=False)
class _Handle:
    _handle: _calls.Handle
    padded_row_count: int

    def __getitem__(self, index: int) -> torch.Tensor:
        """Has the first entry of DeepEP's tuple: [source, rank] int32 with the prefix sums of the
        received rows in this rank's column."""
        ranks = self._handle.steps.ranks
        matrix = np.zeros((ranks.size, ranks.size), np.int32)
        matrix[:, ranks.rank] = self._handle.count_rows().cumsum()
        return (self._handle.convert_array(matrix, torch.int32),)[index]


def _select_experts(
    is_token_in_rank: torch.Tensor, local_expert_count: int, top_k: int
) -> torch.Tensor:
    """Returns ids that name one expert of each rank of a token. They have more than `top_k` columns
    if a token has more ranks."""
    tokens, ranks = torch.nonzero(is_token_in_rank, as_tuple=True)
    slots = is_token_in_rank.cumsum(dim=1)[tokens, ranks] - 1
    column_count = max(top_k, int(slots.max()) + 1 if len(slots) else 0)
    ids = slots.new_full((len(is_token_in_rank), column_count), -1)
    ids[tokens, slots] = ranks * local_expert_count
    return ids


class Buffer(LowLatencyCalls):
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
        """Disconnects, and raises if the step of the last `combine` failed after that returned.

        A local cluster stops when all ranks have called this or exited.
        """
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
        return EventOverlap()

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
        wait_for_event(previous_event)
        # An invalid id or shape is left for dispatch to reject, which also tells the other ranks.
        host_ids, device = copy_to_host(topk_idx)
        ids = host_ids.numpy() if host_ids.ndim == 2 else np.empty((0, 0))
        tokens, slots = np.nonzero((ids >= 0) & (ids < num_experts))
        experts = ids[tokens, slots].astype(np.int64)
        in_rank = np.zeros((len(ids), self.group_size), bool)
        in_rank[tokens, experts // local_expert_count] = True
        is_token_in_rank = torch.from_numpy(in_rank)
        tokens_per_rank = torch.from_numpy(in_rank.sum(axis=0, dtype=np.int32))
        tokens_per_expert = torch.from_numpy(np.bincount(experts, minlength=num_experts)).int()
        layout = copy_to_device((tokens_per_rank, tokens_per_expert, is_token_in_rank), device)
        return layout[0], None, layout[1], layout[2], EventOverlap()

    @run_eagerly
    @_calls.record_errors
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
        and an event. With `handle`, repeats its routing and returns only rows and an event, or
        raises TokensRefused if a lost rank changes the received tokens.
        Without `topk_idx`, `is_token_in_rank` gives the routing, and ids and weights are None.
        """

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
                return Route(expert_count, topk_idx)
            top_k = min(self.group_size, _MAX_TOP_K)
            ids = _select_experts(copy_to_host(is_token_in_rank)[0], local_expert_count, top_k)
            return Route(expert_count, ids, has_free_width=True)

        with self._steps.prepare_dispatch():
            wait_for_event(previous_event)
        inner, rows, weights = _calls.dispatch(self._steps, x, topk_weights, handle, create_route)
        if handle is not None:
            apply_layout = functools.partial(pad_rows, row_count=handle.padded_row_count)
            rows = apply_layout(rows)
            _calls.check_received_rows(inner, rows, apply_layout)
            return rows, None, None, None, None, EventOverlap()
        local_ids = local_weights = None
        if topk_idx is None:
            totals = self._ranks.add_counts(num_tokens_per_expert, self._timeout)
            counts = totals.view(self.group_size, -1)[self.rank].cpu().numpy()
        else:
            counts = inner.count_slots()
            local_ids = pad_rows(
                inner.convert_array(inner.local_ids, torch.int64), num_worst_tokens, -1
            )
            if topk_weights is not None:
                local_weights = pad_rows(weights, num_worst_tokens)
        return (
            pad_rows(rows, num_worst_tokens),
            local_ids,
            local_weights,
            [] if num_worst_tokens > 0 else align_counts(counts, expert_alignment).tolist(),
            _Handle(inner, num_worst_tokens),
            EventOverlap(),
        )

    @run_eagerly
    @_calls.record_errors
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
        inner = _calls.check_handle(self._steps, handle)
        wait_for_event(previous_event)
        counts = (len(inner.local_ids), handle.padded_row_count)
        x, topk_weights = remove_padding(x, *counts), remove_padding(topk_weights, *counts)
        return *_calls.combine(inner, x, topk_weights, bias), EventOverlap()
