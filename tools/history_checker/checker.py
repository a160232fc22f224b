"""Judges a record against the promises of docs/guarantees.md. It needs no cluster."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from .exact_sum import widen_bf16
from .history import (
    ACKNOWLEDGED,
    FAILED,
    FETCHED,
    UNKNOWN,
    Call,
    Command,
    DrainSample,
    Episode,
    Fetch,
    History,
    LinkReset,
    ProgressWindow,
    RankResult,
    Resolution,
    Status,
    decode_array,
)
from .timeline import Timeline
from .workload import StepInputs, compute_expected_rows_of_ranks, generate_inputs, list_expert_hosts

DEADLINE_SLACK_SECONDS = 5.0
# A link at 10% that carries this part of the busiest link's bytes takes 2.5 times as long.
MAX_DRAINED_BYTE_FRACTION = 0.25

CallKey = tuple[int, int]  # Group and sequence number.


@dataclass
class Violation:
    promise: str
    time: float
    description: str


def describe_call(call: Call | Resolution) -> str:
    return f"client={call.client} sequence={call.sequence} step={call.step}"


def describe_fetch(fetch: Fetch) -> str:
    return f"fetch of step={fetch.step} rank={fetch.rank} through node={fetch.node}"


class HistoryChecker:
    def __init__(self, history: History) -> None:
        self.counts: Counter[str] = Counter()
        self.timeline = Timeline(history)
        self._history = history
        self._header = history.header
        self._calls = history.get_events(Call)
        self._hosts = [
            list_expert_hosts(self._header, layer) for layer in range(self._header.layer_count)
        ]
        self._outcomes: dict[CallKey, list[Call | Resolution]] = defaultdict(list)
        outcomes: list[Call | Resolution] = [*self._calls, *history.get_events(Resolution)]
        for outcome in outcomes:
            if outcome.status in (ACKNOWLEDGED, FAILED):
                self._outcomes[outcome.group, outcome.sequence].append(outcome)
        self._fetches: dict[int | None, list[Fetch]] = defaultdict(list)
        for fetch in history.get_events(Fetch):
            self._fetches[fetch.step].append(fetch)

    def find_violations(self) -> list[Violation]:
        self.counts["faults"] = sum(item.fault_count for item in self._history.get_events(Episode))
        violations = [*self._check_order(), *self._check_progress(), *self._check_drains()]
        for command in self._history.get_events(Command):
            if command.error:
                violations.append(
                    Violation("operation", command.end, f"{command.text}: {command.error}")
                )
        # No episode corrupts a link, so the sender is at fault, although the retry hides it.
        for reset in self._history.get_events(LinkReset):
            violations.append(Violation("link", reset.time, reset.line))
        for call in self._calls:
            violations += self._check_status(call)
        for key, outcomes in self._outcomes.items():
            violations += self._check_step(key, outcomes)
        return sorted(violations, key=lambda violation: violation.time)

    def _check_order(self) -> Iterator[Violation]:
        """Step numbers are unique, and follow both the sequence of a group and real time."""
        keys_by_step: dict[int | None, CallKey] = {}
        latest_steps: dict[int, int] = {}
        for key, (first, *others) in sorted(self._outcomes.items()):
            for other in others:
                if (other.status, other.step) != (first.status, first.step):
                    yield Violation(
                        "P2",
                        other.end,
                        f"{describe_call(first)} is {first.status}, "
                        f"but {describe_call(other)} is {other.status}",
                    )
            if keys_by_step.setdefault(first.step, key) != key:
                yield Violation("P2", first.end, f"{describe_call(first)} reuses a step number")
            if first.status == ACKNOWLEDGED and first.step is not None:
                if first.step < latest_steps.get(first.group, -1):
                    yield Violation("P2", first.end, f"{describe_call(first)} is out of order")
                latest_steps[first.group] = first.step
        acknowledged = [call for call in self._calls if call.status == ACKNOWLEDGED]
        steps = np.array([call.step for call in acknowledged])
        ends = np.array([call.end for call in acknowledged])
        for call in acknowledged:
            # A client whose ranks are all lost is told of steps that its group took without it.
            if call.results and ((ends < call.start) & (steps > call.step)).any():
                yield Violation(
                    "P2", call.end, f"{describe_call(call)} began after a later step completed"
                )

    def _check_progress(self) -> Iterator[Violation]:
        if not any(call.status == ACKNOWLEDGED for call in self._calls):
            yield Violation("progress", 0, "no step was acknowledged")
        for window in self._history.get_events(ProgressWindow):
            progressing_clients = {
                call.client
                for call in self._calls
                if window.start <= call.start
                and call.end <= window.end
                and call.status == ACKNOWLEDGED
                and (not window.requires_all_machines or call.is_complete())
            }
            if blocked_clients := set(window.clients) - progressing_clients:
                yield Violation(
                    "progress",
                    window.start,
                    f"clients={sorted(blocked_clients)} had no acknowledged step within "
                    f"{window.end - window.start:.1f} s "
                    f"(requires_all_machines={window.requires_all_machines})",
                )

    def _check_drains(self) -> Iterator[Violation]:
        for sample in self._history.get_events(DrainSample):
            self.counts["drain samples"] += 1
            name = f"link machine={sample.machine} direction={sample.direction}"
            links = [
                link
                for link in sample.document["degraded_links"]
                if (link["machine"], link["direction"]) == (sample.machine, sample.direction)
            ]
            busiest_bytes = max(link["step_bytes"] for link in sample.document["busiest_links"])
            if not links:
                yield Violation("P6", sample.time, f"{name} is not listed as degraded")
            elif links[0]["step_bytes"] > MAX_DRAINED_BYTE_FRACTION * busiest_bytes:
                yield Violation(
                    "P6",
                    sample.time,
                    f"{name} has step_bytes={links[0]['step_bytes']} at 10% of its rate, "
                    f"the busiest link has {busiest_bytes}",
                )

    def _check_status(self, call: Call) -> Iterator[Violation]:
        """A call ends by its deadline, and fails only during a fault that permits it."""
        self.counts[f"calls {call.status}"] += 1
        episodes = self.timeline.find_episodes(call.start, call.end)
        is_permitted = {
            ACKNOWLEDGED: True,
            FAILED: any(episode.permits_failed_steps for episode in episodes),
            UNKNOWN: any(episode.permits_unknown_outcomes for episode in episodes),
        }
        # Without a live rank, a client has no node that could tell it the outcome.
        has_survivor = not set(call.ranks) <= self.timeline.find_affected_machines(
            call.start, call.end
        )
        if not is_permitted.get(call.status, False) and (has_survivor or episodes == []):
            yield Violation(
                "availability", call.end, f"{describe_call(call)}: {call.status}: {call.message}"
            )
        is_stalled = any(call.client in episode.stalled_clients for episode in episodes)
        duration = call.end - call.start
        if duration > self._header.call_timeout + DEADLINE_SLACK_SECONDS and not is_stalled:
            yield Violation("deadline", call.end, f"{describe_call(call)} took {duration:.1f} s")
        outcomes = self._outcomes.get((call.group, call.sequence), [])
        if call.status == UNKNOWN and all(outcome.client != call.client for outcome in outcomes):
            yield Violation("outcome", call.end, f"{describe_call(call)} was never resolved")

    def _check_step(self, key: CallKey, outcomes: list[Call | Resolution]) -> Iterator[Violation]:
        fetches = self._fetches[outcomes[0].step]
        if outcomes[0].status == FAILED:
            for fetch in fetches:
                if fetch.status == FETCHED:
                    yield Violation("P1", fetch.end, f"{describe_fetch(fetch)}: the step failed")
                elif fetch.status in ("ResultLost", "ResultExpired", "RankLost"):
                    yield Violation(
                        "P4", fetch.end, f"{describe_fetch(fetch)}: {fetch.status}, not StepFailed"
                    )
            return
        inputs = generate_inputs(self._header, *key)
        calls = [call for call in outcomes if isinstance(call, Call) and call.status != FAILED]
        if any(call.skips_experts for call in calls):
            inputs.expert_ids[:] = -1
        ranks = {result.rank for call in calls for result in call.results}
        ranks |= {result.rank for fetch in fetches for result in fetch.results}
        expected_rows = compute_expected_rows_of_ranks(self._header, inputs, ranks)
        for call in calls:
            yield from self._check_ranks(call, calls[0])
            yield from self._check_refusals(call, inputs)
            for result in call.results:
                if error := self._compare_rows(result, inputs, expected_rows):
                    yield Violation("P1", call.end, f"{describe_call(call)} {error}")
        known_results = {result.rank: result for call in calls for result in call.results}
        for fetch in fetches:
            self.counts[f"fetches {fetch.status}"] += 1
            if fetch.status != FETCHED:
                if not self._is_fetch_error_permitted(fetch, outcomes):
                    yield Violation(
                        "P4", fetch.end, f"{describe_fetch(fetch)}: {fetch.status}: {fetch.message}"
                    )
            elif any(fetch.rank in call.lost_ranks for call in calls):
                yield Violation("P4", fetch.end, f"{describe_fetch(fetch)}: the rank was lost")
            elif error := self._compare_rows(fetch.results[0], inputs, expected_rows):
                yield Violation("P4", fetch.end, f"{describe_fetch(fetch)}: {error}")
            elif known_results.setdefault(fetch.rank, fetch.results[0]) != fetch.results[0]:
                yield Violation("P4", fetch.end, f"{describe_fetch(fetch)}: the refusals changed")

    def _check_ranks(self, call: Call, first_call: Call) -> Iterator[Violation]:
        """Each rank has a result or is lost, and the lost ranks are those that a fault explains."""
        name, lost_ranks = describe_call(call), set(call.lost_ranks)
        self.counts["lost ranks"] += len(lost_ranks & set(call.ranks))
        if [result.rank for result in call.results] != sorted(set(call.ranks) - lost_ranks):
            yield Violation("P1", call.end, f"{name} has a rank that is neither lost nor served")
        if call.lost_ranks != first_call.lost_ranks:
            yield Violation(
                "P1",
                call.end,
                f"{name} has lost_ranks={call.lost_ranks}, "
                f"client={first_call.client} has {first_call.lost_ranks}",
            )
        if unexplained := lost_ranks - self.timeline.find_affected_machines(call.start, call.end):
            yield Violation(
                "eviction", call.end, f"{name} lost healthy ranks={sorted(unexplained)}"
            )
        served_ranks = {result.rank for result in call.results}
        for outage in self.timeline.find_covering_outages(call.start, call.end):
            if all(served_ranks.intersection(side) for side in outage.sides):
                yield Violation("P2", call.end, f"{name} has results of unreachable {outage.sides}")

    def _check_refusals(self, call: Call, inputs: StepInputs) -> Iterator[Violation]:
        """The refused slots include those of dead hosts, and none of healthy hosts."""
        affected = self.timeline.find_affected_machines(call.start, call.end)
        dead = self.timeline.find_dead_machines(call.start, call.end)
        hosts = self._hosts[inputs.layer]
        if self._header.expert_api == "two_call":
            # After the dispatch barrier, another replica cannot run the expert for a dead host.
            is_refusable = [bool(machines & affected) for machines in hosts]
        else:
            is_refusable = [machines <= affected for machines in hosts]
        # The appended entries are those of expert id -1.
        may_refuse = np.array([*is_refusable, False])[inputs.expert_ids]
        must_refuse = np.array([*(machines <= dead for machines in hosts), False])[
            inputs.expert_ids
        ]
        unexplained: set[int] = set()
        missing: set[int] = set()
        for result in call.results:
            tokens = inputs.get_token_slice(result.rank)
            refused = decode_array(result.refused_experts, bool).reshape(-1, self._header.top_k)
            if refused.shape == may_refuse[tokens].shape:  # _compare_rows reports other shapes.
                unexplained.update(
                    inputs.expert_ids[tokens][refused & ~may_refuse[tokens]].tolist()
                )
                missing.update(inputs.expert_ids[tokens][~refused & must_refuse[tokens]].tolist())
        for experts, text in ((unexplained, "refused live"), (missing, "did not refuse dead")):
            if experts:
                listed_hosts = {expert: hosts[expert] for expert in sorted(experts)[:8]}
                yield Violation(
                    "P3", call.end, f"{describe_call(call)} {text} experts, hosts={listed_hosts}"
                )

    def _compare_rows(self, result: RankResult, inputs: StepInputs, all_rows: np.ndarray) -> str:
        """Returns a description of the first defect of `result`, or an empty string."""
        expected = all_rows[inputs.get_token_slice(result.rank)]
        rows = decode_array(result.output, np.uint16)
        refused = decode_array(result.refused, bool)
        refused_slots = decode_array(result.refused_experts, bool).reshape(-1, self._header.top_k)
        if rows.size != expected.size or len(refused) != len(expected):
            return f"rank={result.rank} has token_count={len(refused)}, expected {len(expected)}"
        rows = rows.reshape(expected.shape)
        if not np.array_equal(refused, refused_slots.any(axis=1)):
            return f"rank={result.rank} has a refusal that names no expert, or the reverse"
        if not np.isnan(widen_bf16(rows[refused])).all():
            return f"rank={result.rank} has a refused row that is not NaN"
        wrong_tokens = np.flatnonzero((rows != expected).any(axis=1) & ~refused)
        if len(wrong_tokens) > 0:
            return f"rank={result.rank} has wrong rows for tokens={wrong_tokens.tolist()}"
        self.counts["rows verified"] += int((~refused).sum())
        self.counts["rows refused"] += int(refused.sum())
        return ""

    def _is_fetch_error_permitted(self, fetch: Fetch, outcomes: list[Call | Resolution]) -> bool:
        is_served = any(
            fetch.rank in outcome.ranks
            and (isinstance(outcome, Resolution) or fetch.rank not in outcome.lost_ranks)
            for outcome in outcomes
        )
        if fetch.status == "RankLost":
            return not is_served
        is_lost = any(isinstance(item, Call) and fetch.rank in item.lost_ranks for item in outcomes)
        if is_lost and fetch.status in ("ResultLost", "ResultExpired"):
            return False
        if fetch.status == "ResultExpired":
            if any(isinstance(item, Resolution) and item.is_abandoned for item in outcomes):
                return False
            return self._count_newer_steps(fetch) >= self._header.retained_step_count
        # The recorder's own schedules never fetch while two machines are unavailable.
        affected = self.timeline.find_affected_machines(fetch.start, fetch.end)
        return self._header.has_external_faults and (len(affected) > 1 or fetch.node in affected)

    def _count_newer_steps(self, fetch: Fetch) -> int:
        """Returns an upper bound on the steps acknowledged after the fetched one, until then."""
        if self._header.has_external_faults:  # The steps of other hosts are not in the record.
            statuses = [item for item in self._history.get_events(Status) if item.time > fetch.end]
            counts = (status.document.get("decided_step_count") for status in statuses)
            return next(filter(None, counts), 0) - 1 - fetch.step
        started_keys = {
            (call.group, call.sequence) for call in self._calls if call.start < fetch.end
        }
        statuses_by_step = {
            first.step or 0: first.status
            for key, (first, *_) in self._outcomes.items()
            if key in started_keys or first.end < fetch.end
        }
        # A step that is missing from the record is that of a killed client, and may have committed.
        newer_steps = range(fetch.step + 1, max(statuses_by_step, default=0) + 1)
        return sum(statuses_by_step.get(step) != FAILED for step in newer_steps)
