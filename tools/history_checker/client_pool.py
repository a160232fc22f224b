"""Starts, observes and stops the client processes of a run."""

import multiprocessing
import sys
import time
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from pathlib import Path

from .client_process import RESOLUTION_TIMEOUT_SECONDS, ClientProgress, ClientSpec, run_client
from .history import Command, Header, HistoryWriter

# The clients of a group may start this many more steps before they all see the stop request.
STOP_MARGIN = 3


@dataclass
class RunningClient:
    spec: ClientSpec
    progress: ClientProgress
    process: BaseProcess


@dataclass
class ClientPool:
    header: Header
    state_directory: Path
    record_directory: Path
    writer: HistoryWriter
    ranks: list[int]
    client_count: int
    shares_group: bool  # Otherwise each client is a group by itself.

    def __post_init__(self) -> None:
        self.clients: list[RunningClient] = []
        self._started_count = 0

    def allocate_group(self) -> int:
        self._started_count += 1
        return self._started_count - 1

    def start_clients(self, absent_count: int = 0) -> None:
        """Starts new groups, in which the last `absent_count` clients do not exist."""
        context = multiprocessing.get_context("spawn")
        first_group = self._started_count
        for index in range(self.client_count - absent_count):
            ranks = self.ranks[index :: self.client_count]
            own_group = self.allocate_group()
            spec = ClientSpec(
                name=f"client{own_group}",
                group=first_group if self.shares_group else own_group,
                ranks=ranks,
                world=self.ranks if self.shares_group else ranks,
            )
            progress = context.RawValue(ClientProgress, 0, sys.maxsize, 0, 0, -1, -1)
            arguments = (self.header, spec, progress, self.state_directory, self.record_directory)
            process = context.Process(target=run_client, args=arguments, daemon=True)
            process.start()
            self.clients.append(RunningClient(spec, progress, process))

    def kill_client(self, client: RunningClient) -> None:
        start = time.monotonic()
        exit_code = client.process.exitcode
        error = f"it had already ended with exit code {exit_code}" if exit_code else ""
        client.process.kill()
        client.process.join()
        self.clients.remove(client)
        text = f"kill {client.spec.name}"
        self.writer.append_event(Command(text, start, time.monotonic(), error))

    def kill_clients(self) -> None:
        for client in list(self.clients):
            self.kill_client(client)

    def stop_clients(self, margin: int = STOP_MARGIN) -> None:
        """Lets the clients finish `margin` more steps, and records those that exit abnormally."""
        start = time.monotonic()
        group_count = max((client.progress.started_count for client in self.clients), default=0)
        for client in self.clients:
            count = group_count if self.shares_group else client.progress.started_count
            client.progress.stop_sequence = count + margin
        for client in self.clients:
            client.process.join(RESOLUTION_TIMEOUT_SECONDS)
            exit_code = client.process.exitcode
            error = "" if exit_code == 0 else f"exit code {exit_code}"
            client.process.kill()
            text = f"stop {client.spec.name}"
            self.writer.append_event(Command(text, start, time.monotonic(), error))
        self.clients.clear()
