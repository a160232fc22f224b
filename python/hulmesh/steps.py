"""Steps that have been started and have not returned their result."""

import copy
import threading
from collections.abc import Callable, Iterator, Mapping
from typing import Any, cast

import numpy as np

from hulmesh import _native
from hulmesh._arrays import Array, convert_bf16_rows, unpack_rows
from hulmesh._torch_support import attach_backward_error, run_eagerly, select_gradient_inputs
from hulmesh.errors import Error, InvalidArgument, OutcomeUnknown, StepTicket, TokensRefused
from hulmesh.results import OutputFormat, ReceivedTokens, StepResult


def wait_for_result(
    wait: Callable[[], _native.StepResult], output_format: OutputFormat
) -> StepResult:
    """Converts the native result that `wait` returns, or that its TokensRefused carries."""
    try:
        return StepResult(wait(), output_format)
    except TokensRefused as error:
        message, native = str(error), cast(_native.StepResult, error.result)
    raise TokensRefused(message, StepResult(native, output_format))


class PendingStep:
    """The step of `Client.submit`. `ticket` identifies it for `Client.get_outcome`."""

    def __init__(self, native: _native.PendingStep, output_format: OutputFormat) -> None:
        self.ticket = StepTicket(*native.get_ticket())
        self._format = output_format
        self._lock = threading.Lock()
        self._state: _native.PendingStep | StepResult | Error = native

    def done(self) -> bool:
        """Returns whether `result` would return or raise at once."""
        state = self._state
        return not isinstance(state, _native.PendingStep) or state.wait_for(0)

    @run_eagerly
    def result(self, timeout: float | None = None) -> StepResult:
        """Waits for the step, and returns or raises as `Client.exchange` does.

        If `timeout` expires before the step's own, raises OutcomeUnknown and leaves the step in
        flight, so that this call can be repeated.
        """
        native = self._state
        try:
            if isinstance(native, _native.PendingStep):
                if not native.wait_for(float("inf") if timeout is None else timeout):
                    message = f"call {self.ticket.sequence} is still in flight after {timeout=}"
                    raise OutcomeUnknown(message, self.ticket)
                self._store_result(native)
        finally:
            del native  # The traceback of an exception must not keep the connections open.
        if isinstance(self._state, Error):
            # The stored exception would form a reference cycle with its traceback.
            raise copy.copy(self._state)
        return cast(StepResult, self._state)

    def cancel(self) -> None:
        """Stops waiting. Unless the step has completed, `result` then raises OutcomeUnknown."""
        native = self._state
        if isinstance(native, _native.PendingStep):
            native.cancel()
            self._store_result(native)

    def _store_result(self, native: _native.PendingStep) -> None:
        with self._lock:
            if self._state is not native:
                return
            try:
                self._state = wait_for_result(native.wait, self._format)
            except Error as error:
                self._state = copy.copy(error)  # Without the traceback.


class DispatchHandle(Mapping[int, ReceivedTokens]):
    """A step between `dispatch` and `combine`. Maps the client's ranks to what they received."""

    def __init__(self, native: _native.DispatchHandle, output_format: OutputFormat) -> None:
        def convert(buffer: Any, dtype: type, *columns: int) -> Array:
            array: Any = np.frombuffer(buffer, dtype).reshape(-1, *columns)
            return output_format.convert_array(array)

        settings, inputs = output_format.settings, output_format.gradient_inputs
        self._native: _native.DispatchHandle | None = native
        self._format = output_format
        self._received = {
            rank: ReceivedTokens(
                x=attach_backward_error(
                    unpack_rows(rows, settings, output_format.as_tensor), inputs
                ),
                # A copy, since the native handle reads the ids again in combine.
                topk_idx=convert(bytearray(ids), np.int32, settings.top_k),
                topk_weights=convert(weights, np.float32, settings.top_k),
                source_ranks=convert(sources, np.int32),
                token_indexes=convert(tokens, np.int32),
            )
            for rank, rows, ids, weights, sources, tokens in native.get_received()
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
        """Refuses the received tokens, unless they have been combined."""
        self._native = None

    def _combine(self, terms: Mapping[int, Array], timeout: float | None) -> StepResult:
        if self._native is None:
            raise InvalidArgument("the dispatch handle has already been combined or cancelled")
        hidden_size = self._format.settings.hidden_size
        entries = [
            (rank, convert_bf16_rows(rows, f"rank {rank}: terms", None, hidden_size))
            for rank, rows in terms.items()
        ]

        def send_terms() -> _native.StepResult:
            # Taking the handle first makes a concurrent second combine fail.
            native, self._native = self._native, None
            if native is None:
                raise InvalidArgument("the dispatch handle is being combined by another thread")
            try:
                return native.combine(entries, timeout)
            except InvalidArgument:
                self._native = native
                raise
            finally:
                del native

        inputs = self._format.gradient_inputs + select_gradient_inputs(terms.values())
        as_tensor = self._format.as_tensor or bool(inputs)
        output_format = OutputFormat(self._format.settings, as_tensor, inputs)
        return wait_for_result(send_terms, output_format)
