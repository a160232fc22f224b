"""The record of a run: one file of JSON lines per process, with CLOCK_MONOTONIC times."""

import base64
import dataclasses
import json
import zlib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

ACKNOWLEDGED = "acknowledged"
FAILED = "StepFailed"
UNKNOWN = "OutcomeUnknown"
RANK_LOST = "RankLost"
UNAVAILABLE = "Unavailable"
FETCHED = "fetched"


@dataclass(eq=False)  # Hashable, as a key of caches.
class Header:
    """What is needed to regenerate the inputs and to interpret the other events."""

    seed: int
    machine_count: int
    expert_count: int
    top_k: int
    hidden_size: int
    layer_count: int
    is_fp8: bool
    expert_api: str  # "builtin", "streaming" or "two_call".
    token_count: int  # The largest batch of a rank.
    window: int  # The most calls that a client has in flight.
    retained_step_count: int
    call_timeout: float
    placement: list[list[int]]
    distinct_token_count: int = 0  # If not 0, all calls draw from this many tokens.
    is_pipelined: bool = False  # A client makes its next call when it has the early outputs.
    model_id: str = ""
    is_rebalancing: bool = False  # `placement` is then only the first one.
    has_external_faults: bool = False  # Status events then stand in for Episode events.


@dataclass
class RankResult:
    """The arrays that a client received for one rank, as base64."""

    rank: int
    row_digests: str
    refused: str
    refused_experts: str


@dataclass
class Submission:
    """A call that has begun. Its inputs are a function of the seed and of these fields."""

    client: int
    group: int
    sequence: int  # Counts the calls of this client.
    position: int  # Counts its calls since it last restarted its pass. The cluster never sees it.
    ranks: list[int]
    start: float
    only_expert: int | None = None  # If set, each token uses one slot, for this expert.


@dataclass
class Call(Submission):
    """A call that has ended, as its client saw it."""

    end: float = 0
    status: str = ACKNOWLEDGED  # Or the name of an exception.
    message: str = ""
    step: int | None = None
    lost_ranks: list[int] = field(default_factory=list)
    results: list[RankResult] = field(default_factory=list)
    has_early_outputs: bool = False
    # The early outputs as they were at that time, except those that equal an entry of `results`.
    early_results: list[RankResult] = field(default_factory=list)
    failure_reason: str = ""  # The name of a StepFailed's reason.

    def is_complete(self) -> bool:
        """Returns whether the call was acknowledged with no lost rank and no refusal."""
        has_refusal = any(decode_array(result.refused, bool).any() for result in self.results)
        return self.status == ACKNOWLEDGED and not self.lost_ranks and not has_refusal


@dataclass
class NonDurableCall(Call):
    """A call of a client with `durable=False`. ACKNOWLEDGED only says that it has returned rows."""


@dataclass
class Resolution:
    """The answer of `get_outcome` for a call that did not return its outcome."""

    client: int
    sequence: int
    end: float
    status: str
    message: str = ""
    step: int | None = None
    ranks: list[int] = field(default_factory=list)
    is_abandoned: bool = False  # The client disconnected before the step could commit.


@dataclass
class Fetch:
    step: int
    rank: int
    node: int  # The machine through which the results were requested.
    start: float
    end: float = 0
    status: str = FETCHED  # Or the name of an exception.
    message: str = ""
    results: list[RankResult] = field(default_factory=list)


@dataclass
class Command:
    """A command that changed the cluster or a client. `error` is empty on success."""

    text: str
    start: float
    end: float
    error: str = ""


@dataclass
class Status:
    """The output of `hulmesh status --json`."""

    time: float
    document: dict[str, Any]


@dataclass
class Outage:
    """An interval in which all machines of at least one of `sides` cannot take part in a step."""

    sides: list[list[int]]
    start: float
    end: float
    blocks_only_commits: bool = False  # Their experts still serve early outputs.


