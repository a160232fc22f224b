"""The final state of a parallelized model: no worker, a fixed placement, and collective passes.

The experts run on the caller's thread, so no pass can overlap an update of their parameters.
"""

import contextlib
import enum
import functools
import time
from collections.abc import Iterator
from typing import Any, NamedTuple

import torch

from hulmesh._client_gradients import make_empty_batch
from hulmesh._iterations import Iteration, is_known_to_peers
from hulmesh._retries import RETRY_DELAY_SECONDS
from hulmesh._torch_support import needs_gradient
from hulmesh.client import Client
from hulmesh.errors import (
    Error,
    FailureReason,
    InvalidArgument,
    IterationFailed,
    OutcomeUnknown,
    Unavailable,
)
from hulmesh.steps import PendingStep
from hulmesh.transformers._callers import is_called_by_trainer
from hulmesh.transformers._expert_changes import ExpertChanges
from hulmesh.transformers._expert_gradients import ExpertGradients
from hulmesh.transformers._group_steps import (
    append_hint,
    has_reason,
    make_label,
    reduce_maximum,
    submit_layer,
)
from hulmesh.transformers._local_experts import LocalExperts
from hulmesh.transformers._processes import FINISH_TIMEOUT

_JOIN_HINT = (
    "after training has begun, all processes run the same passes, except within "
    "`with model.expert_parallelism.join_passes()`, and after the same update_experts(index)"
)
_UPDATE_HINT = (
    "in all processes, write the experts within `with model.expert_parallelism."
    "update_experts(index)`, or run the pass within run_iteration(index)"
)
_RECOVERY_HINT = (
    "to repeat or skip a batch, run each iteration within "
    "`with model.expert_parallelism.run_iteration(index)`"
)


class _UnnamedChangeError(InvalidArgument):
    """All processes raise it in the first step of a pass, so their calls still pair."""


class _Activity(enum.IntEnum):
    """What a process does when it votes."""

    EXITING = 0
    JOINING = 1
    EVALUATING = 2
    TRAINING = 3


class _Vote(NamedTuple):
    """The first step of a pass gives each process the maximum of each field."""

    activity: int
    is_not_training: int
    has_trainable_experts: int = 0
    recorded_layer_count: int = 0  # The upper MoE layers that the backward pass must reach.
    has_change_before_trainer: int = 0  # Trainer's checkpoints must then not omit the experts.
    # For a pass without an index. See ExpertChanges.
    has_unnamed_change: int = 0
    awaits_step: int = 0
    has_stepped: int = 0


