"""Conversions between one row per received token and DeepEP's padded and per-expert layouts."""

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from hulmesh._arrays import Rows
from hulmesh._gradients import record_missing_gradient
from hulmesh._torch_support import needs_gradient
from hulmesh.deep_ep._calls import Handle
from hulmesh.errors import InvalidArgument


def align_counts(counts: Any, alignment: int) -> Any:
    return -(-counts // alignment) * alignment


def pad_rows(rows: Rows, row_count: int, fill_value: int = 0) -> Rows:
    """Returns `rows` with at least `row_count` rows."""
    if isinstance(rows, tuple):
        return tuple(pad_rows(part, row_count) for part in rows)
    if len(rows) >= row_count:
        return rows
    return torch.cat([rows, rows.new_full((row_count - len(rows), *rows.shape[1:]), fill_value)])


def remove_padding(rows: torch.Tensor | None, row_count: int, padded_row_count: int) -> Rows:
    """The inverse of `pad_rows`. Rows of any other count are returned unchanged."""
    is_padded = rows is not None and len(rows) == padded_row_count > row_count
    return rows[:row_count] if rows is not None and is_padded else rows


def convert_to_column_major(scales: torch.Tensor) -> torch.Tensor:
    return scales.mT.contiguous().mT


class ExpandedLayout:
    """One row per local slot, grouped by expert. Expert e begins at `expert_offsets[e]`."""

    def __init__(self, handle: Handle, expert_offsets: NDArray[np.int64], row_count: int) -> None:
        local_ids = handle.local_ids
        self._shape = local_ids.shape
        self.row_count = row_count
        rows, slots = np.nonzero(local_ids >= 0)
        experts = local_ids[rows, slots]
        order = np.argsort(experts, kind="stable")
        sorted_experts = experts[order]
        positions = np.empty_like(order)
        first_indexes = np.searchsorted(sorted_experts, sorted_experts)
        positions[order] = expert_offsets[sorted_experts] + np.arange(len(order)) - first_indexes
        self._used_row_count = int(positions.max(initial=-1)) + 1
        indexes = handle.convert_array(np.stack([rows, slots, positions]), torch.int64)
        self._rows, self._slots, self._positions = indexes

    def get_positions(self) -> torch.Tensor:
        """Returns int32 [received rows, top_k]: the expanded row of each slot, or -1."""
        positions = self._positions.new_full(self._shape, -1, dtype=torch.int32)
        return positions.index_put((self._rows, self._slots), self._positions.int())

    def expand_rows(self, rows: Rows) -> Rows:
        if isinstance(rows, tuple):
            values = self.expand_rows(rows[0].view(torch.uint8)).view(rows[0].dtype)
            if needs_gradient(rows[:1]):  # A view as integers is outside the autograd graph.
                (values,) = record_missing_gradient(rows[:1], [values], "its rows are FP8")
            return values, self.expand_rows(rows[1])
        if rows.is_cpu and self.row_count > 0:
            # Untouched pages of NumPy's zeros need no memory, and most rows can be padding.
            zeros = np.zeros((self.row_count, rows.shape[1] * rows.element_size()), np.uint8)
            expanded = torch.from_numpy(zeros).view(rows.dtype)
        else:
            expanded = rows.new_zeros(self.row_count, rows.shape[1])
        return expanded.index_copy_(0, self._positions, rows[self._rows])

    def expand_weights(self, weights: torch.Tensor) -> torch.Tensor:
        expanded = weights.new_zeros(self.row_count)
        return expanded.index_copy(0, self._positions, weights[self._rows, self._slots])

    def check_rows(self, expanded: torch.Tensor, name: str, dtype: torch.dtype) -> None:
        if len(expanded) < self._used_row_count or expanded.dtype != dtype:
            raise InvalidArgument(
                f"{name} has {len(expanded)} rows of {expanded.dtype}; expected {self.row_count} "
                f"of {dtype}"
            )

    def fold_rows(
        self, expanded: torch.Tensor, weights: torch.Tensor | None = None
    ) -> torch.Tensor:
        """Adds up the slots of each received row in float32, and rounds the sums to BF16."""
        self.check_rows(expanded, "x", torch.bfloat16)
        terms = expanded[self._positions].float()
        if weights is not None:
            terms = terms * weights[self._rows, self._slots, None]
        sums = terms.new_zeros(self._shape[0], terms.shape[1])
        return sums.index_add(0, self._rows, terms).bfloat16()

    def fold_weights(self, expanded: torch.Tensor) -> torch.Tensor:
        self.check_rows(expanded, "topk_weights", torch.float32)
        weights = expanded.new_zeros(self._shape)
        return weights.index_put((self._rows, self._slots), expanded[self._positions])
