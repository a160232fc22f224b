"""What iterations and backward passes need from a Client."""

import weakref
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Protocol

from hulmesh import _native
from hulmesh._arguments import Batches
from hulmesh._arrays import Array
from hulmesh.errors import OutcomeUnknown
from hulmesh.results import StepOutcome, StepResult
from hulmesh.steps import DispatchHandle


@dataclass
class BackwardState:
    """What the backward passes of a client leave to its later calls."""

    # Discards the step that a backward pass has left open. Only the autograd graph keeps it alive.
    discard_method: "weakref.WeakMethod[Callable[[], None]] | None" = None
    # No call has waited for all ranks since a backward pass, so some may not have updated yet.
    may_have_stale_experts: bool = False

    def discard_open_step(self) -> None:
        if method := self.discard_method and self.discard_method():
            method()


@dataclass
class IterationState:
    """What the iterations of a client leave to its later calls."""

    # The reference is weak, so that a scope ends also if an interrupt has skipped its `__exit__`.
    open_scope: "weakref.ref[object] | None" = None
    committed_index: int = -1  # The latest that this client has reported as committed.

    def is_open(self) -> bool:
        return self.open_scope is not None and self.open_scope() is not None


class Job(Protocol):
    ranks: list[int]
    settings: _native.ClusterSettings
    _world: set[int]
    _timeout: float
    _native: "_native.Client"
    _backward_state: BackwardState
    _iteration_state: IterationState

    def dispatch(self, batches: Batches, layer: int, *, label: int) -> DispatchHandle: ...

    def combine(self, terms: Mapping[int, Array], handle: DispatchHandle) -> StepResult: ...

    def synchronize(self, *, timeout: float) -> list[int]: ...

    def reject_step(self, reason: str, *, timeout: float | None = None, label: int = 0) -> None: ...

    def get_outcome(self, ticket: OutcomeUnknown, *, timeout: float) -> StepOutcome: ...

    def _take_empty_step(self, label: int, timeout: float | None) -> list[int]: ...

    def _prepare_training(self) -> None: ...
