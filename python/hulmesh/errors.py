"""The exceptions of Hulmesh. They can be pickled, so they may cross process boundaries."""

import enum
from typing import Any, NamedTuple


class StepTicket(NamedTuple):
    """Identifies one client's call before its step has a number.

    Valid in any client of the same cluster, unless the call still waited for its index: `job` is
    then 0, and only its own client knows the ticket.
    """

    job: int
    call_index: int
    client: int = 0  # `get_outcome` needs this field and the next.
    cluster: int = 0


class FailureReason(enum.IntEnum):
    """Why a step failed. The values are those of the C++ client's FailureKind."""

    UNKNOWN = 0  # Only from `fetch`, and for a call that was never sent.
    REJECTED = 1  # A rank's call was invalid or was cancelled.
    MISMATCH = 2  # The ranks disagree on the layer, the label or the kind of call.
    TIMEOUT = 3  # The message names the late ranks, workers or disks.
    JOIN = 4  # A process has joined the job. All ranks restart at a common point.
    OWNER_CHANGE = 5  # A worker was replaced by one that may have other weights.
    MODEL_MISMATCH = 6  # A worker that the step needs has another model id.
    NO_CAPACITY = 7  # The step does not fit a node's memory or the disks.
    TOO_FEW_MACHINES = 8  # No second machine is left to store a copy.
    ABANDONED = 9  # No live machine has the call.


class Error(Exception):
    """The base class of all exceptions of Hulmesh."""

    def __str__(self) -> str:
        return str(self.args[0]) if self.args else ""


class InvalidArgument(Error, ValueError):
    """An argument is invalid. The message names the parameter and its value."""


class StepFailed(Error):
    """The step has failed for `reason`: no rank has a result. Later calls may succeed.

    `step` is None if the step has no number yet. For FailureReason.MISMATCH, `minimum_label` is the
    lowest label of the calls that were compared. For TIMEOUT and REJECTED, it is the label of one
    of the step's calls, or 0 if that is unknown. `next_iteration` is for `run_iteration`.
    """

    def __init__(
        self,
        message: str,
        step: int | None,
        reason: int = 0,
        minimum_label: int = 0,
        next_iteration: int = 0,
    ) -> None:
        super().__init__(message, step, reason, minimum_label, next_iteration)
        self.step = step
        self.reason = FailureReason(reason)
        self.minimum_label = minimum_label
        self.next_iteration = next_iteration


class OutcomeUnknown(Error):
    """The timeout expired first. `Client.get_outcome(ticket)` tells whether the step committed."""

    def __init__(self, message: str, ticket: tuple[int, ...]) -> None:
        super().__init__(message, ticket)
        self.ticket = StepTicket(*ticket)


class IterationFailed(Error):
    """This client has not committed the iteration. `__cause__` is the error of its step.

    `next_index` is the lowest index that the job can still run: that of the failed iteration, or a
    higher one if another rank has begun that, or the job has committed the one before it.
    """

    def __init__(self, message: str, next_index: int) -> None:
        super().__init__(message, next_index)
        self.next_index = next_index


class TokensRefused(Error):
    """Some tokens needed an unavailable expert. `result`, a StepResult, has the others."""

    def __init__(self, message: str, result: Any) -> None:
        super().__init__(message, result)
        self.result = result


class RankLost(Error):
    """The rank's machine or client was absent from the step, so it has no result."""


class ResultExpired(Error):
    """The results or the outcome are past the retention period, or were released."""


class ResultLost(Error):
    """No machine has a copy of the results."""


class ResultUnreachable(ResultLost):
    """An absent machine may have the results, or `hulmesh recover` has missed the outcome."""


class Unavailable(Error):
    """No node answered within the timeout."""


class ClientRejected(Unavailable):
    """The cluster refuses this client for good: another process owns its ranks or their experts,
    or the state directory now holds another cluster."""


class _OutOfMemory(Error, MemoryError):
    """This process lacks the memory for a call. The peers do not know that."""


class ExpertFailed(Error):
    """One of this worker's functions raised an exception."""
