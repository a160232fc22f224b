"""The initial state of a parallelized model: a worker serves immutable versions of its experts."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from hulmesh._iterations import Iteration, is_known_to_peers
from hulmesh.client import Client
from hulmesh.errors import (
    Error,
    FailureReason,
    InvalidArgument,
    IterationFailed,
    OutcomeUnknown,
    RankLost,
    StepFailed,
)
from hulmesh.steps import PendingStep
from hulmesh.transformers._group_steps import (
    append_hint,
    collect_digests,
    compare_values,
    find_maximum_if_unequal,
    has_reason,
    make_label,
    submit_layer,
)
from hulmesh.transformers._local_experts import LocalExperts
from hulmesh.transformers._versions import Version
from hulmesh.transformers._weights import ExpertKey, ExpertWeights

_UPDATE_HINT = (
    "this process keeps its version. All processes must enter update_experts() with the same index"
)
VERSION_HINT = (
    "all processes must make this call with the same get_version(); restart one that differs with "
    "the others' version="
)

_Result = TypeVar("_Result")


def repeat_after_restart(call: Callable[[], _Result], timeout: float) -> _Result:
    """Repeats `call`, for up to `timeout` seconds, if its steps were lost with the client's node.
    Only for a job without peers."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            return call()
        except (RankLost, StepFailed) as error:
            is_lost = isinstance(error, RankLost) or error.reason == FailureReason.ABANDONED
            if not is_lost or time.monotonic() >= deadline:
                raise


class _UpdateIteration(Iteration):
    """Update `index` is iteration `2 * index` of `group`. The next one is its final barrier."""

    def __init__(self, group: Client, index: int) -> None:
        # A process that is lost later keeps its version, and may have an expert's only copy.
        super().__init__(group, 2 * index, True, group._timeout, allow_new_losses=False)

    def check_new_losses(self) -> None:
        """Raises RankLost if a finished step has lost a rank that the entry step had."""
        lost_ranks, _ = self._job._native.get_iteration_progress()
        self._check_lost_ranks(lost_ranks)

    def _make_error(self, cause: Error) -> IterationFailed:
        next_index = (super()._make_error(cause).next_index + 1) // 2
        return IterationFailed(f"update {self._index // 2} has failed: {cause}", next_index)


