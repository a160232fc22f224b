"""Pairs the forward dispatches that all processes of a parallelized model make together.

A label tells whether a dispatch is the first of its pass, and its lowest bit whether the process
records it for the backward pass. The label of a failed step thus shows what the others were doing.
"""

import contextlib
from collections.abc import Callable
from typing import Any, TypeVar

import torch

from hulmesh._torch_support import needs_gradient
from hulmesh.client import Client
from hulmesh.errors import FailureReason, OutcomeUnknown, StepFailed
from hulmesh.steps import DispatchHandle
from hulmesh.transformers._pass_tracker import PassTracker
from hulmesh.transformers._processes import _FINISH_LABEL

_Result = TypeVar("_Result")

_FIRST_LABEL = 2**64 - 2  # Above those of the backward steps, since a failure has the lowest label.
_LABELED_FAILURES = (FailureReason.MISMATCH, FailureReason.REJECTED, FailureReason.TIMEOUT)
_RESTART_FAILURES = (FailureReason.JOIN, FailureReason.OWNER_CHANGE)


def _is_in_backward() -> bool:
    """Gradient checkpointing repeats the layers within the backward pass."""
    return torch._C._current_graph_task_id() != -1


def _make_label(layer: int, is_first_layer: bool) -> int:
    return _FIRST_LABEL if is_first_layer and not _is_in_backward() else 2 * (layer + 1)


def _is_within_pass(failure: StepFailed) -> bool:
    """Returns whether a process's call in the failed step followed others of the same pass."""
    label = failure.minimum_label
    return (
        failure.reason in _LABELED_FAILURES and 0 < label < _FIRST_LABEL and label != _FINISH_LABEL
    )


class GroupDispatcher:
    """Dispatches the batches of `rank` on `client`, whose world has all processes."""

    def __init__(self, client: Client, rank: int, passes: PassTracker) -> None:
        self._client = client
        self._rank = rank
        self._passes = passes
        self._has_raised_join = False  # In the latest dispatch.
        self._mismatched_label: int | None = None  # Of a dispatch that only some have recorded.
        self._recorded_layers: set[int] = set()  # Those that any process has needed to record.

    def has_recorded_for_peers(self) -> bool:
        """Returns whether the processes have differed in their need for a layer's gradients."""
        return bool(self._recorded_layers)

    def reject_batch(self, reason: str, layer: int, is_first_layer: bool) -> None:
        self._has_raised_join = False
        self._passes.begin_layers()
        label = _make_label(layer, is_first_layer)
        self._client.reject_step(f"rank {self._rank}: {reason}", label=label)

    def dispatch_batch(
        self, batch: Any, layer: int, is_first_layer: bool, can_record: bool
    ) -> DispatchHandle:
        """With `can_record`, records the dispatch if any process's `batch` needs a gradient.

        Does not raise the failure of a pass that this process has left by an exception of its own.
        """
        label = _make_label(layer, is_first_layer)
        # A needless backward step would reject replicas, unless an earlier one has excluded them.
        if label == _FIRST_LABEL and self._client._trained_placement is None:
            self._recorded_layers.clear()
        if _is_in_backward():
            self._passes.record_backward()
        self._passes.begin_layers()

        def dispatch_once() -> DispatchHandle:
            is_required = label == self._mismatched_label or layer in self._recorded_layers
            rows, ids, weights = batch
            has_gradient = needs_gradient(batch)
            if is_required and can_record and not has_gradient:
                rows = rows.detach().requires_grad_()
            handle = self._client.dispatch(
                {self._rank: (rows, ids, weights)},
                layer,
                label=label | (is_required or has_gradient),
            )
            if is_required:
                self._recorded_layers.add(layer)
            self._mismatched_label = None
            return handle

        return self._run_step(dispatch_once, label)

    def _run_step(self, take_step: Callable[[], _Result], label: int) -> _Result:
        """Repeats `take_step` until it succeeds, or has a failure that belongs to its pass."""
        follows_join, self._has_raised_join = self._has_raised_join, False
        causes: set[str] = set()
        while True:
            try:
                return take_step()
            except StepFailed as failure:
                # A cause recurs if a process has raised without the outcome, and begun a new pass.
                cause = str(failure).partition(": ")[2]
                if not self._handle_failure(failure, label, follows_join) or cause in causes:
                    self._has_raised_join = failure.reason == FailureReason.JOIN
                    raise
                causes.add(cause)
            except OutcomeUnknown as error:
                # A joiner's call has no index until its job resumes, and would then fail the next
                # pass of the others. This fails it now, and all processes then get a JOIN.
                if error.ticket.job == 0:
                    with contextlib.suppress(OutcomeUnknown):
                        self._client.synchronize(timeout=0)
                raise

    def _handle_failure(self, failure: StepFailed, label: int, follows_join: bool) -> bool:
        """Returns whether to repeat the dispatch with `label`."""
        reason, minimum_label = failure.reason, failure.minimum_label
        # Until the job has resumed from a join, a mismatch has the reason JOIN.
        is_mismatch = reason in (FailureReason.MISMATCH, FailureReason.JOIN)
        if has_mixed_recording := is_mismatch and minimum_label == label:
            self._mismatched_label = label
        if reason == FailureReason.JOIN:
            return has_mixed_recording and follows_join
        if has_mixed_recording:
            return True
        if label != _FIRST_LABEL:
            return False
        passes = self._passes
        # Between the passes of one iteration, this process must restart as the others do.
        is_shifted = passes.may_be_shifted and passes.expects_forward_pass()
        passes.restart_iteration()
        return _is_within_pass(failure) and not (is_mismatch and is_shifted)
