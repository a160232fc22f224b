"""Controls a cluster through the `hulmesh` command line."""

import contextlib
import functools
import json
import math
import os
import re
import resource
import select
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import hulmesh

from .history import Command, HistoryWriter, LinkReset
from .loop_volume import LoopVolume
from .placement_log import parse_placements

COMMAND_TIMEOUT_SECONDS = 120
PARALLEL_COMMAND_COUNT = 6
DIRECTIONS = ("+x", "-x", "+y", "-y", "+z", "-z")
# A reset for silence is logged at the level debug.
LINK_RESET_PATTERN = re.compile(r"^.* warning machine \d+: link \S+ is reset: .*$", re.MULTILINE)

Link = tuple[int, str]  # Machine and direction.


class RunAborted(Exception):
    """The run cannot continue. The record holds the reason."""


def read_process_id(pid_path: Path) -> int:
    return int(pid_path.read_text().splitlines()[0])


def limit_file_size(state_directory: Path, machine: int, byte_count: int) -> None:
    """Makes each write of the machine's current process fail past `byte_count`."""
    process_id = read_process_id(state_directory / "machines" / str(machine) / "pid")
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (byte_count, byte_count))


class Torus:
    def __init__(self, shape: list[int]) -> None:
        self.shape = shape
        self.machines = list(range(math.prod(shape)))

    def get_coordinate(self, machine: int, axis: int) -> int:
        return machine // math.prod(self.shape[:axis]) % self.shape[axis]

    def get_neighbor(self, link: Link) -> int:
        machine, (sign, axis_name) = link[0], tuple(link[1])
        axis = "xyz".index(axis_name)
        coordinate = self.get_coordinate(machine, axis)
        distance = (coordinate + (1 if sign == "+" else -1)) % self.shape[axis] - coordinate
        return machine + distance * math.prod(self.shape[:axis])

    def get_reverse_link(self, link: Link) -> Link:
        return self.get_neighbor(link), DIRECTIONS[DIRECTIONS.index(link[1]) ^ 1]

    def list_boundary_links(self, machines: list[int]) -> list[Link]:
        """Returns the links that lead from `machines` to the other machines."""
        links = [(machine, direction) for machine in machines for direction in DIRECTIONS]
        return [link for link in links if self.get_neighbor(link) not in machines]

    def list_neighbors(self, machine: int) -> list[int]:
        return sorted({self.get_neighbor(link) for link in self.list_boundary_links([machine])})


@dataclass
class Host:
    state_directory: Path
    creation_flags: list[str] = field(default_factory=list)  # Those of its first `up`.
    volume: LoopVolume | None = None  # Set if the state directory is on one.
    log_text: str = ""  # What `collect_log` has taken from its log.

    def collect_log(self) -> None:
        """Moves the log to memory, where it outlasts the loss of the disk."""
        path = self.state_directory / "cluster.log"
        if path.exists():
            self.log_text += path.read_text(errors="replace")
            os.truncate(path, 0)

    def list_indexes(self, kind: str) -> list[int]:
        """Returns the host's "machines" or its "etcd" members."""
        return sorted(int(path.name) for path in self.state_directory.glob(f"{kind}/*"))

    def kill_processes(self) -> None:
        """Stops all nodes and etcd members at once, and then kills them. They must be running."""
        paths = [
            *self.state_directory.glob("machines/*/pid"),
            *self.state_directory.glob("etcd/*/pid"),
        ]
        descriptors = [os.pidfd_open(read_process_id(path)) for path in paths]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for descriptor in descriptors:
                signal.pidfd_send_signal(descriptor, signal_number)
        for descriptor in descriptors:
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            poller.poll()
            os.close(descriptor)
        self.collect_log()


