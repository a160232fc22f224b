"""The low-latency calls of DeepEP's `Buffer`."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch

from hulmesh import _gradients
from hulmesh._arrays import Rows
from hulmesh._devices import copy_to_device, copy_to_host
from hulmesh._row_keys import arrange_rows, make_row_keys
from hulmesh._torch_support import needs_gradient, run_eagerly
from hulmesh.deep_ep import _calls
from hulmesh.deep_ep._layouts import ExpandedLayout, convert_to_column_major
from hulmesh.deep_ep._steps import Route
from hulmesh.deep_ep.events import EventOverlap
from hulmesh.errors import InvalidArgument
from hulmesh.reference import FP8_BLOCK_SIZE

_MAX_FP8_VALUE = 448
_MIN_BLOCK_MAGNITUDE = 1e-4
_FLOAT_MANTISSA_BITS = 23


@dataclass(eq=False)
class LowLatencyHandle:
    _handle: _calls.Handle
    layout: ExpandedLayout
    shape: tuple[int, int, int]  # Local experts, rows per expert, hidden size.
    combine_buffer: torch.Tensor | None = None

    def __getitem__(self, index: int) -> torch.Tensor:
        """Has the first two entries of DeepEP's tuple: each row's index in its source's batch, and
        [local expert, source] int64 with the first row above bit 32 and the count below."""
        handle = self._handle
        sources, tokens = np.divmod(handle.route.row_keys, 1 << 32)
        token_indexes = self.layout.expand_rows(handle.convert_array(tokens[:, None], torch.int32))
        rows, slots = np.nonzero(handle.local_ids >= 0)
        counts = np.zeros((self.shape[0], handle.steps.ranks.size), np.int64)
        np.add.at(counts, (handle.local_ids[rows, slots], sources[rows]), 1)
        ranges = handle.convert_array((counts.cumsum(axis=1) - counts) << 32 | counts, torch.int64)
        return (token_indexes.view(self.shape[:2]), ranges)[index]


def _quantize_rows(x: torch.Tensor, has_power_of_two_scales: bool) -> Rows:
    blocks = x.float().view(len(x), x.shape[1] // FP8_BLOCK_SIZE, FP8_BLOCK_SIZE)
    scales = blocks.abs().amax(dim=2).clamp(min=_MIN_BLOCK_MAGNITUDE) / _MAX_FP8_VALUE
    if has_power_of_two_scales:
        mantissas, exponents = torch.frexp(scales)
        scales = torch.ldexp(torch.ones_like(scales), exponents - (mantissas == 0.5).int())
    return (blocks / scales[..., None]).to(torch.float8_e4m3fn).view(x.shape), scales


def _pack_exponents(scales: torch.Tensor) -> torch.Tensor:
    """Returns the exponent bytes of `scales`, four to an int32."""
    exponents = (scales.view(torch.int32) >> _FLOAT_MANTISSA_BITS).to(torch.uint8)
    return torch.nn.functional.pad(exponents, (0, -scales.shape[1] % 4)).view(torch.int32)


def _make_event_and_hook(has_hook: bool) -> tuple[EventOverlap, Callable[[], None] | None]:
    event = EventOverlap()
    return event, event.event.current_stream_wait if has_hook else None


class LowLatencyCalls(_calls.LayerCalls):
    """A base class of `Buffer`."""

    @staticmethod
    def get_low_latency_rdma_size_hint(
        num_max_dispatch_tokens_per_rank: int, hidden: int, num_ranks: int, num_experts: int
    ) -> int:
        return 0

    def clean_low_latency_buffer(
        self, num_max_dispatch_tokens_per_rank: int, hidden: int, num_experts: int
    ) -> None:
        pass

    @run_eagerly
    @_calls.record_errors
    def low_latency_dispatch(
        self,
        x: torch.Tensor,
        topk_idx: torch.Tensor,
        num_max_dispatch_tokens_per_rank: int,
        num_experts: int,
        cumulative_local_expert_recv_stats: torch.Tensor | None = None,
        dispatch_wait_recv_cost_stats: torch.Tensor | None = None,
        use_fp8: bool = True,
        round_scale: bool = False,
        use_ue8m0: bool = False,
        async_finish: bool = False,
        return_recv_hook: bool = False,
    ) -> tuple[Rows, torch.Tensor, LowLatencyHandle, EventOverlap, Any]:
        """Returns rows [local experts, ranks * num_max_dispatch_tokens_per_rank, hidden], the count
        of valid rows of each expert, a handle, an event and a hook. With `use_fp8`, the rows are
        quantized and paired with scales."""
        ranks = self._steps.ranks
        with self._steps.prepare_dispatch():
            if not isinstance(x, torch.Tensor):
                raise InvalidArgument(f"x is a {type(x).__name__}; expected a bfloat16 tensor")
            is_quantized = use_fp8 and x.dtype == torch.bfloat16 and x.ndim == 2
            is_quantized = is_quantized and x.shape[1] % FP8_BLOCK_SIZE == 0
            sent = _quantize_rows(x.contiguous(), round_scale) if is_quantized else x

        def create_route() -> Route:
            ranks.count_local_experts(num_experts)
            if len(x) > num_max_dispatch_tokens_per_rank:
                raise InvalidArgument(
                    f"x has {len(x)} rows, more than {num_max_dispatch_tokens_per_rank=}"
                )
            if use_fp8 and not is_quantized:
                raise InvalidArgument(
                    f"x has shape {list(x.shape)} and dtype {x.dtype}; use_fp8 needs bfloat16 rows "
                    f"whose size is a multiple of {FP8_BLOCK_SIZE}"
                )
            if use_ue8m0 and not round_scale:
                raise InvalidArgument("use_ue8m0 needs round_scale")
            return Route(num_experts, topk_idx)

        inner, rows, _ = _calls.dispatch(self._steps, sent, None, None, create_route)
        counts = inner.count_slots()
        capacity = num_max_dispatch_tokens_per_rank * ranks.size
        if counts.max() > capacity:
            raise InvalidArgument(
                f"local expert {counts.argmax()} received {counts.max()} rows, more than "
                f"{ranks.size} times {num_max_dispatch_tokens_per_rank=}"
            )
        offsets = np.arange(len(counts)) * capacity
        layout = ExpandedLayout(inner, offsets, len(counts) * capacity)
        shape = (len(counts), capacity, inner.route.client.settings.hidden_size)
        if isinstance(rows, tuple):
            values, scales = layout.expand_rows(
                (rows[0], _pack_exponents(rows[1]) if use_ue8m0 else rows[1])
            )
            rows = values.view(shape), convert_to_column_major(scales.unflatten(0, shape[:2]))
        else:
            rows = layout.expand_rows(rows).view(shape)
        expert_counts = inner.convert_array(counts, torch.int32)
        if cumulative_local_expert_recv_stats is not None:
            cumulative_local_expert_recv_stats += expert_counts
        handle = LowLatencyHandle(inner, layout, shape)
        return rows, expert_counts, handle, *_make_event_and_hook(return_recv_hook)

    @run_eagerly
    @_calls.record_errors
    def low_latency_combine(
        self,
        x: torch.Tensor,
        topk_idx: torch.Tensor,
        topk_weights: torch.Tensor,
        handle: LowLatencyHandle,
        use_logfmt: bool = False,
        zero_copy: bool = False,
        async_finish: bool = False,
        return_recv_hook: bool = False,
        out: torch.Tensor | None = None,
        combine_wait_recv_cost_stats: torch.Tensor | None = None,
    ) -> tuple[torch.Tensor, EventOverlap, Any]:
        """Returns the weighted sums of the experts' rows `x`, an event and a hook."""
        inner = _calls.check_handle(self._steps, handle)
        route = inner.route
        if zero_copy and handle.combine_buffer is not None:
            x = handle.combine_buffer
        if x.shape != handle.shape or x.dtype != torch.bfloat16:
            raise InvalidArgument(
                f"x has shape {list(x.shape)} and dtype {x.dtype}; expected {list(handle.shape)} "
                "and bfloat16"
            )
        (topk_idx, host_weights), _ = copy_to_host((topk_idx, topk_weights))
        if len(topk_idx) + len(route.topk_idx) > 0 and (
            topk_weights.shape != route.topk_idx.shape or not torch.equal(topk_idx, route.topk_idx)
        ):
            raise InvalidArgument("topk_idx or the shape of topk_weights is not that of dispatch")
        has_gradient = needs_gradient((x, topk_weights))
        with torch.no_grad(), _calls.move_refusal(inner.device):
            # Relays add up weighted rows, so the weights first travel to the experts' ranks.
            received = self._steps.dispatch_placeholders(route, host_weights)
            weights = arrange_rows(received.topk_weights, make_row_keys(received), route.row_keys)
            rows = handle.layout.fold_rows(x.flatten(0, 1), copy_to_device(weights, inner.device))
            combined = self._steps.combine(route, copy_to_host(rows)[0])
            combined = copy_to_device(combined, inner.device)
        if has_gradient:
            reason = "it is low_latency_combine"
            (combined,) = _gradients.record_missing_gradient([x, topk_weights], [combined], reason)
        output = combined if out is None else out.copy_(combined)
        return output, *_make_event_and_hook(return_recv_hook)

    def get_next_low_latency_combine_buffer(self, handle: LowLatencyHandle) -> torch.Tensor:
        """Returns the rows that `low_latency_combine(zero_copy=True)` reads in place of its `x`."""
        if handle.combine_buffer is None:
            handle.combine_buffer = torch.empty(
                handle.shape, dtype=torch.bfloat16, device=handle._handle.device
            )
        return handle.combine_buffer
