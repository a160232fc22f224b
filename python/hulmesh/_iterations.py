"""A scope of steps that has an explicit index, and commits on all ranks or on none."""

import contextlib
import time
import weakref

from hulmesh._job import Job
from hulmesh._torch_support import is_checkpoint_error
from hulmesh.errors import (
    Error,
    FailureReason,
    IterationFailed,
    OutcomeUnknown,
    RankLost,
    StepFailed,
    TokensRefused,
)

INDEX_LIMIT = 2**60

_STEP_ERRORS = (StepFailed, OutcomeUnknown, RankLost, TokensRefused)
# An entry step fails with these if another rank has not yet left an earlier attempt.
_RETRIED_REASONS = (
    FailureReason.REJECTED,
    FailureReason.MISMATCH,
    FailureReason.TIMEOUT,
    FailureReason.JOIN,
)


def is_known_to_peers(job: Job, error: BaseException | None) -> bool:
    """Returns whether `error` is a failure of `job`. A StepFailed can also be another client's."""
    if not isinstance(error, StepFailed):
        return False
    _, has_failed_step = job._native.get_iteration_progress()
    return has_failed_step


class Iteration:
    """The context manager of `Client.run_iteration`.

    An entry or a commit step pairs only with its counterpart, and the job records each commit.
    Without `allow_new_losses`, `allow_lost_ranks` covers only the ranks that the entry step lost.
    """

    def __init__(
        self,
        job: Job,
        index: int,
        allow_lost_ranks: bool,
        timeout: float,
        allow_new_losses: bool = True,
    ) -> None:
        self._job = job
        self._index = index
        self._allow_lost_ranks = allow_lost_ranks
        self._allow_new_losses = allow_new_losses
        self._required_ranks: set[int] = set()
        self._timeout = timeout

    def __enter__(self) -> None:
        self.wait_for_ranks()
        self._job._iteration_state.open_scope = weakref.ref(self)

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        self._job._iteration_state.open_scope = None
        if error is not None:
            return self._abort(self._find_cause(error) if is_checkpoint_error(error) else error)
        try:
            self._job.synchronize(timeout=self._timeout)
            lost_ranks, _ = self._job._native.get_iteration_progress()
            self._check_lost_ranks(lost_ranks)
        except BaseException as step_error:
            self._abort(step_error)
            raise
        try:
            self._check_step_ranks(self._take_commit_step())
        except (StepFailed, RankLost) as commit_error:
            self._discard_errors()
            raise self._make_error(commit_error) from commit_error
        self._job._iteration_state.committed_index = self._index

    def wait_for_ranks(self) -> None:
        """Takes only the entry step, after which the ranks' calls pair. The index stays unused."""
        self._job._iteration_state.open_scope = None
        try:
            self._job.synchronize(timeout=self._timeout)
            self._check_step_ranks(lost_ranks := self._take_entry_step())
            if not self._allow_new_losses:
                self._required_ranks = self._job._world.difference(lost_ranks)
            self._job._backward_state.may_have_stale_experts = False
        except _STEP_ERRORS as error:
            self._discard_errors()
            raise self._make_error(error) from error

    def _take_step(self, is_commit: bool) -> list[int]:
        # The job must not record a commit that its ranks would then reject.
        required_ranks = self._required_ranks if self._allow_lost_ranks else self._job._world
        take_step = self._job._native.take_iteration_step
        return take_step(is_commit, self._index, len(required_ranks), self._timeout).lost_ranks

    def _take_entry_step(self) -> list[int]:
        """Returns the lost ranks once all others have passed this index."""
        # The failure of an earlier attempt arrives at once, and this step's own timeout later.
        retry_deadline = time.monotonic() + self._timeout / 2
        while True:
            try:
                return self._take_step(is_commit=False)
            except StepFailed as failure:
                if (
                    failure.next_iteration > self._index
                    or failure.reason not in _RETRIED_REASONS
                    or time.monotonic() >= retry_deadline
                ):
                    raise
            self._discard_errors()

    def _take_commit_step(self) -> list[int]:
        """Returns the lost ranks. Raises OutcomeUnknown if a second timeout yields no outcome."""
        try:
            return self._take_step(is_commit=True)
        except OutcomeUnknown as error:
            outcome = self._job.get_outcome(error, timeout=self._timeout)
        if not outcome.is_committed:
            raise StepFailed(outcome.failure_reason, outcome.step, outcome.reason or 0)
        return sorted(self._job._world.difference(outcome.ranks))

    def _check_step_ranks(self, lost_ranks: list[int]) -> None:
        # A lost client still gets the outcome of its peers' step, whatever its own call was.
        if set(self._job.ranks) <= set(lost_ranks):
            raise RankLost(f"all ranks {self._job.ranks} of this client were lost")
        self._check_lost_ranks(lost_ranks)

    def _check_lost_ranks(self, lost_ranks: list[int]) -> None:
        if lost_ranks and not self._allow_lost_ranks:
            raise RankLost(f"ranks {lost_ranks} were lost, and allow_lost_ranks=False")
        if new_losses := self._required_ranks.intersection(lost_ranks):
            raise RankLost(f"ranks {sorted(new_losses)} were lost after it had begun")

    def _find_cause(self, error: BaseException) -> BaseException:
        """Returns the error of a step that explains the CheckpointError `error`, or else `error`.
        A layer that is recomputed without a lost rank's tokens has tensors of other shapes."""
        try:
            self._job._backward_state.discard_open_step()
            self._job.synchronize(timeout=self._timeout)
        except _STEP_ERRORS as step_error:
            return step_error
        lost_ranks, _ = self._job._native.get_iteration_progress()
        return RankLost(f"ranks {lost_ranks} were lost in a recomputation") if lost_ranks else error

    def _abort(self, error: BaseException) -> None:
        """Fails the other ranks' next step, so that they do not wait for their timeout."""
        with contextlib.suppress(Error):  # The client may be closed.
            self._job._backward_state.discard_open_step()
            if not is_known_to_peers(self._job, error):
                reason = f"iteration {self._index} raised {error!r}"
                self._job.reject_step(reason, timeout=self._timeout)
        if isinstance(error, Exception):  # An interrupt or an exit must not wait.
            self._discard_errors()
        if isinstance(error, _STEP_ERRORS):
            raise self._make_error(error) from error

    def _discard_errors(self) -> None:
        """Makes the next call pair with the other ranks' first call after the failure."""
        with contextlib.suppress(Error):
            self._job.synchronize(timeout=self._timeout)

    def _make_error(self, cause: Error) -> IterationFailed:
        next_index = max(self._index, cause.next_iteration if isinstance(cause, StepFailed) else 0)
        return IterationFailed(f"iteration {self._index} has failed: {cause}", next_index)
