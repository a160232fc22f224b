"""Mixture-of-Experts dispatch and combine on a torus with no switch."""

from hulmesh import reference
from hulmesh._native import ClusterSettings
from hulmesh.client import Client, connect
from hulmesh.errors import (
    Error,
    ExpertFailed,
    InvalidArgument,
    OutcomeUnknown,
    RankLost,
    ResultExpired,
    ResultLost,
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
    "ClusterSettings",
    "DispatchHandle",
    "Error",
    "ExpertFailed",
    "InvalidArgument",
    "LocalCluster",
    "OutcomeUnknown",
    "PendingStep",
    "RankLost",
    "RankResult",
    "ReceivedTokens",
    "ResultExpired",
    "ResultLost",
    "StepFailed",
    "StepOutcome",
    "StepResult",
    "StepTicket",
    "TokensRefused",
    "Unavailable",
    "connect",
    "reference",
]
