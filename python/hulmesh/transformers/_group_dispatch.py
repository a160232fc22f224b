"""Pairs the forward dispatches that all processes of a parallelized model make together.

A label tells whether a dispatch is the first of its pass, and its lowest bit whether the process
records it for the backward pass. The label of a failed step thus shows what the others were doing.
"""

from typing import Any

import torch

from hulmesh._torch_support import needs_gradient
from hulmesh.client import Client
from hulmesh.errors import FailureReason, StepFailed
from hulmesh.steps import DispatchHandle
from hulmesh.transformers._processes import _FINISH_LABEL

_FIRST_LABEL = 2**64 - 2  # Above those of the backward steps, since a failure has the lowest label.
_LABELED_FAILURES = (FailureReason.MISMATCH, FailureReason.REJECTED, FailureReason.TIMEOUT)


def _make_label(layer: int, is_first_layer: bool) -> int:
    # Gradient checkpointing repeats the first layer within the backward pass.
    is_first = is_first_layer and torch._C._current_graph_task_id() == -1
    return _FIRST_LABEL if is_first else 2 * (layer + 1)


def _is_within_pass(failure: StepFailed) -> bool:
    """Returns whether a process's call in the failed step followed others of the same pass."""
    label = failure.minimum_label
    return (
        failure.reason in _LABELED_FAILURES and 0 < label < _FIRST_LABEL and label != _FINISH_LABEL
    )


class GroupDispatcher:
    """Dispatches the batches of `rank` on `client`, whose world has all processes."""

    def __init__(self, client: Client, rank: int) -> None:
        self._client = client
        self._rank = rank
        self._is_pass_open = False
        self._pass_count = 0  # Of complete passes since the latest backward pass or exception.
        self._passes_per_backward = 1  # `_pass_count` at the latest backward pass.
        self._has_raised_join = False  # In the latest dispatch.
        self._mismatched_label: int | None = None  # Of a dispatch that only some have recorded.
        self._recorded_layers: set[int] = set()  # Those that any process has needed to record.

    def begin_pass(self, has_steps: bool) -> None:
        if self._is_pass_open:
            self._pass_count = 0
        self._is_pass_open = has_steps

    def end_pass(self) -> None:
        self._pass_count += self._is_pass_open
        self._is_pass_open = False

    def record_backward(self, gradient: torch.Tensor) -> None:
        if self._pass_count > 0:
            self._passes_per_backward, self._pass_count = self._pass_count, 0

    def has_recorded_for_peers(self) -> bool:
        """Returns whether the processes have differed in their need for a layer's gradients."""
        return bool(self._recorded_layers)

    def reject_batch(self, reason: str, layer: int, is_first_layer: bool) -> None:
        self._has_raised_join = False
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
        follows_join, self._has_raised_join = self._has_raised_join, False
        causes: set[str] = set()
        while True:
            is_required = label == self._mismatched_label or layer in self._recorded_layers
            has_gradient = needs_gradient(batch)
            if is_required and can_record and not has_gradient:
                batch = (batch[0].detach().requires_grad_(), *batch[1:])
            try:
                handle = self._client.dispatch(
                    {self._rank: batch}, layer, label=label | (is_required or has_gradient)
                )
                break
            except StepFailed as failure:
                # A cause recurs if a process has raised without the outcome, and begun a new pass.
                cause = str(failure).partition(": ")[2]
                if not self._handle_failure(failure, label, follows_join) or cause in causes:
                    self._has_raised_join = failure.reason == FailureReason.JOIN
                    raise
                causes.add(cause)
        if is_required:
            self._recorded_layers.add(layer)
        self._mismatched_label = None
        return handle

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
        if label == _FIRST_LABEL and _is_within_pass(failure):
            pass_count, self._pass_count = self._pass_count, 0
            # Between the passes of one iteration, this process must restart as the others do.
            return not (is_mismatch and 0 < pass_count < self._passes_per_backward)
        return False
