"""Limits on the memory of running processes."""

import contextlib
import os
import re
import resource
from pathlib import Path

import pytest

from python_support import wait_until


def list_node_processes(cluster):
    paths = sorted(cluster.state_dir.glob("machines/*/pid"), key=lambda path: int(path.parent.name))
    return [int(path.read_text().split()[0]) for path in paths]


def read_memory_bytes(process_id, field):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.search(rf"{field}:\s*(\d+)", status)[1]) << 10


def is_running(process_id):
    with contextlib.suppress(FileNotFoundError):
        return "VmData" in Path(f"/proc/{process_id}/status").read_text()
    return False


def limit_process_memory(process_id, additional_mebibytes):
    limit = read_memory_bytes(process_id, "VmData") + (additional_mebibytes << 20)
    resource.prlimit(process_id, resource.RLIMIT_DATA, (limit, limit))


def limit_memory(cluster, additional_mebibytes):
    for process_id in list_node_processes(cluster):
        limit_process_memory(process_id, additional_mebibytes)


@contextlib.contextmanager
def create_control_group(mebibytes):
    """Yields a function that moves a process into a new child of this process's memory group.

    Only later allocations count against the limit, at which the kernel kills a process.
    """
    match = re.search(r":memory:(.*)", Path("/proc/self/cgroup").read_text())
    if not match or not os.access(parent := f"/sys/fs/cgroup/memory{match[1]}", os.W_OK):
        pytest.skip("needs a writable memory controller of cgroup v1")
    group = Path(parent, f"hulmesh_test_{os.getpid()}")
    group.mkdir()
    try:
        (group / "memory.limit_in_bytes").write_text(str(mebibytes << 20))
        yield lambda process_id: (group / "cgroup.procs").write_text(str(process_id))
    finally:
        wait_until(lambda: not (group / "cgroup.procs").read_text())
        group.rmdir()
