"""A client process that submits steps back to back and records each call."""

import contextlib
import ctypes
import dataclasses
import faulthandler
import functools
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
    NonDurableCall,
    Resolution,
    Submission,
    encode_result,
)
from .worker_process import make_worker_options
from .workload import StepInputs, generate_inputs, run_client_expert

RESOLUTION_TIMEOUT_SECONDS = 60
ERROR_BACKOFF_SECONDS = 0.05
IDLE_POLL_SECONDS = 0.01


class ClientProgress(ctypes.Structure):
    """Shared memory without locks, so that killing the client cannot block the recorder."""

    _fields_ = (
        ("started_count", ctypes.c_int64),
        ("acknowledged_count", ctypes.c_int64),  # One more than the latest such sequence number.
        ("complete_count", ctypes.c_int64),  # The same for steps with no loss and no refusal.
        ("acknowledged_step", ctypes.c_int64),
        ("resolved_step", ctypes.c_int64),  # The latest step whose call raised OutcomeUnknown.
        ("is_idle", ctypes.c_bool),  # Written by the recorder: make no call for now.
        ("is_stopping", ctypes.c_bool),  # Written by the recorder.
    )


@dataclass
class ClientSpec:
    number: int
    group: int
    ranks: list[int]
    world: list[int]
    serves_experts: bool
    is_durable: bool = True
    launch_id: str = ""


def begin_call(writer: HistoryWriter, submission: Submission) -> Call:
    """Records a call before it is made, since its client may be killed in it."""
    writer.append_event(submission)
    return Call(**dataclasses.asdict(submission))


def raise_error(error: Exception) -> None:
    raise error


def complete_call(call: Call, wait_for_result: Callable[[], Any]) -> hulmesh.Error | None:
    """Stores the result of a step, or its exception, in `call`. Returns the exception."""
    try:
        result = wait_for_result()
    except hulmesh.Error as error:
        call.end, call.status, call.message = time.monotonic(), type(error).__name__, str(error)
        call.step = getattr(error, "step", None)
        if isinstance(error, hulmesh.StepFailed):
            call.failure_reason = error.reason.name
        return error
    call.end, call.step, call.lost_ranks = time.monotonic(), result.step, result.lost_ranks
    call.results = [encode_result(rank, result[rank]) for rank in result]
    final_results = {item.rank: item for item in call.results}
    call.early_results = [
        item for item in call.early_results if item != final_results.get(item.rank)
    ]
    return None


