"""What the calls of a client return."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from hulmesh import _native
from hulmesh._arrays import Array, Rows, convert_from_numpy
from hulmesh._torch_support import attach_backward_error, run_eagerly
from hulmesh.errors import RankLost


@dataclass(frozen=True, eq=False)
class RankResult:
    """The combined results of one rank."""

    output: Array  # [tokens, hidden] BF16. Refused rows are NaN.
    refused: Array  # [tokens] bool
    refused_experts: Array  # [tokens, top_k] bool: the slots whose expert was unavailable.


@dataclass(frozen=True, eq=False)
class ReceivedTokens:
    """The tokens that one rank received in `dispatch`, sorted by source rank and token index."""

    x: Rows  # [rows, hidden], as dispatched.
    topk_idx: Array  # [rows, top_k] int32 expert ids; -1 in the slots of other ranks.
    topk_weights: Array  # [rows, top_k] float32; 0 in the slots of other ranks.
    source_ranks: Array  # [rows] int32
    token_indexes: Array  # [rows] int32: the index in the source's batch.


@dataclass(frozen=True)
class StepOutcome:
    """The final, recorded decision on a step."""

    step: int
    is_committed: bool
    failure_reason: str
    ranks: list[int]  # The ranks whose results can be fetched.


@dataclass(frozen=True, eq=False)
class OutputFormat:
    """How the results of a call are given to its caller."""

    settings: _native.ClusterSettings
    as_tensor: bool
    gradient_inputs: list[Array] = field(default_factory=list)

    def convert_array(self, array: Any) -> Array:
        return attach_backward_error(
            convert_from_numpy(array, self.as_tensor), self.gradient_inputs
        )


def convert_rank_output(native: _native.RankOutput, output_format: OutputFormat) -> RankResult:
    settings = output_format.settings
    output = np.frombuffer(native.get_output(), np.uint16).reshape(-1, settings.hidden_size)
    mask_bytes = np.frombuffer(native.get_refused_slots(), np.uint8).reshape(-1, 4)
    refused = mask_bytes.view(np.uint32)[:, 0] != 0
    slots = np.unpackbits(mask_bytes, axis=1, count=settings.top_k, bitorder="little").view(bool)
    return RankResult(*map(output_format.convert_array, (output, refused, slots)))


class StepResult(Mapping[int, RankResult]):
    """An acknowledged step. Maps the client's ranks, except the lost ones, to their results.

    `step` is the step number. `lost_ranks` lists the ranks of the group that the step excludes;
    indexing with one of them raises RankLost.
    """

    def __init__(self, native: _native.StepResult, output_format: OutputFormat) -> None:
        self.step = native.step
        self.lost_ranks = native.lost_ranks
        self._conversion = (native, output_format)
        # A process with many ranks pays for the conversion only when it reads a result.
        self._results: dict[int, RankResult | None] = dict.fromkeys(native.get_ranks())

    @run_eagerly
    def __getitem__(self, rank: int) -> RankResult:
        if rank not in self._results and rank in self.lost_ranks:
            raise RankLost(f"rank {rank} was lost in step {self.step}")
        result = self._results[rank]
        if result is None:
            native, output_format = self._conversion
            result = convert_rank_output(native.get_output(rank), output_format)
            self._results[rank] = result
        return result

    def __contains__(self, rank: object) -> bool:
        return rank in self._results

    def __iter__(self) -> Iterator[int]:
        return iter(self._results)

    def __len__(self) -> int:
        return len(self._results)

    def __repr__(self) -> str:
        return f"StepResult(step={self.step}, ranks={list(self)}, lost_ranks={self.lost_ranks})"

    def __getstate__(self) -> dict[str, Any]:
        return {"step": self.step, "lost_ranks": self.lost_ranks, "_results": dict(self)}
