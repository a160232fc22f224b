"""The operations from which fault episodes are composed. It records and never judges."""

import contextlib
import random
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import hulmesh

from .client_pool import ClientPool, RunningClient
from .cluster import Cluster, RunAborted
from .history import Command, Episode, Fetch, Outage, ProgressWindow, Status, encode_result
from .workload import list_expert_hosts, select_hot_experts

# Bounds every wait for progress. It detects a hang and is not a speed target.
PROGRESS_TIMEOUT_SECONDS = 40
CLIENT_POLL_SECONDS = 0.001
STATUS_POLL_SECONDS = 0.1
FETCHED_RANK_COUNT = 8  # Random ranks per step, in addition to those next to a fault.
MAX_FETCHED_RANK_COUNT = 64  # Of the latter. The status counts the lost results of all ranks.


def wait_until(
    condition: Callable[[], bool],
    poll_seconds: float = CLIENT_POLL_SECONDS,
    timeout: float = PROGRESS_TIMEOUT_SECONDS,
) -> bool:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(poll_seconds)
    return True


class Recorder:
    def __init__(self, cluster: Cluster, pool: ClientPool, scratch_directory: Path) -> None:
        self.scratch_directory = scratch_directory
        self.cluster = cluster
        self.pool = pool
        self.header = pool.header
        self.writer = pool.writer
        self.random = random.Random(self.header.seed)
        self.torus = cluster.torus
        self.faulted_machines: set[int] = set()  # Their links may be held down.
        self.settings: dict[str, str] = {}  # As `hulmesh configure` has last set them.

    def record_status(self) -> dict[str, Any]:
        document = self.cluster.get_status()
        self.writer.append_event(Status(time.monotonic(), document))
        return document

    def wait_for_condition(
        self, name: str, condition: Callable[[], bool], timeout: float = PROGRESS_TIMEOUT_SECONDS
    ) -> None:
        start = time.monotonic()
        error = "" if wait_until(condition, STATUS_POLL_SECONDS, timeout) else "timed out"
        self.writer.append_event(Command(f"wait for {name}", start, time.monotonic(), error))
        if error:
            self.record_status()
            raise RunAborted

    def wait_for_status(
        self,
        name: str,
        condition: Callable[[dict[str, Any]], bool],
        timeout: float = PROGRESS_TIMEOUT_SECONDS,
    ) -> None:
        def is_satisfied() -> bool:
            document = self.cluster.get_status()
            return document["state"] == "serving" and condition(document)

        self.wait_for_condition(name, is_satisfied, timeout)

    def wait_for_continuing_part(self) -> list[int]:
        """Returns the members, once they exclude some machines and have counted the results."""
        members: list[int] = []

        def find_members() -> bool:
            for host in self.cluster.hosts:
                document = self.cluster.get_status(host)
                if document.get("dead_machines") and document.get("lost_result_count") is not None:
                    self.writer.append_event(Status(time.monotonic(), document))
                    members.extend(set(self.torus.machines) - set(document["dead_machines"]))
                    return True
            return False

        self.wait_for_condition("a part that continues", find_members)
        return sorted(members)

    def wait_for_repair(self) -> None:
        self.wait_for_status("repair", lambda status: status["under_replicated_result_count"] == 0)

    def wait_for_etcd(self) -> None:
        """Until all members have rejoined, the next loss would be that of a majority."""
        self.wait_for_status(
            "etcd", lambda status: all(member["is_healthy"] for member in status["etcd_members"])
        )

    def wait_for_steps(
        self,
        step_count: int = 1,
        requires_all_machines: bool = False,
        sides: Iterable[Iterable[int]] = ((),),
        clients: list[RunningClient] | None = None,
    ) -> None:
        """Waits until each client has an acknowledgement of its `step_count`-th next call.

        The machines of one of `sides` are cut off. A client without another rank is not awaited.
        """
        start = time.monotonic()
        clients = self.pool.clients if clients is None else clients
        counter = "complete_count" if requires_all_machines else "acknowledged_count"
        targets = {
            client.spec.number: client.progress.started_count + step_count for client in clients
        }
        client_groups = [
            [client for client in clients if not set(client.spec.ranks) <= set(side)]
            for side in sides
        ]

        def has_reached_targets(group: list[RunningClient]) -> bool:
            return all(
                getattr(client.progress, counter) >= targets[client.spec.number] for client in group
            )

        has_progress = wait_until(lambda: any(map(has_reached_targets, client_groups)))
        numbers = [client.spec.number for client in max(client_groups, key=has_reached_targets)]
        window = ProgressWindow(numbers, requires_all_machines, start, time.monotonic())
        self.writer.append_event(window)
        if not has_progress:
            self.record_status()
            raise RunAborted

    def wait_for_non_durable_steps(self) -> None:
        if self.pool.non_durable_clients:
            self.wait_for_steps(requires_all_machines=True, clients=self.pool.non_durable_clients)

    def start_job(self) -> None:
        """Starts the workers and the clients. A job waits only briefly for absent workers."""
        self.pool.start_workers()
        if self.pool.workers:
            self.wait_for_status("the workers", lambda status: not status.get("absent_workers"))
        with self.record_episode("job start") as episode:
            self.pool.start_clients()
            if self.pool.are_clients_hosts and not self.pool.shares_group:
                episode.affected_hosts = self.pool.ranks
                self.wait_for_steps(requires_all_machines=True)

    def wait_for_recovery(self) -> None:
        machines = self.cluster.machine_hosts.keys()
        self.wait_for_status(
            "all members", lambda status: machines.isdisjoint(status["dead_machines"])
        )
        if self.header.expert_api == "streaming":
            self.wait_for_status("all workers", lambda status: not status.get("absent_workers"))
        self.wait_for_steps(requires_all_machines=True)
        self.wait_for_non_durable_steps()
        self.wait_for_repair()

    def wait_for_acknowledgement(self) -> int:
        """Returns the number of the next acknowledged step, as soon as a client has it."""
        previous_step = self.get_latest_step()
        wait_until(lambda: self.get_latest_step() > previous_step, poll_seconds=0)
        return self.get_latest_step()

    def wait_for_random_phase(self) -> None:
        """Returns at a random time of a step: in dispatch, combine or commit."""
        self.wait_for_acknowledgement()
        start = time.monotonic()
        self.wait_for_acknowledgement()
        time.sleep(self.random.random() * (time.monotonic() - start))

    def get_latest_step(self) -> int:
        return max(int(client.progress.acknowledged_step) for client in self.pool.clients)

    @contextlib.contextmanager
    def record_outage(self, *sides: list[int], blocks_only_commits: bool = False) -> Iterator[None]:
        """Declares that all machines of one of `sides` are unavailable within the block."""
        start = time.monotonic()
        try:
            yield
        finally:
            outage = Outage(list(sides), start, time.monotonic(), blocks_only_commits)
            self.writer.append_event(outage)

    @contextlib.contextmanager
    def record_episode(self, kind: str, **effects: Any) -> Iterator[Episode]:
        """Declares `effects`, which are fields of Episode, for the duration of the block."""
        episode = Episode(kind, time.monotonic(), **effects)
        try:
            yield episode
        finally:
            episode.end = time.monotonic()
            self.faulted_machines.update(
                episode.affected_machines, episode.drained_machines, episode.affected_ranks
            )
            self.writer.append_event(episode)

    def _connect_to_node(self, node: int) -> hulmesh.Client:
        """Returns a client that can reach only `node`. Retries, since it may be starting."""
        state_directory = self.cluster.create_single_node_view(node, self.scratch_directory)
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while True:
            try:
                return hulmesh.connect(state_directory, ranks=[node])
            except hulmesh.Unavailable:
                if time.monotonic() > deadline:
                    raise
                time.sleep(CLIENT_POLL_SECONDS)

    def fetch_results(self, steps: Iterable[int], ranks: Iterable[int], node: int) -> None:
        """Fetches `ranks` and some random ones of each step, through `node`."""
        sample = self.random.sample(self.pool.ranks, min(FETCHED_RANK_COUNT, len(self.pool.ranks)))
        ranks = list(ranks)
        if len(ranks) > MAX_FETCHED_RANK_COUNT:
            ranks = self.random.sample(ranks, MAX_FETCHED_RANK_COUNT)
        ranks = list(dict.fromkeys([*ranks, *sample]))
        with self._connect_to_node(node) as client:
            for step in steps:
                for rank in ranks:
                    fetch = Fetch(step, rank, node, time.monotonic())
                    try:
                        result = client.fetch(step, rank=rank, timeout=self.header.call_timeout)
                        fetch.results = [encode_result(rank, result)]
                    except hulmesh.Error as error:
                        fetch.status, fetch.message = type(error).__name__, str(error)
                    fetch.end = time.monotonic()
                    self.writer.append_event(fetch)
                    if fetch.status == "Unavailable":
                        return

    def apply_placement(self, placement: list[list[int]]) -> None:
        start, message = time.monotonic(), ""
        try:
            with self.cluster.connect([]) as client:
                client.apply_placement(placement, timeout=PROGRESS_TIMEOUT_SECONDS)
        except hulmesh.Error as error:
            message = str(error)
        self.writer.append_event(Command("apply placement", start, time.monotonic(), message))
        if message:
            raise RunAborted

    def select_target(self, episode: Episode) -> int:
        """Returns the root, a hot host or any machine; each is also a relay and holds backups."""
        hosts = list_expert_hosts(self.header, 0)[select_hot_experts(self.header)[0]]
        candidates = {
            "root": self.record_status()["root"],
            "hot_host": min(hosts),
            "random": self.select_machine(),
        }
        role = self.random.choice(["root", "hot_host", "random", "random"])
        episode.kind += f" {role}"
        episode.affected_machines.append(candidates[role])
        return int(candidates[role])

    def select_machine(self, excluded: Iterable[int] = ()) -> int:
        return self.random.choice(sorted(set(self.torus.machines) - set(excluded)))