class ServingState:
    """`client` is the worker, and a job of its own, so no process waits for the steps of another.
    `group` belongs to the job of all processes. `disconnect` closes the model."""

    def __init__(
        self,
        client: Client,
        group: Client,
        experts: LocalExperts,
        disconnect: Callable[[], None],
    ) -> None:
        self.client = client
        self.group = group
        self._experts = experts
        self._disconnect = disconnect
        self._candidate = experts.weights.version  # Of the latest update.
        self._update_index = -1  # Of the latest update, also if it has failed.
        self._update_thread: threading.Thread | None = None
        self._has_group_steps = False  # Since the end of the previous pass.
        self._awaits_group_step = False  # The others are within the layers of a lockstep pass.

    def close(self, wait: bool) -> None:
        try:
            self.group.close(wait=False)
        finally:
            self.client.close(wait=wait)

    def submit_layer(self, layer: int, batch: Any, is_lockstep: bool) -> PendingStep:
        if not is_lockstep:
            return self.client.submit({self.client.ranks[0]: batch}, layer, copy=False)
        self._has_group_steps = self._awaits_group_step = True
        label = make_label("lockstep", self._experts.weights.version.name)
        step = submit_layer(self.group, self._experts.run_experts, layer, batch, label)
        self._awaits_group_step = layer < len(self._experts.modules) - 1
        return step

    def end_pass(self) -> None:
        # The pass has its outputs, so it does not need the commit of a lost step.
        repeat_after_restart(self.client.synchronize, self.client._timeout)
        # Without steps, it would raise the failures of the final steps of finished processes.
        if self._has_group_steps:
            self._has_group_steps = self._awaits_group_step = False
            self.group.synchronize()

    def abort_pass(self, error: BaseException | None) -> None:
        """Fails the same lockstep pass on the other processes."""
        is_awaited, self._awaits_group_step = self._awaits_group_step, False
        if is_awaited and not is_known_to_peers(self.group, error):
            self.group.reject_step(f"a pass of rank {self.group.ranks[0]} has raised {error!r}")

    def is_updating(self) -> bool:
        return self._update_thread is threading.current_thread()

    @contextlib.contextmanager
    def update_experts(self, index: int | None) -> Iterator[None]:
        """Without `index`, it counts the calls."""
        if self.is_updating():
            yield
            return
        self._update_index = self._update_index + 1 if index is None else index
        if self._update_index <= (published := self.group._iteration_state.committed_index // 2):
            raise InvalidArgument(f"index={index} is not above {published}, the latest update's")
        weights = self._experts.weights
        with self._experts.hold_experts():
            self._candidate, is_prepared = weights.version, False
            try:
                with append_hint(_UPDATE_HINT), contextlib.ExitStack() as scope:
                    iteration, step = self._begin_update(scope)
                    old_version = self._candidate = weights.version
                    with self._stage_writes():
                        yield
                    changed = self._experts.take_staged_experts()
                    self._prepare_version(iteration, changed, step)
                    is_prepared = True  # The end of `scope` takes the commit step.
            except BaseException as error:
                # After any other exception, the others may have committed these files.
                cause = error.__cause__ if isinstance(error, IterationFailed) else None
                if not is_prepared or isinstance(cause, StepFailed):
                    weights.delete_version(self._candidate)
                raise
            if self._candidate.name != old_version.name:
                self._commit_version(self._candidate, changed)
        # No step may reach a worker of the old version. If this fails, such a step raises.
        with (
            contextlib.suppress(Error),
            self.group.run_iteration(iteration._index + 1, allow_lost_ranks=True),
        ):
            pass
        weights.delete_version(old_version)

    def _begin_update(self, scope: contextlib.ExitStack) -> tuple[_UpdateIteration, int]:
        """Returns the update's iteration, and the step in which the processes have compared their
        versions. Those with an older version than another process leave first."""
        while True:
            version, has_entered = self._experts.weights.version, False
            try:
                with contextlib.ExitStack() as attempt:
                    iteration = self._enter_update(attempt)
                    has_entered = True
                    with append_hint(VERSION_HINT):
                        step = compare_values(
                            self.group, "update", version.name, version.update_count
                        )
                    scope.push(attempt.pop_all())
                    return iteration, step
            except IterationFailed as error:
                if not has_entered or not has_reason(error.__cause__, FailureReason.MISMATCH):
                    raise
                maximum_count = find_maximum_if_unequal(self.group, version.update_count)
                if maximum_count is None:
                    raise
                self._follow_latest_version(maximum_count)

    def _follow_latest_version(self, maximum_count: int) -> None:
        """Collective. A process that has missed updates stays if they have restored its version."""
        weights = self._experts.weights
        name, is_latest = weights.version.name, weights.version.update_count == maximum_count
        name_hash = make_label(name) + 1
        latest_hash = find_maximum_if_unequal(self.group, name_hash if is_latest else 0)
        if is_latest or latest_hash is None:  # None: the processes with that count have been lost.
            return
        if latest_hash != name_hash:
            self._disconnect()
            raise Error(
                f"this process has version={name!r}, which the others have replaced without it, "
                "and has disconnected; restart it with their version="
            )
        weights.refresh_version(maximum_count)

    def _enter_update(self, scope: contextlib.ExitStack) -> _UpdateIteration:
        """Pairs this update only with the others' of the same index, so a late process fails those
        that it has missed."""
        retry_deadline = time.monotonic() + self.group._timeout / 2
        while True:
            iteration = _UpdateIteration(self.group, self._update_index)
            try:
                scope.enter_context(iteration)
            except IterationFailed as error:
                # The others' entry can announce this process's return before it has made the call.
                is_join = has_reason(error.__cause__, FailureReason.JOIN)
                if is_join and time.monotonic() < retry_deadline:
                    continue
                raise
            else:
                return iteration

    @contextlib.contextmanager
    def _stage_writes(self) -> Iterator[None]:
        self._experts.store.staged, self._update_thread = {}, threading.current_thread()
        try:
            yield
        finally:
            self._update_thread = None

    def _prepare_version(
        self, iteration: _UpdateIteration, changed: dict[ExpertKey, ExpertWeights], step: int
    ) -> None:
        """Saves `changed`, and makes `_candidate` the version on which all processes agree."""
        experts, weights, old_version = self._experts, self._experts.weights, self._candidate
        own_digests = {key: old_version.digests.get(key) for key in experts.store.served}
        try:
            for key, each in changed.items():
                own_digests[key] = weights.save_expert(key, each, step)
        finally:
            self._candidate = old_version.apply_update(own_digests, step)
        digests: dict[ExpertKey, str | None] = {}
        for layer in range(len(experts.modules)):
            digests.update(collect_digests(self.group, own_digests, layer))
        # A process whose replica differs from the one that has answered gets another version.
        self._candidate = old_version.apply_update(digests | own_digests, step)
        if self._candidate.name != old_version.name:
            try:
                weights.save_manifest(self._candidate)
            except InvalidArgument:
                # A process that leaves the update deletes its files, which replicas share. The
                # directory is the cause only if all processes take the next step.
                self._compare_manifests()
                iteration.check_new_losses()
                raise
        self._compare_manifests()

    def _compare_manifests(self) -> None:
        with append_hint("the replicas of an expert must get equal values"):
            compare_values(self.group, "manifest", self._candidate.name)

    def _commit_version(self, version: Version, changed: dict[ExpertKey, ExpertWeights]) -> None:
        def replace_weights() -> None:
            self._experts.commit_version(version, changed)

        try:
            with contextlib.suppress(OutcomeUnknown):  # Steps raise until the cluster has the id.
                self.client.set_model_id(version.model_id, replace_weights)
        except Error as error:
            raise Error(
                f"only the other processes have switched to version={version.name!r}; restart this "
                f"one with it: {error}"
            ) from error
