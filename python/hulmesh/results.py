"""What the calls of a client return."""

import functools
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeAlias, TypeVar, cast

import numpy as np

from hulmesh import _native
from hulmesh._arrays import Array, Rows, convert_from_numpy, view_bf16_rows
from hulmesh._devices import Device, copy_to_device
from hulmesh._torch_support import run_eagerly
from hulmesh.errors import FailureReason, RankLost, TokensRefused

_Result = TypeVar("_Result")
# Makes the outputs of all ranks differentiable.
GradientRecorder: TypeAlias = Callable[[dict[int, "RankResult"]], None]


class OutputFormat(NamedTuple):
    """How the results of a call are given to its caller."""

    settings: _native.ClusterSettings
    as_tensor: bool
    record_gradient: GradientRecorder | None = None
    devices: Mapping[int, Device] | None = None  # By rank; None if all results stay on the host.


class RankResult:
    """The combined results of one rank. `output` is [tokens, hidden] BF16; refused rows are NaN."""

    def __init__(self, native: _native.RankOutput, output_format: OutputFormat) -> None:
        settings, self._as_tensor = output_format.settings, output_format.as_tensor
        self._device: Device = None
        self.output = view_bf16_rows(native.get_output(), settings.hidden_size, self._as_tensor)
        self._masks = native.get_refused_slots()
        self._top_k = settings.top_k

    @functools.cached_property
    def refused(self) -> Array:
        """[tokens] bool"""
        return self._convert_mask(np.frombuffer(self._masks, np.uint32) != 0)

    @functools.cached_property
    def refused_experts(self) -> Array:
        """[tokens, top_k] bool: the slots whose expert was unavailable."""
        mask_bytes = np.frombuffer(self._masks, np.uint8).reshape(-1, 4)
        slots = np.unpackbits(mask_bytes, axis=1, count=self._top_k, bitorder="little")
        return self._convert_mask(slots.view(bool))

    def _convert_mask(self, mask: Any) -> Array:
        return copy_to_device(convert_from_numpy(mask, self._as_tensor), self._device)

    def _move_to_device(self, device: Device) -> None:
        self._device = device
        self.output = copy_to_device(self.output, device)
        vars(self).pop("refused", None)  # The cached mask is on the host.

    def __repr__(self) -> str:
        return f"RankResult(output={self.output!r}, refused={self.refused!r})"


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

    step: int | None  # None for a call that has ended without a step.
    is_committed: bool
    failure_reason: str  # The message of its StepFailed.
    ranks: list[int]  # The ranks whose results can be fetched.
    reason: FailureReason | None = None


class StepResult(Mapping[int, RankResult]):
    """Maps the client's ranks, except the lost ones, to their results.

    `step` is the step number. `lost_ranks` lists the ranks of the group that the step excludes;
    indexing with one of them raises RankLost. For outputs before the acknowledgement, `step` is
    None and `lost_ranks` has only ranks of this client. With `durable=False`, it is always None.
    """

    def __init__(
        self,
        native: _native.StepResult,
        output_format: OutputFormat,
        early_outputs: "StepResult | None" = None,
    ) -> None:
        self.step = native.step
        self.lost_ranks = native.lost_ranks
        self._conversion = (native, output_format)
        # A process with many ranks pays for the conversion only when it reads a result.
        self._results: dict[int, RankResult | None] = dict.fromkeys(native.get_ranks())
        if early_outputs is not None:
            self._results = {rank: early_outputs._results.get(rank) for rank in self._results}
        else:
            if output_format.record_gradient is not None:
                output_format.record_gradient(dict(self))
            if output_format.devices is not None:
                for rank, result in dict(self).items():
                    result._move_to_device(output_format.devices[rank])
        if output_format.record_gradient is not None:  # It refers to the inputs.
            self._conversion = (native, output_format._replace(record_gradient=None))

    @run_eagerly
    def __getitem__(self, rank: int) -> RankResult:
        if rank not in self._results and rank in self.lost_ranks:
            step = "this step" if self.step is None else f"step {self.step}"
            raise RankLost(f"rank {rank} was lost in {step}")
        result = self._results[rank]
        if result is None:
            native, output_format = self._conversion
            result = self._results[rank] = RankResult(native.get_output(rank), output_format)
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


def call_with_refusals(
    call: Callable[[], _Result],
    output_format: OutputFormat,
    early_outputs: StepResult | None = None,
) -> _Result:
    """Returns the result of `call`, and converts the native result of its TokensRefused."""
    try:
        return call()
    except TokensRefused as error:
        message, native = str(error), cast(_native.StepResult, error.result)
    raise TokensRefused(message, StepResult(native, output_format, early_outputs))


def wait_for_result(
    wait: Callable[[], _native.StepResult],
    output_format: OutputFormat,
    early_outputs: StepResult | None = None,
) -> StepResult:
    """Converts the native result that `wait` returns, or that its TokensRefused carries."""
    native = call_with_refusals(wait, output_format, early_outputs)
    return StepResult(native, output_format, early_outputs)
