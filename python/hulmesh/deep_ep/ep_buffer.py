"""DeepEP's `EPBuffer`, which its version 2.0 calls `ElasticBuffer`."""

import functools
import os
from typing import Any

import numpy as np
import torch

from hulmesh._arrays import Rows
from hulmesh._rank_group import RankGroup
from hulmesh._torch_support import run_eagerly
from hulmesh.deep_ep import _calls
from hulmesh.deep_ep._layouts import (
    ExpandedLayout,
    align_counts,
    convert_to_column_major,
    pad_rows,
    remove_padding,
)
from hulmesh.deep_ep._steps import BufferSteps, Route
from hulmesh.deep_ep.events import EventHandle, EventOverlap, wait_for_event
from hulmesh.errors import InvalidArgument

_SM_COUNT = 4  # DeepEP's minimum.


class EPHandle:
    """The result of `EPBuffer.dispatch` for `combine`, with DeepEP's counts and indexes."""

    def __init__(
        self,
        handle: _calls.Handle,
        topk_idx: torch.Tensor,
        max_token_count: int,
        expert_alignment: int,
        do_expand: bool,
        has_exact_size: bool,
    ) -> None:
        self._handle = handle
        self.topk_idx = topk_idx
        self.do_expand = do_expand
        self.num_experts = handle.route.expert_count
        self.expert_alignment = expert_alignment
        self.num_max_tokens_per_rank = max_token_count
        self.num_sms = _SM_COUNT
        self.dst_buffer_slot_idx = torch.empty(0, dtype=torch.int32)  # There is no such buffer.

        rank_count, (row_count, top_k) = handle.steps.ranks.size, handle.local_ids.shape
        sources, tokens = np.divmod(handle.route.row_keys, 1 << 32)
        counts = handle.count_slots()
        aligned_counts = align_counts(counts, expert_alignment)
        offsets = aligned_counts.cumsum() - aligned_counts
        self.num_recv_tokens = row_count
        self.num_expanded_tokens = int(aligned_counts.sum())
        self.num_recv_tokens_per_expert_list = aligned_counts.tolist() if has_exact_size else []
        if not has_exact_size:
            self.num_recv_tokens = max_token_count * rank_count
            slot_count = self.num_recv_tokens * min(top_k, len(counts))
            self.num_expanded_tokens = max(
                self.num_expanded_tokens,
                int(
                    align_counts(
                        slot_count + (expert_alignment - 1) * len(counts), expert_alignment
                    )
                ),
            )
        self.psum_num_recv_tokens_per_scaleup_rank = handle.convert_array(
            handle.count_rows().cumsum(), torch.int32
        )
        self.psum_num_recv_tokens_per_expert = handle.convert_array(
            offsets + (counts if do_expand else aligned_counts), torch.int32
        )
        self.num_unaligned_recv_tokens_per_expert = handle.convert_array(counts, torch.int32)

        # Per row: the token's index among those of all ranks, its rank, and its expanded rows.
        columns = np.full((row_count, 2 + top_k), -1)
        columns[:, 0], columns[:, 1] = sources * max_token_count + tokens, sources
        metadata = handle.convert_array(columns, torch.int32)
        self._expert_offsets = offsets
        if do_expand:
            metadata[:, 2:] = self._layout.get_positions()
        self.recv_src_metadata = pad_rows(metadata, self.num_recv_tokens, -1)

    @functools.cached_property
    def _layout(self) -> ExpandedLayout:
        return ExpandedLayout(self._handle, self._expert_offsets, self.num_expanded_tokens)


def _add_event(results: tuple[Any, ...], defer_epilogue: bool) -> Any:
    event = EventOverlap()
    if not defer_epilogue:
        return *results, event
    event.register_hook_after_wait(lambda: results)
    return event


