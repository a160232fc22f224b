"""Starts, observes and stops the client and worker processes of a run."""

import multiprocessing
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any

from .client_process import RESOLUTION_TIMEOUT_SECONDS, ClientProgress, ClientSpec, run_client
from .cluster import Cluster
from .history import Command, Episode, Header
from .worker_process import run_worker

CONTEXT = multiprocessing.get_context("spawn")


@dataclass
class RunningClient:
    spec: ClientSpec
    progress: ClientProgress
    process: BaseProcess


@dataclass
class RunningWorker:
    ranks: list[int]
    process: BaseProcess


def start_process(target: Callable[..., None], *arguments: Any) -> BaseProcess:
    process = CONTEXT.Process(target=target, args=arguments, daemon=True)
    process.start()
    return process


@dataclass
class ClientPool:
    header: Header
    cluster: Cluster
    record_directory: Path
    client_count: int
    shares_group: bool  # Otherwise each client is a group by itself.
    worker_count: int  # If 0, streaming clients are the workers of their ranks.

    def __post_init__(self) -> None:
        self.writer = self.cluster.writer
        self.ranks = sorted(self.cluster.machine_hosts)
        self.clients: list[RunningClient] = []
        self.non_durable_clients: list[RunningClient] = []  # No episode stops these.
        self.workers: list[RunningWorker] = []
        self._started_count = 0
        self._launch_id = secrets.token_hex(8)

    @property
    def are_clients_hosts(self) -> bool:
        return self.header.expert_api != "builtin" and self.worker_count == 0

    def allocate_client_number(self) -> int:
        self._started_count += 1
        return self._started_count - 1

    def start_client(self, ranks: list[int]) -> None:
        """Starts a process for `ranks`, always under the same group."""
        spec = ClientSpec(
            number=self.allocate_client_number(),
            group=0 if self.shares_group else ranks[0],
            ranks=ranks,
            world=self.ranks if self.shares_group else ranks,
            serves_experts=self.header.expert_api == "streaming" and self.worker_count == 0,
            launch_id=self._launch_id,
        )
        self.clients.append(self._start_client_process(spec))

    def start_non_durable_clients(self) -> None:
        """Starts a job of one rank, as a serving engine is, and one of the host's other ranks."""
        first_rank, *other_ranks = reversed(self._divide_ranks(1)[0])
        for ranks in filter(None, ([first_rank], sorted(other_ranks))):
            number = self.allocate_client_number()
            spec = ClientSpec(number, -2 - number, ranks, ranks, False, is_durable=False)
            self.non_durable_clients.append(self._start_client_process(spec))

    def _start_client_process(self, spec: ClientSpec) -> RunningClient:
        progress = CONTEXT.RawValue(ClientProgress, 0, 0, 0, -1, -1)
        state_directory = self.cluster.machine_hosts[spec.ranks[0]].state_directory
        process = start_process(
            run_client, self.header, spec, progress, state_directory, self.record_directory
        )
        return RunningClient(spec, progress, process)

    def _divide_ranks(self, process_count: int) -> list[list[int]]:
        """Returns the ranks of `process_count` processes on each host."""
        host_ranks = [
            [rank for rank in self.ranks if self.cluster.machine_hosts[rank] is host]
            for host in self.cluster.hosts
        ]
        return [
            ranks[index::process_count] for ranks in host_ranks for index in range(process_count)
        ]

    def list_client_ranks(self) -> list[list[int]]:
        return self._divide_ranks(self.client_count)

    def start_clients(self) -> None:
        for ranks in self.list_client_ranks():
            self.start_client(ranks)

    def start_worker(self, ranks: list[int]) -> None:
        state_directory = self.cluster.machine_hosts[ranks[0]].state_directory
        process = start_process(run_worker, self.header, ranks, state_directory)
        self.workers.append(RunningWorker(ranks, process))

    def start_workers(self) -> None:
        for ranks in self._divide_ranks(self.worker_count):
            self.start_worker(ranks)

    def _kill_process(self, name: str, process: BaseProcess) -> None:
        start = time.monotonic()
        error = f"it had already ended with exit code {process.exitcode}"
        has_ended = process.exitcode is not None
        process.kill()
        process.join()
        command = Command(f"kill {name}", start, time.monotonic(), error if has_ended else "")
        self.writer.append_event(command)

    def kill_client(self, client: RunningClient) -> None:
        self._kill_process(f"client={client.spec.number}", client.process)
        self.clients.remove(client)

    def kill_worker(self, worker: RunningWorker) -> None:
        self._kill_process(f"the worker of rank={worker.ranks[0]}", worker.process)
        self.workers.remove(worker)

    def kill_clients(self) -> None:
        for client in list(self.clients):
            self.kill_client(client)

    def kill_workers(self) -> None:
        for worker in list(self.workers):
            self.kill_worker(worker)

    def mark_ranks_affected(self, episode: Episode, ranks: list[int]) -> None:
        """Declares that the clients of `ranks` are absent for a part of the episode."""
        episode.affected_ranks += ranks
        episode.affected_hosts += ranks if self.are_clients_hosts else []

    def stop_clients(self) -> None:
        """Lets each client finish its calls and close, and records abnormal exits."""
        episode = Episode("job end", time.monotonic())
        self.mark_ranks_affected(episode, self.ranks)
        clients = [*self.clients, *self.non_durable_clients]
        for client in clients:
            client.progress.is_stopping = True
        for client in clients:
            client.process.join(RESOLUTION_TIMEOUT_SECONDS)
            exit_code = client.process.exitcode
            error = "" if exit_code == 0 else f"exit code {exit_code}"
            client.process.kill()
            text = f"stop client={client.spec.number}"
            self.writer.append_event(Command(text, episode.start, time.monotonic(), error))
        self.clients.clear()
        self.non_durable_clients.clear()
        episode.end = time.monotonic()
        self.writer.append_event(episode)
