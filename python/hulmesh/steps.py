"""Steps that have been started and have not returned their result."""

import contextlib
import copy
import sys
import threading
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from hulmesh import _native
from hulmesh._arguments import convert_seconds
from hulmesh._arrays import Array, borrow_bf16_rows, convert_from_numpy, unpack_rows
from hulmesh._devices import copy_to_device
from hulmesh._torch_support import run_eagerly
from hulmesh.errors import Error, OutcomeUnknown, StepTicket, TokensRefused
from hulmesh.results import (
    GradientRecorder,
    OutputFormat,
    ReceivedTokens,
    StepResult,
    wait_for_result,
)


def is_interrupt(error: BaseException) -> bool:
    """Returns whether `error` ends a call on this rank without a report of the step's outcome."""
    # Activation checkpointing ends its recomputation with this exception, and the pass continues.
    checkpoint_module = sys.modules.get("torch.utils.checkpoint")
    stop_type = getattr(checkpoint_module, "_StopRecomputationError", Error)
    return isinstance(error, MemoryError) or not isinstance(error, (Error, stop_type))


def _return_or_raise(outcome: Any) -> StepResult:
    if isinstance(outcome, Error):
        # The stored exception would form a reference cycle with its traceback.
        raise copy.copy(outcome)
    return outcome


class PendingStep:
    """The step of `Client.submit` or `Client.submit_combine`. It goes on if this is dropped."""

    def __init__(self, native: _native.PendingStep, output_format: OutputFormat) -> None:
        self._native = native
        self._format = output_format
        self._lock = threading.Lock()
        self._early_outputs: StepResult | None = None
        self._outcome: StepResult | Error | None = None
        self._is_interrupted = False

    @property
    def ticket(self) -> StepTicket:
        """Identifies the step for `Client.get_outcome`. Waits while its job has not resumed."""
        return self._get_ticket(None)

    def _get_ticket(self, timeout: float | None) -> StepTicket:
        return StepTicket(*self._native.get_ticket(timeout))

    def _record_wait_timeout(self, message: str) -> OutcomeUnknown:
        self._native.record_wait_timeout()
        return OutcomeUnknown(message, self._get_ticket(0))

    def _record_interrupt(self, error: BaseException) -> None:
        if is_interrupt(error):
            self._is_interrupted = True
            self._native.record_interrupt()

    def _resolve_interrupt(self) -> None:
        """A repeated wait may return a cached result, which the native client would not notice."""
        if self._is_interrupted and self._native.wait_for(0):
            self._is_interrupted = False
            with contextlib.suppress(Error):
                self._native.get_outputs()

    def done(self) -> bool:
        """Returns whether `result` would return or raise at once."""
        return self._outcome is not None or self._native.wait_for(0)

    @run_eagerly
    def get_outputs(self, timeout: float | None = None) -> StepResult:
        """Returns the rows as soon as they have all arrived. Raises as `result` does.

        They are exact and final, but not stored until the step is acknowledged. It may still fail,
        which `result`, `Client.synchronize`, `Client.close` or a later step then raises.
        """
        try:
            self._resolve_interrupt()
            if self._outcome is not None:
                return _return_or_raise(self._outcome)
            if timeout is not None and not self._native.wait_for_outputs(convert_seconds(timeout)):
                raise self._record_wait_timeout(f"the call has no outputs after {timeout=}")
            try:
                outputs = wait_for_result(
                    self._native.get_outputs, self._format, self._early_outputs
                )
            except TokensRefused as refusal:
                self._early_outputs = refusal.result
                raise
            self._early_outputs = outputs
            _native.release_unused_inputs()
            return outputs
        except BaseException as error:
            self._record_interrupt(error)
            raise

    @run_eagerly
    def result(self, timeout: float | None = None) -> StepResult:
        """Waits for the acknowledgement, and returns or raises as `Client.exchange` does.

        If `timeout` expires before the step's own, raises OutcomeUnknown and leaves the step in
        flight, so that this call can be repeated. With peers, a step that is submitted before that
        fails, since the rank may have restarted alone; poll with `done` instead.
        """
        try:
            self._resolve_interrupt()
            if (
                self._outcome is None
                and timeout is not None
                and not self._native.wait_for(convert_seconds(timeout))
            ):
                raise self._record_wait_timeout(f"the call is still in flight after {timeout=}")
            with self._lock:
                if self._outcome is None:
                    try:
                        self._outcome = wait_for_result(
                            self._native.wait, self._format, self._early_outputs
                        )
                    except Error as error:
                        self._outcome = copy.copy(error)  # Without the traceback.
            _native.release_unused_inputs()
            return _return_or_raise(self._outcome)
        except BaseException as error:
            self._record_interrupt(error)
            raise

    def cancel(self) -> None:
        """Stops the step, which may fail it. Unless it has completed, its outcome is unknown.

        `result` then raises OutcomeUnknown.
        """
        if self._outcome is None:
            self._native.cancel()


class DispatchHandle(Mapping[int, ReceivedTokens]):
    """A step between `dispatch` and `combine`. Maps the client's ranks to what they received."""

    def __init__(self, native: _native.DispatchHandle, output_format: OutputFormat) -> None:
        settings, as_tensor = output_format.settings, output_format.as_tensor

        def convert(buffer: Any, dtype: type, *columns: int) -> Array:
            array: Any = np.frombuffer(buffer, dtype).reshape(-1, *columns)
            return convert_from_numpy(array, as_tensor)

        self._native = native
        self._format = output_format
        self._lock = threading.Lock()
        self._recorder: Any = None  # The TwoCallRecorder of a dispatch with gradients.
        self._received = {
            rank: ReceivedTokens(
                x=unpack_rows(rows, row_dtype, settings.hidden_size, as_tensor),
                # A copy, since the native handle reads the ids again in combine.
                topk_idx=convert(bytearray(ids), np.int32, settings.top_k),
                topk_weights=convert(weights, np.float32, settings.top_k),
                source_ranks=convert(sources, np.int32),
                token_indexes=convert(tokens, np.int32),
            )
            for rank, rows, row_dtype, ids, weights, sources, tokens in native.get_received()
        }

    def __getitem__(self, rank: int) -> ReceivedTokens:
        return self._received[rank]

    def __iter__(self) -> Iterator[int]:
        return iter(self._received)

    def __len__(self) -> int:
        return len(self._received)

    # A handle has an identity, unlike other mappings.
    __eq__ = object.__eq__
    __hash__ = object.__hash__

    def cancel(self) -> None:
        """Refuses the received tokens, unless they have been combined. No step fails."""
        with self._lock:
            self._native.discard()

    def _move_to_devices(self) -> None:
        for rank, device in (self._format.devices or {}).items():
            fields = vars(self._received[rank]).values()
            self._received[rank] = ReceivedTokens(
                *(copy_to_device(each, device) for each in fields)
            )

    def _submit_combine(
        self,
        client: _native.Client,
        terms: Mapping[int, Array],
        timeout: float | None,
        record_gradient: GradientRecorder | None,
    ) -> PendingStep:
        hidden_size = self._format.settings.hidden_size
        entries = [
            (rank, borrow_bf16_rows(rows, f"rank {rank}: terms", None, hidden_size))
            for rank, rows in terms.items()
        ]
        output_format = self._format
        if record_gradient is not None:
            output_format = output_format._replace(as_tensor=True, record_gradient=record_gradient)
        with self._lock:
            return PendingStep(client.submit_combine(self._native, entries, timeout), output_format)