class EPBuffer(_calls.LayerCalls):
    """Dispatch and combine among the ranks of `group`, on a cluster as for `Buffer`.

    `num_gpu_timeout_secs` limits each call. The arguments and results are DeepEP's; those that
    select kernels and buffer sizes have no effect.
    """

    def __init__(
        self,
        group: Any,
        num_bytes: int | None = None,
        num_max_tokens_per_rank: int = 0,
        hidden: int = 0,
        num_topk: int = 0,
        use_fp8_dispatch: bool = False,
        *,
        num_gpu_timeout_secs: float = 100,
        state_dir: str | os.PathLike[str] | None = None,
        **kernel_options: object,
    ) -> None:
        ranks = RankGroup(group, None)
        self._steps = BufferSteps(ranks, state_dir, num_gpu_timeout_secs)
        self.group = group
        self.num_bytes = num_bytes or 0
        self.num_max_tokens_per_rank = num_max_tokens_per_rank
        self.num_allocated_qps = 0
        self.rank_idx = self.scaleup_rank_idx = ranks.rank
        self.num_ranks = self.num_scaleup_ranks = self.num_nvlink_ranks = ranks.size
        self.num_scaleout_ranks = self.num_rdma_ranks = 1
        self.scaleout_rank_idx = 0

    def destroy(self) -> None:
        self._steps.close()

    @staticmethod
    def get_buffer_size_hint(*arguments: object, **options: object) -> int:
        return 0

    @staticmethod
    def capture() -> EventHandle:
        return EventHandle()

    def get_logical_domain_size(self) -> tuple[int, int]:
        return 1, self.num_ranks

    get_physical_domain_size = get_logical_domain_size

    def get_theoretical_num_sms(self, *arguments: object, **options: object) -> int:
        return _SM_COUNT

    def get_theoretical_num_qps(self, num_sms: int) -> int:
        return 0

    def barrier(self, *arguments: object, **options: object) -> None:
        self._steps.ranks.gather_objects(None)

    @run_eagerly
    @_calls.record_errors
    def dispatch(
        self,
        x: Rows,
        topk_idx: Any = None,
        topk_weights: torch.Tensor | None = None,
        cumulative_local_expert_recv_stats: torch.Tensor | None = None,
        num_experts: int | None = None,
        num_max_tokens_per_rank: int | None = None,
        expert_alignment: int | None = None,
        *,
        previous_event: EventHandle | None = None,
        handle: EPHandle | None = None,
        do_handle_copy: bool = False,
        do_cpu_sync: bool | None = None,
        do_expand: bool = False,
        use_tma_aligned_col_major_sf: bool = False,
        defer_epilogue: bool = False,
        **kernel_options: object,
    ) -> Any:
        """Returns the received rows, their local ids and weights, a handle and an event.

        With `do_expand` there is one row and weight per local slot, grouped by expert, and no ids.
        With `defer_epilogue`, returns an event whose `current_stream_wait` returns the others.
        With `handle`, raises TokensRefused if a lost rank changes the received tokens.
        """
        with self._steps.prepare_dispatch():
            wait_for_event(previous_event)
            max_token_count = num_max_tokens_per_rank or self.num_max_tokens_per_rank
        alignment = 1 if expert_alignment is None else expert_alignment

        def create_route() -> Route:
            if topk_idx is None or num_experts is None:
                raise InvalidArgument("dispatch needs handle, or topk_idx and num_experts")
            if len(topk_idx) > max_token_count or alignment < 1:
                raise InvalidArgument(
                    f"topk_idx has {len(topk_idx)} rows with num_max_tokens_per_rank="
                    f"{max_token_count} and {expert_alignment=}"
                )
            self._steps.ranks.count_local_experts(num_experts)
            return Route(num_experts, topk_idx)

        inner, rows, weights = _calls.dispatch(self._steps, x, topk_weights, handle, create_route)
        if handle is None:
            has_exact_size = do_cpu_sync is None or bool(do_cpu_sync)
            handle_ids = topk_idx.clone() if do_handle_copy else topk_idx
            handle = EPHandle(
                inner, handle_ids, max_token_count, alignment, do_expand, has_exact_size
            )
        if cumulative_local_expert_recv_stats is not None:
            cumulative_local_expert_recv_stats += handle.num_unaligned_recv_tokens_per_expert
        apply_layout: Any
        if do_expand:
            apply_layout = handle._layout.expand_rows
            ids, weights = None, handle._layout.expand_weights(weights)
        else:
            apply_layout = functools.partial(pad_rows, row_count=handle.num_recv_tokens)
            ids = apply_layout(inner.convert_array(inner.local_ids, torch.int64), fill_value=-1)
            weights = apply_layout(weights)
        rows = apply_layout(rows)
        if use_tma_aligned_col_major_sf and isinstance(rows, tuple):
            rows = (rows[0], convert_to_column_major(rows[1]))
        _calls.check_received_rows(inner, rows, apply_layout)
        results = (rows, ids, None if topk_weights is None else weights, handle)
        return _add_event(results, defer_epilogue)

    @run_eagerly
    @_calls.record_errors
    def combine(
        self,
        x: torch.Tensor,
        handle: EPHandle,
        topk_weights: torch.Tensor | None = None,
        bias: torch.Tensor | tuple[torch.Tensor, torch.Tensor] | None = None,
        *,
        previous_event: EventHandle | None = None,
        defer_epilogue: bool = False,
        use_fp32_output: bool = False,
        **kernel_options: object,
    ) -> Any:
        """Returns the sums of `x` plus `bias`, those of `topk_weights`, and an event."""
        inner = _calls.check_handle(self._steps, handle)
        wait_for_event(previous_event)
        if not handle.do_expand:
            counts = (len(inner.local_ids), handle.num_recv_tokens)
            x, topk_weights = remove_padding(x, *counts), remove_padding(topk_weights, *counts)
        else:
            x = handle._layout.fold_rows(x)
            if topk_weights is not None:
                topk_weights = handle._layout.fold_weights(topk_weights)
        dtype = torch.float32 if use_fp32_output else torch.bfloat16
        return _add_event(_calls.combine(inner, x, topk_weights, bias, dtype), defer_epilogue)
