"""A client process that submits steps back to back and records each call."""

import ctypes
import faulthandler
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

import hulmesh

from .exact_sum import compute_terms
from .history import (
    ACKNOWLEDGED,
    FAILED,
    Call,
    Header,
    HistoryWriter,
    Resolution,
    encode_result,
)
from .workload import StepInputs, generate_inputs, run_client_expert

RESOLUTION_TIMEOUT_SECONDS = 60
ERROR_BACKOFF_SECONDS = 0.05


class ClientProgress(ctypes.Structure):
    """Shared memory without locks, so that killing the client cannot block the recorder."""

    _fields_ = (
        ("started_count", ctypes.c_int64),
        ("stop_sequence", ctypes.c_int64),  # Written by the recorder.
        ("acknowledged_count", ctypes.c_int64),  # One more than the latest such sequence number.
        ("complete_count", ctypes.c_int64),  # The same for steps with no loss and no refusal.
        ("acknowledged_step", ctypes.c_int64),
        ("resolved_step", ctypes.c_int64),  # The latest step whose call raised OutcomeUnknown.
    )


@dataclass
class ClientSpec:
    name: str
    group: int
    ranks: list[int]
    world: list[int]


def complete_call(call: Call, wait_for_result: Callable[[], Any]) -> hulmesh.Error | None:
    """Stores the result of a step, or its exception, in `call`. Returns the exception."""
    try:
        result = wait_for_result()
    except hulmesh.Error as error:
        call.end, call.status, call.message = time.monotonic(), type(error).__name__, str(error)
        call.step = getattr(error, "step", None)
        return error
    call.end, call.step, call.lost_ranks = time.monotonic(), result.step, result.lost_ranks
    call.results = [encode_result(rank, result[rank]) for rank in result]
    return None


def resolve_call(client: Any, call: Call, ticket: Any) -> Resolution:
    resolution = Resolution(call.client, call.group, call.sequence, 0, ACKNOWLEDGED)
    try:
        outcome = client.get_outcome(ticket, timeout=RESOLUTION_TIMEOUT_SECONDS)
        resolution.status = ACKNOWLEDGED if outcome.is_committed else FAILED
        resolution.message = outcome.failure_reason
        resolution.step, resolution.ranks = outcome.step, outcome.ranks
    except hulmesh.Error as error:
        resolution.status, resolution.message = type(error).__name__, str(error)
    resolution.end = time.monotonic()
    return resolution


class ClientProcess:
    def __init__(
        self, header: Header, spec: ClientSpec, progress: ClientProgress, record_directory: Path
    ) -> None:
        self._header = header
        self._spec = spec
        self._progress = progress
        self._writer = HistoryWriter(record_directory, spec.name)
        self._pending: deque[tuple[Call, Callable[[], Any]]] = deque()
        self._unresolved: list[tuple[Call, Any]] = []

    def run_steps(self, state_directory: Path) -> None:
        header, spec, progress = self._header, self._spec, self._progress
        with hulmesh.connect(
            state_directory,
            ranks=spec.ranks,
            world=spec.world,
            group_name=str(spec.group),
            expert_fn=run_client_expert if header.expert_api == "streaming" else None,
            timeout=header.call_timeout,
        ) as client:
            while (sequence := progress.started_count) < progress.stop_sequence:
                inputs = generate_inputs(header, spec.group, sequence)
                progress.started_count += 1
                call = Call(spec.name, spec.group, sequence, spec.ranks, time.monotonic())
                self._pending.append((call, self._start_step(client, inputs)))
                self._finish_calls(client, header.window - 1)
            self._finish_calls(client, 0)

    def _start_step(self, client: Any, inputs: StepInputs) -> Callable[[], Any]:
        """Returns a function that waits for the step's result."""
        batches = {rank: inputs.get_batch(rank) for rank in self._spec.ranks}
        if self._header.expert_api != "two_call":
            return client.submit(batches, inputs.layer, allow_refused=True).result

        def run_two_calls() -> Any:
            handle = client.dispatch(batches, inputs.layer, allow_refused=True)
            terms = {}
            for rank, received in handle.items():
                rows, slots = np.nonzero(received.topk_idx >= 0)
                experts = received.topk_idx[rows, slots, None]
                x = (received.x[0][rows],) if self._header.is_fp8 else received.x[rows]
                outputs = run_client_expert(inputs.layer, experts, x)
                terms[rank] = compute_terms(received.topk_weights[rows, slots], outputs)
            return client.combine(terms, handle)

        return run_two_calls

    def _finish_calls(self, client: Any, pending_limit: int) -> None:
        # Resolving blocks, so all pending calls end first and keep their true end times.
        while len(self._pending) > (0 if self._unresolved else pending_limit):
            self._finish_call(*self._pending.popleft())
        while self._unresolved:
            resolution = resolve_call(client, *self._unresolved.pop(0))
            self._writer.append_event(resolution)
            if resolution.step is not None:
                self._progress.resolved_step = resolution.step

    def _finish_call(self, call: Call, wait_for_result: Callable[[], Any]) -> None:
        error = complete_call(call, wait_for_result)
        self._writer.append_event(call)
        if error is None:
            self._progress.acknowledged_step = call.step
            self._progress.acknowledged_count = call.sequence + 1
            if call.is_complete():
                self._progress.complete_count = call.sequence + 1
            return
        if isinstance(error, hulmesh.OutcomeUnknown):
            self._unresolved.append((call, error.ticket))
        time.sleep(ERROR_BACKOFF_SECONDS)


def run_client(
    header: Header,
    spec: ClientSpec,
    progress: ClientProgress,
    state_directory: Path,
    record_directory: Path,
) -> None:
    faulthandler.enable()
    ClientProcess(header, spec, progress, record_directory).run_steps(state_directory)
