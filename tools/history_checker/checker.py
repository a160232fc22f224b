"""Judges a record against the promises of docs/guarantees.md. It needs no cluster."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

import numpy as np

from .exact_sum import CANONICAL_NAN
from .history import (
    ACKNOWLEDGED,
    FAILED,
    FETCHED,
    RANK_LOST,
    UNAVAILABLE,
    UNKNOWN,
    Call,
    Command,
    CompetingWorker,
    DrainSample,
    Episode,
    Fetch,
    History,
    InstalledPlacement,
    LinkReset,
    NonDurableCall,
    ProgressWindow,
    RankResult,
    Resolution,
    Status,
    Submission,
    compute_row_digests,
    decode_array,
)
from .timeline import EVICTION_DELAY_SECONDS, Timeline
from .workload import StepInputs, compute_expected_digests, generate_inputs, list_expert_hosts

DEADLINE_SLACK_SECONDS = 5.0
MAX_DETECTION_SECONDS = 3.0
MAX_DRAINED_BYTE_FRACTION = 0.12  # A link at 10% then needs 1.2 times as long as the busiest.

CallKey = tuple[int, int]  # Client and sequence number.
Outcome = Call | Resolution


@dataclass
class Violation:
    promise: str
    time: float
    description: str


def describe_call(call: Outcome) -> str:
    return f"client={call.client} sequence={call.sequence} step={call.step}"


def get_key(call: Submission | Resolution) -> CallKey:
    return call.client, call.sequence


def describe_fetch(fetch: Fetch) -> str:
    return f"fetch of step={fetch.step} rank={fetch.rank} through node={fetch.node}"


class HistoryChecker:
    def __init__(self, history: History) -> None:
        self.counts: Counter[str] = Counter()
        self.timeline = Timeline(history)
        self._history = history
        self._header = history.header
        self._calls = history.get_events(Call)
        self._non_durable_calls = history.get_events(NonDurableCall)
        self._submissions = {get_key(item): item for item in history.get_events(Submission)}
        self._outcomes: dict[int, list[Outcome]] = defaultdict(list)  # By step.
        self._steps: dict[CallKey, int] = {}
        outcomes: list[Outcome] = [*self._calls, *history.get_events(Resolution)]
        for outcome in outcomes:
            if outcome.status in (ACKNOWLEDGED, FAILED) and outcome.step is not None:
                self._outcomes[outcome.step].append(outcome)
                self._steps[get_key(outcome)] = outcome.step
        self._fetches: dict[int, list[Fetch]] = defaultdict(list)
        for fetch in history.get_events(Fetch):
            self._fetches[fetch.step].append(fetch)
        resolutions = history.get_events(Resolution)
        self._resolved_keys = {
            get_key(item) for item in resolutions if item.status in (ACKNOWLEDGED, FAILED)
        }
        nan_rows = np.full((1, self._header.hidden_size), CANONICAL_NAN, np.uint16)
        [self._nan_digest] = compute_row_digests(nan_rows)
        self._ended_keys = {get_key(call) for call in self._calls}
        clients = {item.client: item for item in self._submissions.values()}.values()
        self._ranks_of_clients_with_peers = {
            frozenset(client.ranks)
            for client in clients
            if client.group >= 0
            and any(peer.group == client.group and peer.ranks != client.ranks for peer in clients)
        }

    def find_violations(self) -> list[Violation]:
        self.counts["faults"] = sum(item.fault_count for item in self._history.get_events(Episode))
        statuses = self._history.get_events(Status)
        self.counts["unanswered statuses"] = sum(
            item.document["state"] != "serving" for item in statuses
        )
        violations = [*self._check_order(), *self._check_progress(), *self._check_drains()]
        violations += [*self._check_announcements(), *self._check_ownership()]
        violations += [*self._check_lost_counts(), *self._check_placement_versions()]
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
            violations += self._check_results(call)
        for call in self._non_durable_calls:
            violations += self._check_non_durable_call(call)
            violations += self._check_results(call)
        for step, outcomes in self._outcomes.items():
            violations += self._check_step(outcomes)
            violations += self._check_fetches(step, outcomes)
        return sorted(violations, key=lambda violation: violation.time)

    def _check_order(self) -> Iterator[Violation]:
        """The steps of a client ascend with its calls, and all steps follow real time."""
        latest_steps: dict[int, int] = {}
        for (client, sequence), step in sorted(self._steps.items()):
            first = self._outcomes[step][0]
            if first.status != ACKNOWLEDGED:
                continue
            if step <= latest_steps.get(client, -1):
                yield Violation("P2", first.end, f"{client=} {sequence=} {step=} is out of order")
            latest_steps[client] = step
        acknowledged = [call for call in self._calls if call.status == ACKNOWLEDGED]
        steps = np.array([call.step for call in acknowledged])
        ends = np.array([call.end for call in acknowledged])
        for call in acknowledged:
            # A client whose ranks are all lost is told of steps that its group took without it.
            if call.results and ((ends < call.start) & (steps > call.step)).any():
                yield Violation(
                    "P2", call.end, f"{describe_call(call)} began after a later step completed"
                )

    def _count_possible_joins(self, episode: Episode) -> int:
        """A client with peers joins again each time that it has lost all of its machines."""
        machines = set(episode.affected_machines)
        client_count = sum(ranks <= machines for ranks in self._ranks_of_clients_with_peers)
        return client_count * max(episode.fault_count, 1)

    def _check_announcements(self) -> Iterator[Violation]:
        """A join or a change of owner fails a step, and no more than the calls in flight."""
        failed_calls = [call for call in self._calls if call.status == FAILED]
        failures = [(call, self._find_worker_death(call)) for call in failed_calls]
        for episode in self._history.get_events(Episode):
            max_count = episode.announcement_count + self._count_possible_joins(episode)
            if max_count == 0 or episode.permits_failed_steps:
                continue
            failure_counts = Counter(
                call.client
                for call, cause in failures
                if cause is episode or (cause is None and episode.start <= call.end <= episode.end)
            )
            count = max(failure_counts.values(), default=0)
            # A late failure for an earlier replacement announces this one too.
            is_announced = any(episode.start <= call.end <= episode.end for call in failed_calls)
            is_due = episode.announcement_count > 0 and not self._is_worker_unused(episode)
            if (is_due and not is_announced) or count > max_count * self._header.window:
                yield Violation(
                    "announcement",
                    episode.end,
                    f"a client has {count} failed calls for up to {max_count} joins or "
                    f"changes of owner, with window={self._header.window}",
                )
            elif episode.announcement_count > 0 and not is_due:
                yield from self._check_late_announcement(episode)

    def _check_late_announcement(self, death: Episode) -> Iterator[Violation]:
        """A client from before `death` gets no term of the new worker until a call has failed."""
        clients = {call.client for call in self._calls if call.results and call.end < death.start}
        for call in sorted(self._calls, key=get_key):
            if call.client not in clients or call.end < death.start:
                continue
            if call.status != ACKNOWLEDGED or not call.results:
                clients.remove(call.client)
            elif call.start > death.end and self._has_used_hosts(call, set(death.affected_hosts)):
                clients.remove(call.client)
                yield Violation(
                    "announcement",
                    call.end,
                    f"{describe_call(call)} used the new worker of ranks={death.affected_hosts} "
                    "without a failed call",
                )

    def _has_used_hosts(self, call: Call, machines: set[int]) -> bool:
        """Returns whether `call` has a term that only one of `machines` can have computed."""
        if not call.is_complete() or not (placements := self._list_placements(call)):
            return False
        inputs = generate_inputs(self._header, call)
        is_exclusive = self._find_unserved_experts(placements, inputs.layer, machines).all(axis=0)
        return bool(is_exclusive[inputs.tokens.expert_ids[inputs.token_indexes]].any())

    def _is_late_announcement(self, call: Call) -> bool:
        """A job accepts a new worker when it resumes after any failure, so `call` must have begun
        before its client saw one."""
        if (death := self._find_worker_death(call)) is None:
            return False
        calls = [each for each in self._calls if each.client == call.client]
        return any(each.start <= death.end for each in calls) and not any(
            each.start > death.end or self._find_worker_death(each) is death
            for each in calls
            if each.status == FAILED and each.end < call.start
        )

    def _find_worker_death(self, call: Call) -> Episode | None:
        """With the rebalancer, returns the latest death of the worker that the failure of `call`
        names. Its replacement fails a step only once it has an expert."""
        match = re.search(r"the worker of rank=(\d+) was replaced", call.message)
        if match is None or not self._header.is_rebalancing:
            return None
        deaths = [
            episode
            for episode in self.timeline.find_episodes(0, call.end)
            if episode.kind == "worker_death"
            and episode.announcement_count
            and int(match[1]) in episode.affected_hosts
        ]
        return deaths[-1] if deaths else None

    def _is_worker_unused(self, episode: Episode) -> bool:
        """Returns whether the rebalancer may have left the new worker of `episode` without an
        expert in one of the episode's last two calls."""
        if episode.kind != "worker_death" or not self._header.is_rebalancing:
            return False
        start_times = sorted(call.start for call in self._calls if call.end <= episode.end)
        start_time = min(start_times[-2:], default=episode.start)
        machines = set(range(self._header.machine_count))
        return any(
            (np.reshape(row, (len(machines), -1))[episode.affected_hosts] < 0).all()
            for rows in self.timeline.find_installed_placements(machines, start_time, episode.end)
            for row in rows
        )

    def _check_ownership(self) -> Iterator[Violation]:
        for attempt in self._history.get_events(CompetingWorker):
            self.counts["competing workers"] += 1
            if str(attempt.owner_process_id) not in attempt.error:
                yield Violation(
                    "ownership",
                    attempt.time,
                    f"a second worker got error={attempt.error!r}, which must name the owner's "
                    f"process {attempt.owner_process_id}",
                )

    def _check_lost_counts(self) -> Iterator[Violation]:
        """No schedule of the recorder destroys all copies of a result."""
        for status in self._history.get_events(Status):
            lost_count = status.document.get("lost_result_count")
            if lost_count and not self._header.has_external_faults:
                yield Violation("P4", status.time, f"the status has lost_result_count={lost_count}")

    def _check_placement_versions(self) -> Iterator[Violation]:
        """With the rebalancer, the record has each placement that a status names."""
        if not self._header.is_rebalancing:
            return
        versions = {item.version for item in self._history.get_events(InstalledPlacement)}
        self.counts["placements"] = len(versions)
        for status in self._history.get_events(Status):
            version = status.document.get("placement_version")
            if version is not None and version not in versions:
                yield Violation("record", status.time, f"no node has logged placement {version=}")

    def _check_progress(self) -> Iterator[Violation]:
        if not any(call.status == ACKNOWLEDGED for call in self._calls):
            yield Violation("progress", 0, "no step was acknowledged")
        for window in self._history.get_events(ProgressWindow):
            progressing_clients = {
                call.client
                for call in [*self._calls, *self._non_durable_calls]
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
            busiest_links = sample.document["busiest_links"]
            busiest_bytes = max((link["step_bytes"] for link in busiest_links), default=0)
            if busiest_bytes == 0:
                yield Violation("P6", sample.time, "the status shows no bytes on any link")
            elif not links:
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
        affected_machines = self.timeline.find_affected_machines(call.start, call.end)
        recent_episodes = self.timeline.find_episodes(call.start - EVICTION_DELAY_SECONDS, call.end)
        may_join = any(map(self._count_possible_joins, recent_episodes))
        # Without a live rank, a client has no node that could tell it the outcome.
        is_isolated = bool(episodes) and set(call.ranks) <= affected_machines
        is_permitted = {
            ACKNOWLEDGED: True,
            FAILED: any(item.permits_failed_steps for item in episodes)
            or (call.failure_reason == "JOIN" and may_join)
            or (call.failure_reason == "OWNER_CHANGE" and self._is_late_announcement(call))
            or (
                call.failure_reason in ("JOIN", "OWNER_CHANGE")
                and any(item.announcement_count for item in episodes)
            ),
            UNKNOWN: is_isolated or any(episode.permits_unknown_outcomes for episode in episodes),
            UNAVAILABLE: is_isolated,
            RANK_LOST: set(call.ranks) <= self.timeline.find_affected_ranks(call.start, call.end),
        }
        if not is_permitted.get(call.status, False):
            yield Violation(
                "availability", call.end, f"{describe_call(call)}: {call.status}: {call.message}"
            )
        is_stalled = any(call.client in episode.stalled_clients for episode in episodes)
        duration = call.end - call.start
        if duration > self._header.call_timeout + DEADLINE_SLACK_SECONDS and not is_stalled:
            yield Violation("deadline", call.end, f"{describe_call(call)} took {duration:.1f} s")
        if call.status == UNKNOWN and get_key(call) not in self._resolved_keys:
            yield Violation("outcome", call.end, f"{describe_call(call)} was never resolved")

    def _check_non_durable_call(self, call: Call) -> Iterator[Violation]:
        """It has no step, and does not fail for etcd or for another job's client."""
        self.counts[f"non-durable calls {call.status}"] += 1
        name = describe_call(call)
        if call.step is not None:
            yield Violation("P4", call.end, f"{name} is not durable, but has a step number")
        if call.end - call.start > self._header.call_timeout + DEADLINE_SLACK_SECONDS:
            yield Violation("deadline", call.end, f"{name} took {call.end - call.start:.1f} s")
        if call.status == ACKNOWLEDGED:
            yield from self._check_ranks(call, call)
            return
        is_isolated = set(call.ranks) <= self.timeline.find_disconnected_ranks(call.start, call.end)
        has_new_worker = not self._header.model_id and any(
            episode.affected_hosts for episode in self.timeline.find_episodes(0, call.end)
        )
        permitted_reasons = {"TIMEOUT", "ABANDONED"} if is_isolated else set()
        permitted_reasons |= {"OWNER_CHANGE"} if has_new_worker else set()
        if call.failure_reason not in permitted_reasons and not (
            call.status == RANK_LOST and is_isolated
        ):
            yield Violation("availability", call.end, f"{name}: {call.status}: {call.message}")

    def _check_results(self, call: Call) -> Iterator[Violation]:
        """Checks the rows that a call returned, also the early outputs of one that failed."""
        self.counts["calls with early outputs"] += call.has_early_outputs
        if not call.results and not call.early_results:
            return
        inputs = generate_inputs(self._header, call)
        expected_digests = compute_expected_digests(self._header, inputs)
        yield from self._check_refusals(call, inputs)
        for result in [*call.results, *call.early_results]:
            if error := self._compare_rows(result, inputs, expected_digests):
                yield Violation("P1", call.end, f"{describe_call(call)} {error}")
        served_ranks = {result.rank for result in call.results}
        if changed_ranks := served_ranks & {result.rank for result in call.early_results}:
            description = f"{describe_call(call)} changed the outputs of ranks={changed_ranks}"
            yield Violation("early", call.end, description)

    def _check_step(self, outcomes: list[Outcome]) -> Iterator[Violation]:
        """The clients of a step agree on it, and made their calls at the same position."""
        first, *others = outcomes
        for other in others:
            if other.status != first.status:
                yield Violation(
                    "P2",
                    other.end,
                    f"{describe_call(first)} is {first.status}, "
                    f"but {describe_call(other)} is {other.status}",
                )
        calls = [item for item in outcomes if isinstance(item, Call) and item.status != FAILED]
        for call in calls:
            yield from self._check_ranks(call, calls[0])
        served = [call for call in calls if call.results]
        for call in served[1:]:
            if (call.group, call.position) != (served[0].group, served[0].position):
                yield Violation(
                    "pairing",
                    call.end,
                    f"{describe_call(call)} at position={call.position} is paired with "
                    f"{describe_call(served[0])} at position={served[0].position}",
                )
        ranks = Counter(result.rank for call in served for result in call.results)
        if max(ranks.values(), default=0) > 1:
            yield Violation("P2", first.end, f"step={first.step} has two results for one rank")

    def _check_fetches(self, step: int, outcomes: list[Outcome]) -> Iterator[Violation]:
        calls = [item for item in outcomes if isinstance(item, Call)]
        known_results = {result.rank: result for call in calls for result in call.results}
        for fetch in self._fetches[step]:
            self.counts[f"fetches {fetch.status}"] += 1
            name = describe_fetch(fetch)
            if outcomes[0].status == FAILED:
                if fetch.status == FETCHED:
                    yield Violation("P1", fetch.end, f"{name}: the step failed")
                elif fetch.status in ("ResultLost", "ResultExpired", RANK_LOST):
                    yield Violation("P4", fetch.end, f"{name}: {fetch.status}, not StepFailed")
            elif fetch.status != FETCHED:
                if not self._is_fetch_error_permitted(fetch, outcomes):
                    yield Violation("P4", fetch.end, f"{name}: {fetch.status}: {fetch.message}")
            elif any(fetch.rank in call.lost_ranks for call in calls):
                yield Violation("P4", fetch.end, f"{name}: the rank was lost")
            elif fetch.rank not in known_results and not self._has_submission(fetch):
                yield Violation("P4", fetch.end, f"{name}: no submission has these rows")
            elif known_results.setdefault(fetch.rank, fetch.results[0]) != fetch.results[0]:
                yield Violation("P4", fetch.end, f"{name}: the rows or refusals differ")

    def _has_submission(self, fetch: Fetch) -> bool:
        """Returns whether rows that no call returned are those of a call that may have the step."""
        for key, submission in self._submissions.items():
            is_in_step = self._steps.get(key) == fetch.step
            if fetch.rank in submission.ranks and (is_in_step or key not in self._ended_keys):
                inputs = generate_inputs(self._header, submission)
                expected_digests = compute_expected_digests(self._header, inputs)
                if not self._compare_rows(fetch.results[0], inputs, expected_digests):
                    return True
        return False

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
        find_ranks = self.timeline.find_affected_ranks
        if isinstance(call, NonDurableCall):  # No episode stops its client.
            find_ranks = self.timeline.find_disconnected_ranks
        if unexplained := lost_ranks - find_ranks(call.start, call.end):
            yield Violation(
                "eviction", call.end, f"{name} lost healthy ranks={sorted(unexplained)}"
            )
        served_ranks = {result.rank for result in call.results}
        for outage in self.timeline.find_covering_outages(call.start, call.end):
            if outage.blocks_only_commits and isinstance(call, NonDurableCall):
                continue
            if all(served_ranks.intersection(side) for side in outage.sides):
                yield Violation("P2", call.end, f"{name} has results of unreachable {outage.sides}")

    def _list_placements(self, call: Call) -> list[list[list[int]]]:
        """Returns the placements that `call` may have used."""
        if self._header.is_rebalancing:
            ranks = {result.rank for result in [*call.results, *call.early_results]}
            return self.timeline.find_installed_placements(ranks, call.start, call.end)
        return [self._header.placement, *self.timeline.find_other_placements(call.start, call.end)]

    def _find_unserved_experts(
        self, placements: list[list[list[int]]], layer: int, machines: set[int]
    ) -> np.ndarray:
        """Returns whether all hosts are in `machines`, per placement and expert id; -1 is last."""
        host_lists = [list_expert_hosts(self._header, layer, rows) for rows in placements]
        return np.array([[*(hosts <= machines for hosts in row), False] for row in host_lists])

    def _check_refusals(self, call: Call, inputs: StepInputs) -> Iterator[Violation]:
        """The refused slots include those of dead hosts, and none of healthy hosts."""
        timeline, ids = self.timeline, inputs.tokens.expert_ids[inputs.token_indexes]
        affected = timeline.find_affected_hosts(call.start, call.end)
        placements = self._list_placements(call)
        if not placements:
            yield Violation("record", call.end, f"{describe_call(call)} has no known placement")
            return
        find_unserved = partial(self._find_unserved_experts, placements, inputs.layer)
        may_refuse = find_unserved(affected).any(axis=0)[ids]
        if self._header.expert_api == "two_call":
            # After the dispatch barrier, another replica cannot run the expert for a dead host.
            healthy = set(range(self._header.machine_count)) - affected
            may_refuse = ~find_unserved(healthy).all(axis=0)[ids] & (ids >= 0)
        is_dead = find_unserved(timeline.find_dead_machines(call.start, call.end)).all(axis=0)[ids]
        # A token that is refused for one expert cannot name another whose death is undetected.
        evicted = timeline.find_dead_machines(call.start - MAX_DETECTION_SECONDS, call.end)
        is_evicted = find_unserved(evicted).all(axis=0)[ids]
        hosts = list_expert_hosts(self._header, inputs.layer, placements[-1])
        unexplained: set[int] = set()
        missing: set[int] = set()
        for result in [*call.results, *call.early_results]:
            tokens = inputs.get_token_slice(result.rank)
            refused = decode_array(result.refused_experts, bool).reshape(-1, self._header.top_k)
            if refused.shape == may_refuse[tokens].shape:  # _compare_rows reports other shapes.
                unexplained.update(ids[tokens][refused & ~may_refuse[tokens]].tolist())
                is_served = ~refused.any(axis=1, keepdims=True)
                is_missing = (is_served & is_dead[tokens]) | (~refused & is_evicted[tokens])
                missing.update(ids[tokens][is_missing].tolist())
        for experts, text in ((unexplained, "refused live"), (missing, "did not refuse dead")):
            if experts:
                listed_hosts = {expert: hosts[expert] for expert in sorted(experts)[:8]}
                yield Violation(
                    "P3", call.end, f"{describe_call(call)} {text} experts, hosts={listed_hosts}"
                )

    def _compare_rows(self, result: RankResult, inputs: StepInputs, all_digests: np.ndarray) -> str:
        """Returns a description of the first defect of `result`, or an empty string."""
        expected = all_digests[inputs.get_token_slice(result.rank)]
        digests = decode_array(result.row_digests, np.uint32)
        refused = decode_array(result.refused, bool)
        refused_slots = decode_array(result.refused_experts, bool).reshape(-1, self._header.top_k)
        if len(digests) != len(expected) or len(refused) != len(expected):
            return f"rank={result.rank} has token_count={len(refused)}, expected {len(expected)}"
        if not np.array_equal(refused, refused_slots.any(axis=1)):
            return f"rank={result.rank} has a refusal that names no expert, or the reverse"
        if (digests[refused] != self._nan_digest).any():
            return f"rank={result.rank} has a refused row that is not NaN"
        wrong_tokens = np.flatnonzero((digests != expected) & ~refused)
        if len(wrong_tokens) > 0:
            return f"rank={result.rank} has wrong rows for tokens={wrong_tokens.tolist()}"
        self.counts["rows verified"] += int((~refused).sum())
        self.counts["rows refused"] += int(refused.sum())
        return ""

    def _is_fetch_error_permitted(self, fetch: Fetch, outcomes: list[Outcome]) -> bool:
        is_served = any(
            fetch.rank in outcome.ranks
            and (isinstance(outcome, Resolution) or fetch.rank not in outcome.lost_ranks)
            for outcome in outcomes
        )
        if fetch.status == RANK_LOST:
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
            counts = (
                item.document.get("decided_step_count", 0)
                + item.document.get("skipped_step_count", 0)
                for item in statuses
            )
            return next(filter(None, counts), 0) - 1 - fetch.step
        statuses_by_step = {
            step: outcomes[0].status
            for step, outcomes in self._outcomes.items()
            if any(self._submissions[get_key(item)].start < fetch.end for item in outcomes)
        }
        newer_steps = [step for step in statuses_by_step if step > fetch.step]
        # A missing number may be the step of a killed client's call. A recovery skips many more.
        missing_count = max(newer_steps, default=fetch.step) - fetch.step - len(newer_steps)
        open_call_count = len(self._submissions.keys() - self._steps.keys())
        committed_count = sum(statuses_by_step[step] != FAILED for step in newer_steps)
        return committed_count + min(missing_count, open_call_count)