@dataclass
class ProgressWindow:
    """An interval within which each of `clients` must start a step and have it acknowledged."""

    clients: list[int]
    requires_all_machines: bool  # The step must have no lost rank and no refusal.
    start: float
    end: float


@dataclass
class DrainSample:
    """The status two or more steps after a link was slowed to 10%."""

    machine: int
    direction: str
    time: float
    document: dict[str, Any]


@dataclass
class LinkReset:
    """A line of the cluster's log: a node rejected the bytes that it received on a link."""

    line: str
    time: float  # When the log was read.


@dataclass
class CompetingWorker:
    """A `connect` with other experts to machines that have a live worker."""

    owner_process_id: int
    time: float
    error: str  # Empty if it succeeded.


@dataclass
class PlacementChange:
    """An interval in which steps may use `placement` instead of that of the header."""

    placement: list[list[int]]
    start: float
    end: float


@dataclass
class InstalledPlacement:
    """A version of the placement, and the time at which each machine first used it, or None."""

    version: int
    placement: list[list[int]]
    start_times: list[float | None]


@dataclass
class Episode:
    """Faults, their removal and the recovery, with the effects that the promises permit."""

    kind: str
    start: float
    end: float = 0
    fault_count: int = 0
    affected_machines: list[int] = field(default_factory=list)  # May be evicted.
    affected_ranks: list[int] = field(default_factory=list)  # May be lost with their client.
    # May be down, but have no expert and no copy.
    drained_machines: list[int] = field(default_factory=list)
    affected_hosts: list[int] = field(default_factory=list)  # May have no worker.
    permits_failed_steps: bool = False
    # Joins and changes of a worker's owner. Each must fail a step, and no more than a window.
    announcement_count: int = 0
    permits_unknown_outcomes: bool = False
    stalled_clients: list[int] = field(default_factory=list)


Event = (
    (Header | Submission | Call | NonDurableCall | Resolution | Fetch | Command | Status | Outage)
    | ProgressWindow
) | (DrainSample | LinkReset | CompetingWorker | PlacementChange | InstalledPlacement | Episode)
EventType = TypeVar("EventType", bound=Event)
EVENT_TYPES = {event_type.__name__: event_type for event_type in Event.__args__}  # type: ignore[attr-defined]


def encode_array(array: np.ndarray) -> str:
    return base64.b64encode(array.tobytes()).decode()


def decode_array(text: str, dtype: type) -> np.ndarray:
    return np.frombuffer(base64.b64decode(text), dtype)


def compute_row_digests(rows: np.ndarray) -> np.ndarray:
    return np.fromiter(map(zlib.crc32, np.ascontiguousarray(rows)), np.uint32, len(rows))


def encode_result(rank: int, result: Any) -> RankResult:
    arrays = (compute_row_digests(result.output), result.refused, result.refused_experts)
    return RankResult(rank, *map(encode_array, arrays))


class HistoryWriter:
    """Appends the events of one process to its file."""

    def __init__(self, record_directory: Path, name: str) -> None:
        self._path = record_directory / f"{name}.jsonl"

    def append_event(self, event: Event) -> None:
        line = json.dumps([type(event).__name__, dataclasses.asdict(event)])
        with self._path.open("a") as file:
            file.write(line + "\n")


class History:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        headers = self.get_events(Header)
        if len(headers) != 1:
            raise ValueError(f"the record has header_count={len(headers)}, expected 1")
        self.header = headers[0]

    def get_events(self, event_type: type[EventType]) -> list[EventType]:
        return [event for event in self.events if type(event) is event_type]


def load_history(record_directory: Path) -> History:
    events = []
    for path in sorted(record_directory.glob("*.jsonl")):
        # The text after the last newline is empty, or the partial event of a killed client.
        for line in path.read_text().split("\n")[:-1]:
            type_name, fields = json.loads(line)
            for name in fields.keys() & {"results", "early_results"}:
                fields[name] = [RankResult(**result) for result in fields[name]]
            events.append(EVENT_TYPES[type_name](**fields))
    return History(events)