class Cluster:
    def __init__(
        self, program: Path, hosts: list[Host], writer: HistoryWriter, logs_placements: bool = False
    ) -> None:
        self.hosts = hosts
        self.admin_host = hosts[0]  # Runs the commands that any host can run.
        self.writer = writer
        self._program = program
        self._environment = os.environ | ({"SPDLOG_LEVEL": "trace"} if logs_placements else {})

    @functools.cached_property
    def machine_hosts(self) -> dict[int, Host]:
        return {machine: host for host in self.hosts for machine in host.list_indexes("machines")}

    @functools.cached_property
    def torus(self) -> Torus:
        return Torus(self.get_status()["shape"])

    def connect(self, ranks: list[int], **options: Any) -> hulmesh.Client:
        """`ranks` must be of one host, and may be empty."""
        host = self.machine_hosts[ranks[0]] if ranks else self.admin_host
        return hulmesh.connect(host.state_directory, ranks, **options)

    def _run_program(
        self, host: Host, command: str, *arguments: object, timeout: float = COMMAND_TIMEOUT_SECONDS
    ) -> subprocess.CompletedProcess[str]:
        words = [self._program, command, "--state-dir", host.state_directory, *arguments]
        return subprocess.run(
            list(map(str, words)),
            capture_output=True,
            text=True,
            timeout=timeout,
            env=self._environment,
        )

    def run_command(self, command: str, *arguments: object, host: Host | None = None) -> None:
        """Runs and records a command. Raises RunAborted if it fails."""
        start = time.monotonic()
        process = self._run_program(host or self.admin_host, command, *arguments)
        error = f"exit code {process.returncode}: {process.stderr}" if process.returncode else ""
        text = " ".join(map(str, [command, *arguments]))
        self.writer.append_event(Command(text, start, time.monotonic(), error))
        if error:
            raise RunAborted(f"{text}: {error}")

    def interrupt_command(
        self, seconds: float, command: str, *arguments: object, host: Host | None = None
    ) -> None:
        """Runs a command, and kills it after `seconds` unless it has ended."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._run_program(host or self.admin_host, command, *arguments, timeout=seconds)

    def create_credentials(self, directory: Path) -> None:
        words = [str(self._program), "credentials", f"--output={directory}"]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)

    def run_on_all_hosts(self, action: Callable[[Host], None]) -> None:
        with ThreadPoolExecutor(len(self.hosts)) as executor:
            list(executor.map(action, self.hosts))

    def create_host(self, host: Host) -> None:
        self.run_command("up", *host.creation_flags, host=host)

    def start_hosts(self) -> None:
        self.run_on_all_hosts(lambda host: self.run_command("up", host=host))

    def stop_hosts(self) -> None:
        self.run_on_all_hosts(lambda host: self.run_command("down", host=host))

    def inject_machine_fault(self, kind: str, machine: int, *flags: object) -> None:
        host = self.machine_hosts[machine]
        self.run_command("fault", kind, "--machine", machine, *flags, host=host)

    def inject_link_faults(self, kind: str, links: list[Link], *flags: object) -> None:
        def inject_link_fault(link: Link) -> None:
            ends, end_flags = [link], flags
            reverse = self.torus.get_reverse_link(link)
            is_local = self.machine_hosts[link[0]] is self.machine_hosts[reverse[0]]
            if not is_local and "--one-way" not in flags:
                ends, end_flags = [link, reverse], (*flags, "--one-way")
            for machine, direction in ends:
                self.inject_machine_fault(kind, machine, f"--direction={direction}", *end_flags)

        with ThreadPoolExecutor(PARALLEL_COMMAND_COUNT) as executor:
            list(executor.map(inject_link_fault, links))

    def inject_etcd_fault(self, kind: str, member: int, *flags: object) -> None:
        host = next(host for host in self.hosts if member in host.list_indexes("etcd"))
        self.run_command("fault", kind, "--etcd-member", member, *flags, host=host)

    def get_status(self, host: Host | None = None) -> dict[str, Any]:
        document: dict[str, Any] = json.loads(
            self._run_program(host or self.admin_host, "status", "--json").stdout
        )
        document.pop("recent_steps", None)
        return document

    def is_node_ready(self, machine: int) -> bool:
        host = self.machine_hosts[machine]
        return not self._run_program(host, "ready", f"--machine={machine}").returncode

    def get_settings(self, host: Host) -> dict[str, str]:
        lines = self._run_program(host, "configure").stdout.splitlines()
        return dict(line.split() for line in lines)

    def save_logs(self, record_directory: Path) -> None:
        """Copies the logs of the hosts, and records their link resets and placements."""
        for host in self.hosts:
            host.collect_log()
        text = "".join(host.log_text for host in self.hosts)
        (record_directory / "cluster.log").write_text(text)
        for line in LINK_RESET_PATTERN.findall(text):
            self.writer.append_event(LinkReset(line, time.monotonic()))
        for placement in parse_placements(text):
            self.writer.append_event(placement)

    def get_data_directory(self, machine: int) -> Path:
        return self.machine_hosts[machine].state_directory / "machines" / str(machine) / "data"

    def create_single_node_view(self, machine: int, parent: Path) -> Path:
        """Returns a state directory like that of a host which runs only `machine`."""
        view = parent / f"view{machine}"
        root = self.machine_hosts[machine].state_directory.resolve()
        if not view.exists():
            (view / "machines").mkdir(parents=True)
            for name in ("cluster.json", f"machines/{machine}"):
                (view / name).symlink_to(root / name)
        return view
