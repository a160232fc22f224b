"""Nodes and workers as child processes, under limits on memory, threads and descriptors."""

import contextlib
import os
import re
import resource
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from .cluster import Cluster, RunAborted, read_process_id
from .control_group import ControlGroup, find_parent_group

MEBIBYTE = 1 << 20
RESOURCES = {"data": resource.RLIMIT_DATA, "as": resource.RLIMIT_AS}
CONTROL_GROUP = "cgroup"
LIMIT_STEP_BYTES = 4 * MEBIBYTE
MIN_DESCRIPTOR_COUNT = 1024  # With which a node starts.
START_TIMEOUT_SECONDS = 180
WORKER_SCRIPT = """
import sys, hulmesh
from history_checker.workload import run_client_expert
ranks = list(map(int, sys.argv[2:]))
options = {"world": ranks, "group_name": f"worker{ranks[0]}", "model_id": "model"}
with hulmesh.connect(sys.argv[1], ranks, expert_fn=run_client_expert, **options):
    print(flush=True)
    sys.stdin.read()
"""


def read_status_bytes(process_id: int, field: str) -> int:
    """Returns a size in /proc/PID/status, or 0 if the process has exited."""
    with contextlib.suppress(FileNotFoundError):
        if match := re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text()):
            return int(match[1]) << 10
    return 0


@dataclass
class NodeLimits:
    memory_kind: str  # A key of RESOURCES, or CONTROL_GROUP.
    spare_mebibytes: int  # Above the lowest limit at which the node starts.
    allows_threads: bool  # After its start.
    spare_descriptor_count: int | None  # The same; None keeps MIN_DESCRIPTOR_COUNT.


class LimitedNode:
    """Replaces a running node by one with the lowest limits at which it starts, and some spare."""

    def __init__(
        self,
        cluster: Cluster,
        machine: int,
        limits: NodeLimits,
        command: list[str],
        log_path: Path,
        shared_group: ControlGroup | None,
        cleanup: contextlib.ExitStack,
    ) -> None:
        """With `shared_group`, the node starts without a memory limit of its own."""
        self._shared_group = shared_group
        self.machine, self.limits, self.log_path = machine, limits, log_path
        self._cluster, self._command = cluster, command
        self._process: subprocess.Popen[bytes] | None = None
        has_group = limits.memory_kind == CONTROL_GROUP and shared_group is None
        self._memory_group = cleanup.enter_context(ControlGroup("memory")) if has_group else None
        # RLIMIT_NPROC does not apply to root.
        needs_group = not limits.allows_threads and find_parent_group("pids") is not None
        self._thread_group = cleanup.enter_context(ControlGroup("pids")) if needs_group else None
        cleanup.callback(self.kill_process)
        directory = cluster.machine_hosts[machine].state_directory
        process_id = read_process_id(directory / "machines" / str(machine) / "pid")
        # A node does not start with less than 24 MiB beyond these.
        idle_bytes = read_status_bytes(process_id, "RssAnon" if has_group else "VmData")
        self._lowest_bytes = idle_bytes + 16 * MEBIBYTE

    def get_memory_share(self, floor_bytes: int) -> int:
        """Returns its part of a shared limit. Requires a running process."""
        used_bytes = read_status_bytes(self._process.pid, "RssAnon") if self._process else 0
        return used_bytes + floor_bytes + self.limits.spare_mebibytes * MEBIBYTE // 4

    def get_exit_code(self) -> int | None:
        return self._process.poll() if self._process else None

    def send_signal(self, signal_number: int) -> None:
        if self._process:
            self._process.send_signal(signal_number)

    def kill_process(self) -> None:
        process, self._process = self._process, None
        if process:
            process.kill()
            process.wait()

    def start_process(self, may_join: Callable[[], bool] = lambda: True) -> None:
        """Returns once the machine serves, or `may_join` fails. Requires that it has exited."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        process = self._launch_process()
        try:
            while may_join() and (
                not self._cluster.is_node_ready(self.machine) or process.poll() is not None
            ):
                if time.monotonic() > deadline:
                    raise RunAborted(f"machine={self.machine} has not started; see {self.log_path}")
                if process.poll() is not None:
                    self._lowest_bytes += LIMIT_STEP_BYTES
                    process = self._launch_process()
        except BaseException:
            process.kill()
            process.wait()
            raise
        self._process = process
        if not may_join():  # Its command may not have set the limits of the start yet.
            return
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):  # The run reports an exit.
            self._apply_limits(process.pid)

    def allow_client_rings(self) -> None:
        """Lifts a limit on the address space, under which the node may refuse every client."""
        if self._process and self._process.poll() is None:
            hard_limit = resource.getrlimit(resource.RLIMIT_AS)[1]
            resource.prlimit(self._process.pid, resource.RLIMIT_AS, (hard_limit, hard_limit))

    def _launch_process(self) -> subprocess.Popen[bytes]:
        words = ["prlimit", f"--nofile={MIN_DESCRIPTOR_COUNT}"]
        if self._memory_group:
            self._memory_group.set_limit(self._lowest_bytes)
        if group := self._memory_group or self._shared_group:
            words = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(group.process_list), *words]
        else:
            words.append(f"--{self.limits.memory_kind}={self._lowest_bytes}:")
        with self.log_path.open("ab") as log:
            return subprocess.Popen([*words, *self._command], stdout=log, stderr=log)

    def _apply_limits(self, process_id: int) -> None:
        limit_bytes = self._lowest_bytes + self.limits.spare_mebibytes * MEBIBYTE
        if self._memory_group:
            self._memory_group.set_limit(limit_bytes)
        elif not self._shared_group:
            kind = RESOURCES[self.limits.memory_kind]
            resource.prlimit(process_id, kind, (limit_bytes, resource.getrlimit(kind)[1]))
        if not self.limits.allows_threads:
            resource.prlimit(process_id, resource.RLIMIT_NPROC, (0, 0))
        if self._thread_group:
            self._thread_group.add_process(process_id)
            self._thread_group.set_limit(0)
        if self.limits.spare_descriptor_count is not None:
            count = len(os.listdir(f"/proc/{process_id}/fd")) + self.limits.spare_descriptor_count
            resource.prlimit(process_id, resource.RLIMIT_NOFILE, (count, count))


def start_limited_worker(
    state_directory: Path,
    ranks: list[int],
    spare_mebibytes: int,
    log_path: Path,
    cleanup: contextlib.ExitStack,
) -> subprocess.Popen[bytes]:
    """Returns a connected worker whose data may grow by `spare_mebibytes`."""
    words = [sys.executable, "-c", WORKER_SCRIPT, str(state_directory), *map(str, ranks)]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    with log_path.open("ab") as log:
        process = subprocess.Popen(
            words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, env=environment
        )
    cleanup.enter_context(process)
    cleanup.callback(process.kill)
    if not process.stdout or not process.stdout.readline():
        raise RunAborted(f"the worker of ranks={ranks} has not connected; see {log_path}")
    limit = read_status_bytes(process.pid, "VmData") + spare_mebibytes * MEBIBYTE
    resource.prlimit(process.pid, resource.RLIMIT_DATA, (limit, limit))
    return process
