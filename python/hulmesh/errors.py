"""The exceptions of Hulmesh. They can be pickled, so they may cross process boundaries."""

from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from hulmesh.results import StepResult


class StepTicket(NamedTuple):
    """Identifies a call before its step has a number. Valid in any client of the same cluster."""

    group: int
    sequence: int
    earliest_step: int


class Error(Exception):
    """The base class of all exceptions of Hulmesh."""

    def __str__(self) -> str:
        return str(self.args[0]) if self.args else ""


class InvalidArgument(Error, ValueError):
    """An argument is invalid. The message names the parameter and its value."""


class StepFailed(Error):
    """Step `step` is recorded as failed: no rank has a result. The next step may succeed."""

    def __init__(self, message: str, step: int) -> None:
        super().__init__(message, step)
        self.step = step


class OutcomeUnknown(Error):
    """The timeout expired first. `Client.get_outcome(ticket)` tells whether the step committed."""

    def __init__(self, message: str, ticket: tuple[int, int, int]) -> None:
        super().__init__(message, ticket)
        self.ticket = StepTicket(*ticket)


class TokensRefused(Error):
    """The step was acknowledged, but some tokens needed an unavailable expert. See `result`."""

    def __init__(self, message: str, result: "StepResult") -> None:
        super().__init__(message, result)
        self.result = result


class RankLost(Error):
    """The rank's machine was not a member when the step committed, so it has no result."""


class ResultExpired(Error):
    """The results or the outcome are past the retention period, or were released."""


class ResultLost(Error):
    """No live machine has a copy of the results."""


class Unavailable(Error):
    """No node answered within the timeout."""


class ExpertFailed(Error):
    """The client's `expert_fn` raised an exception, so the tokens of that call were refused."""