def resolve_call(client: Any, call: Submission, ticket: Any) -> Resolution:
    resolution = Resolution(call.client, call.sequence, 0, ACKNOWLEDGED)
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
    """Follows the caller's contract: after a failed step, it restarts its pass at position 0."""

    def __init__(
        self, header: Header, spec: ClientSpec, progress: ClientProgress, record_directory: Path
    ) -> None:
        self._header = header
        self._spec = spec
        self._progress = progress
        self._writer = HistoryWriter(record_directory, f"client{spec.number}")
        self._pending: deque[tuple[Call, Callable[[], Any]]] = deque()
        self._unresolved: list[tuple[Call, Any]] = []
        self._position = 0
        self._has_failure = False
        self._must_drain = False

    def run_steps(self, state_directory: Path) -> None:
        header, spec, progress = self._header, self._spec, self._progress
        options = {"model_id": header.model_id} if header.expert_api == "two_call" else {}
        with hulmesh.connect(
            state_directory,
            ranks=spec.ranks,
            world=spec.world,
            group_name=str(spec.group),
            launch_id=spec.launch_id,
            durable=spec.is_durable,
            timeout=header.call_timeout,
            **(make_worker_options(header) if spec.serves_experts else options),
        ) as client:
            while not progress.is_stopping:
                if progress.is_idle:
                    time.sleep(IDLE_POLL_SECONDS)
                    continue
                self._make_call(client)
                self._finish_calls(client, header.window - 1)
            self._finish_calls(client, 0)

    def _make_call(self, client: Any) -> None:
        spec, sequence = self._spec, self._progress.started_count
        submission = Submission(spec.number, spec.group, sequence, self._position, spec.ranks, 0)
        inputs = generate_inputs(self._header, submission)
        self._progress.started_count += 1
        self._position += 1
        submission.start = time.monotonic()
        if spec.is_durable:
            call = begin_call(self._writer, submission)
        else:
            call = NonDurableCall(**dataclasses.asdict(submission))
        self._pending.append((call, self._start_step(client, call, inputs)))

    def _start_step(self, client: Any, call: Call, inputs: StepInputs) -> Callable[[], Any]:
        """Returns a function that waits for the step's result."""
        batches = {rank: inputs.get_batch(rank) for rank in self._spec.ranks}
        if self._header.expert_api != "two_call":
            try:
                pending_step = client.submit(batches, inputs.layer, allow_refused=True)
            except hulmesh.Error as error:
                self._must_drain = True
                return functools.partial(raise_error, error)
            if self._header.is_pipelined:
                self._record_outputs(call, pending_step)
            return pending_step.result

        def run_two_calls() -> Any:
            # A label for each call would hide errors in the pairing by position.
            handle = client.dispatch(batches, inputs.layer, allow_refused=True, label=0)
            terms = {}
            for rank, received in handle.items():
                rows, slots = np.nonzero(received.topk_idx >= 0)
                experts = received.topk_idx[rows, slots, None]
                x = (received.x[0][rows],) if self._header.is_fp8 else received.x[rows]
                outputs = run_client_expert(inputs.layer, experts, x)
                terms[rank] = compute_terms(received.topk_weights[rows, slots], outputs)
            return client.combine(terms, handle)

        return run_two_calls

    def _record_outputs(self, call: Call, pending_step: Any) -> None:
        try:
            outputs = pending_step.get_outputs()
        except hulmesh.Error:
            self._must_drain = True  # `result` raises the error again.
            return
        call.has_early_outputs = True
        call.early_results = [encode_result(rank, outputs[rank]) for rank in outputs]

    def _finish_calls(self, client: Any, pending_limit: int) -> None:
        # Resolving blocks, so all pending calls end first and keep their true end times.
        while len(self._pending) > (0 if self._must_drain else pending_limit):
            self._finish_call(*self._pending.popleft())
        self._must_drain = False
        while self._unresolved:
            resolution = resolve_call(client, *self._unresolved.pop(0))
            self._writer.append_event(resolution)
            self._has_failure |= resolution.status == FAILED
            if resolution.step is not None:
                self._progress.resolved_step = resolution.step
        if not self._has_failure:
            return
        self._has_failure, self._position = False, 0
        while self._header.window > 1 and not self._progress.is_stopping:
            with contextlib.suppress(hulmesh.OutcomeUnknown):  # A peer is absent.
                with contextlib.suppress(hulmesh.StepFailed):
                    client.synchronize()
                break
        time.sleep(ERROR_BACKOFF_SECONDS)

    def _finish_call(self, call: Call, wait_for_result: Callable[[], Any]) -> None:
        error = complete_call(call, wait_for_result)
        self._writer.append_event(call)
        if error is None:
            self._progress.acknowledged_step = -1 if call.step is None else call.step
            self._progress.acknowledged_count = call.sequence + 1
            if call.is_complete():
                self._progress.complete_count = call.sequence + 1
            return
        self._must_drain = True
        self._has_failure |= isinstance(error, hulmesh.StepFailed)
        if isinstance(error, hulmesh.OutcomeUnknown):
            self._unresolved.append((call, error.ticket))


def run_client(
    header: Header,
    spec: ClientSpec,
    progress: ClientProgress,
    state_directory: Path,
    record_directory: Path,
) -> None:
    faulthandler.enable()
    ClientProcess(header, spec, progress, record_directory).run_steps(state_directory)
