"""Limits on the memory of running processes."""

import contextlib
import re
import resource
from pathlib import Path

import pytest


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
    # Client processes import this module without the tools in their path.
    from history_checker.control_group import ControlGroup, find_parent_group

    if find_parent_group("memory") is None:
        pytest.skip("needs a writable memory controller of cgroup v1")
    with ControlGroup("memory") as group:
        group.set_limit(mebibytes << 20)
        yield group.add_process
