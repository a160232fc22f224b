"""Follows the forward and backward passes of one process, to infer where it has raised."""

import enum
from typing import NamedTuple

import torch

from hulmesh._torch_support import run_eagerly


class _Stage(enum.Enum):
    """Of a forward pass, relative to the MoE layers that all processes run together."""

    IDLE = enum.auto()
    BEFORE_LAYERS = enum.auto()
    IN_LAYERS = enum.auto()
    AFTER_LAYERS = enum.auto()


class _PassCounts(NamedTuple):
    total: int = 0
    since_gradient: int = 0  # Omits leading passes without gradients, such as an evaluation.


class PassTracker:
    """A pass that has not ended when the next one begins has raised."""

    def __init__(self) -> None:
        # Whether a failure may have left the others at another pass of their iteration.
        self.may_be_shifted = False
        self._stage = _Stage.IDLE
        self._has_gradient = False
        self._counts = _PassCounts()  # Since the latest backward pass or exception.
        self._previous_counts: _PassCounts | None = None  # At the latest backward pass.

    def begin_pass(self, has_steps: bool) -> None:
        if self._stage == _Stage.AFTER_LAYERS:
            self.restart_iteration()
            self.may_be_shifted = False  # This exception explains the others' next failure.
        elif self._stage != _Stage.IDLE:
            self.restart_iteration()
        self._stage = _Stage.BEFORE_LAYERS if has_steps else _Stage.IDLE
        self._has_gradient = torch.is_grad_enabled()

    def begin_layers(self) -> None:
        if self._stage == _Stage.BEFORE_LAYERS:
            self._stage = _Stage.IN_LAYERS

    def end_layers(self) -> None:
        if self._stage == _Stage.IN_LAYERS:
            self._stage = _Stage.AFTER_LAYERS
            total, since_gradient = self._counts
            since_gradient += self._has_gradient or since_gradient > 0
            self._counts = _PassCounts(total + 1, since_gradient)

    def end_pass(self) -> None:
        self.end_layers()
        self._stage = _Stage.IDLE

    @run_eagerly
    def record_backward(self, *hook_arguments: object) -> None:
        if self._counts.total > 0:
            self._previous_counts = self._counts
        self.restart_iteration()
        # A backward pass that raises runs no callback.
        torch.autograd.Variable._execution_engine.queue_callback(self._finish_iteration)

    def restart_iteration(self) -> None:
        self._counts = _PassCounts()
        self.may_be_shifted = True

    def expects_forward_pass(self) -> bool:
        """Returns whether this iteration has some forward passes, but fewer than the previous."""
        counts, previous = self._counts, self._previous_counts or _PassCounts()
        return 0 < counts.total < previous.total and counts.since_gradient < previous.since_gradient

    def _finish_iteration(self) -> None:
        self.may_be_shifted = False
