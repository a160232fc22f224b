"""Mixture-of-Experts dispatch and combine on a torus with no switch."""

from hulmesh import reference
from hulmesh._native import ClusterSettings, __version__
from hulmesh.client import Client, connect
from hulmesh.errors import (
    ClientRejected,
    Error,
    ExpertFailed,
    FailureReason,
    InvalidArgument,
    IterationFailed,
    OutcomeUnknown,
    RankLost,
    ResultExpired,
    ResultLost,
    ResultUnreachable,
    StepFailed,
    StepTicket,
    TokensRefused,
    Unavailable,
)
from hulmesh.local_cluster import LocalCluster
from hulmesh.results import RankResult, ReceivedTokens, StepOutcome, StepResult
from hulmesh.steps import DispatchHandle, PendingStep

__all__ = [
    "Client",
    "ClientRejected",
    "ClusterSettings",
    "DispatchHandle",
    "Error",
    "ExpertFailed",
    "FailureReason",
    "InvalidArgument",
    "IterationFailed",
    "LocalCluster",
    "OutcomeUnknown",
    "PendingStep",
    "RankLost",
    "RankResult",
    "ReceivedTokens",
    "ResultExpired",
    "ResultLost",
    "ResultUnreachable",
    "StepFailed",
    "StepOutcome",
    "StepResult",
    "StepTicket",
    "TokensRefused",
    "Unavailable",
    "__version__",
    "connect",
    "reference",
]