class TrainingState:
    """`client` belongs to the job of all processes."""

    def __init__(
        self,
        client: Client,
        experts: LocalExperts,
        gradients: ExpertGradients,
        has_peers: bool,
        has_failed: bool,
    ) -> None:
        self.client = client
        self.has_changed_experts = False  # By training or an update, in any process.
        self._changes = ExpertChanges(experts) if has_peers else None
        self._experts = experts
        self._gradients = gradients
        self._layer_count = len(experts.modules)
        self._has_peers = has_peers
        self._has_failed = has_failed  # The processes may be at different batches.
        self._failed_index: int | None = None  # Of the iteration that has set `_has_failed`.
        self._is_in_iteration = False
        self._trainer_step: int | None = None
        self._pending_activity: _Activity | None = None  # Of a pass that has not voted.
        self._first_recorded_layer = self._layer_count

    def close(self, wait: bool) -> None:
        """With `wait`, takes part in the others' evaluation until all are closing."""
        try:
            with contextlib.suppress(Error):  # The other processes raise it.
                if wait:
                    self._skip_failed_iteration(FINISH_TIMEOUT)
                    self._check_pairing()
                    self._take_empty_passes(_Activity.EXITING, FINISH_TIMEOUT)
        finally:
            if self._changes is not None:
                self._changes.close()
            self.client.close(wait=False)

    def update_experts(self, index: int | None) -> contextlib.AbstractContextManager[None]:
        if index is None or self._changes is None:
            return contextlib.nullcontext()
        self.has_changed_experts = True
        return self._changes.name_update(index)

    def convert_experts(self, dtype: torch.dtype) -> contextlib.AbstractContextManager[None]:
        changes = self._changes
        return contextlib.nullcontext() if changes is None else changes.name_conversion(dtype)

    def begin_pass(self, is_training: bool, trainer_step: int | None) -> None:
        """`trainer_step` names the weights of a pass that Transformers' Trainer runs."""
        self._trainer_step = trainer_step
        if not is_training:
            self._skip_failed_iteration(None)
        self._check_pairing()
        self._pending_activity = _Activity.TRAINING if is_training else _Activity.EVALUATING

    def submit_layer(self, layer: int, batch: Any) -> PendingStep:
        """Is differentiable if gradients are enabled."""
        rows, ids, weights = batch
        activity, self._pending_activity = self._pending_activity, None
        with append_hint(f"{_JOIN_HINT}; {_RECOVERY_HINT}"):
            if activity == _Activity.TRAINING:
                self._select_recorded_layers(layer, rows.requires_grad or weights.requires_grad)
            elif activity is not None:
                self._take_vote(*self._describe_changes(_Vote(activity, True)))
            is_required = torch.is_grad_enabled() and layer >= self._first_recorded_layer
            if is_required and not rows.requires_grad:
                batch = (rows.detach().requires_grad_(), ids, weights)
            label = make_label("layer", needs_gradient(batch))
            divisor = self._gradients.divisor
            run_experts = functools.partial(self._experts.run_experts, gradient_divisor=divisor)
            return submit_layer(self.client, run_experts, layer, batch, label)

    def end_pass(self) -> None:
        self.client.synchronize()

    def abort_pass(self, error: BaseException | None) -> None:
        """Fails the others' next step, and every later pass until the next iteration."""
        self._pending_activity = None
        if isinstance(error, _UnnamedChangeError):
            return
        self._has_failed = True
        if self._has_peers and not self._is_in_iteration:
            reason = f"a pass of rank {self.client.ranks[0]} has raised {error!r}"
            with contextlib.suppress(Error):  # The client may be closed.
                if not is_known_to_peers(self.client, error):
                    self.client.reject_step(reason)

    @contextlib.contextmanager
    def run_iteration(self, index: int) -> Iterator[None]:
        if self._is_in_iteration:
            raise Error(f"run_iteration({index}) is within another iteration")
        iteration = self.client.run_iteration(index)
        self._has_failed, self._failed_index = True, index
        with contextlib.ExitStack() as scope:
            self._enter_iteration(scope, iteration, index)
            self._has_failed, self._is_in_iteration = False, True
            try:
                yield
                self._check_pairing()
            finally:
                self._has_failed, self._is_in_iteration = True, False
        self._has_failed, self._failed_index = False, None

    @contextlib.contextmanager
    def join_passes(self) -> Iterator[None]:
        self._skip_failed_iteration(None)
        try:
            yield
            self._check_pairing()
            with append_hint(_JOIN_HINT):
                self._take_empty_passes(_Activity.JOINING, None)
        except BaseException as error:
            self.abort_pass(error)
            raise

    def _enter_iteration(self, scope: contextlib.ExitStack, iteration: Any, index: int) -> None:
        """Repeats an entry that fails at once, as it does while a rank is lost. A caller that skips
        failed batches would otherwise skip all of them."""
        deadline = time.monotonic() + self.client._timeout
        while True:
            try:
                return scope.enter_context(iteration)
            except IterationFailed as failure:
                cause = failure.__cause__
                has_waited = isinstance(cause, OutcomeUnknown) or has_reason(
                    cause, FailureReason.TIMEOUT
                )
                if has_waited or failure.next_index > index:
                    raise
                if time.monotonic() >= deadline:
                    raise Unavailable(
                        f"not all processes have begun iteration {index} within timeout="
                        f"{self.client._timeout}: {cause}; if one has ended, restart "
                        "all from a saved state"
                    ) from failure
            time.sleep(RETRY_DELAY_SECONDS)

    def _skip_failed_iteration(self, timeout: float | None) -> None:
        """Enters it again, which pairs the processes if all have stopped there."""
        if self._failed_index is not None and not self._is_in_iteration:
            seconds = self.client._timeout if timeout is None else timeout
            with append_hint(_JOIN_HINT):
                Iteration(self.client, self._failed_index, False, seconds).wait_for_ranks()
            self._has_failed, self._failed_index = False, None

    def _check_pairing(self) -> None:
        if self._has_failed and self._has_peers:
            raise Error(
                "an earlier pass has raised, so the processes may be at different batches; "
                + _RECOVERY_HINT
            )

    def _describe_changes(self, vote: _Vote) -> tuple[_Vote, object]:
        """Returns `vote` with the state of the experts, and the name of their values."""
        changes, index = self._changes, None if vote.is_not_training else self._trainer_step
        has_index = index is not None or self._is_in_iteration or is_called_by_trainer("train")
        if changes is None:
            return vote, index
        if has_index:
            return vote._replace(
                has_change_before_trainer=changes.has_change_before_trainer()
            ), index
        vote = vote._replace(
            has_unnamed_change=changes.has_unnamed_change(),
            awaits_step=changes.is_trained and not changes.has_stepped,
            has_stepped=changes.has_stepped,
        )
        return vote, changes.names or None

    def _take_vote(self, vote: _Vote, index: object, timeout: float | None = None) -> _Vote:
        result = _Vote(*reduce_maximum(self.client, vote, timeout, index))
        self.has_changed_experts |= bool(result.has_change_before_trainer)
        if result.activity == _Activity.TRAINING and result.is_not_training:
            raise Error(f"only some processes have begun a training pass; {_JOIN_HINT}")
        if result.activity < _Activity.EVALUATING or result.has_trainable_experts:
            return result  # No pass follows, or one that needs an index.
        if result.has_unnamed_change:
            raise _UnnamedChangeError(
                "a process has changed its experts other than by an optimizer's step after an "
                "iteration, so one that skips a change and its pass would mix two models; "
                + _UPDATE_HINT
            )
        if result.awaits_step and result.has_stepped:
            raise _UnnamedChangeError(
                "only some processes have taken an optimizer's step for their trainable experts "
                f"since the latest iteration; if that is intended, then {_UPDATE_HINT}"
            )
        return result

    def _select_recorded_layers(self, layer: int, has_input_gradient: bool) -> None:
        """All processes take a layer's backward steps if one of them needs those."""
        layers = range(self._layer_count)
        trainable_layer = next(filter(self._experts.is_trainable, layers), len(layers))
        count = len(layers) - (layer if has_input_gradient else trainable_layer)
        vote = _Vote(_Activity.TRAINING, False, trainable_layer in layers, count)
        result = self._take_vote(*self._describe_changes(vote))
        # With frozen experts, a token's output and gradient do not depend on the others' batches.
        has_index = self._is_in_iteration or self._trainer_step is not None
        if result.has_trainable_experts and self._has_peers and not has_index:
            raise InvalidArgument(
                "several processes train experts, so a pass must name its batch, or a process that "
                "skips one would pair with other batches; run each batch within "
                "`with model.expert_parallelism.run_iteration(index)`"
            )
        if result.has_trainable_experts:
            self._gradients.prepare_pass()
            self.has_changed_experts = True
            if self._changes is not None:
                self._changes.record_training_pass(trainable_layer in layers)
        self._first_recorded_layer = len(layers) - result.recorded_layer_count

    def _take_empty_passes(self, activity: _Activity, timeout: float | None) -> None:
        """Returns when no other process has a higher `activity`."""
        batch = make_empty_batch(self.client)
        vote, index = self._describe_changes(_Vote(activity, True))
        while (result := self._take_vote(vote, index, timeout)).activity > activity:
            for layer in (
                range(self._layer_count) if result.activity == _Activity.EVALUATING else ()
            ):
                with torch.no_grad():
                    self.submit_layer(layer, batch).get_outputs()
        self.client.synchronize()
