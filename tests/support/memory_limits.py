"""Limits on the memory of running processes."""

import contextlib
import resource

import pytest
from history_checker.control_group import ControlGroup, find_parent_group
from history_checker.limited_processes import read_status_bytes as read_memory_bytes


def list_node_processes(cluster):
    paths = sorted(cluster.state_dir.glob("machines/*/pid"), key=lambda path: int(path.parent.name))
    return [int(path.read_text().split()[0]) for path in paths]


def is_running(process_id):
    return read_memory_bytes(process_id, "VmData") > 0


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
    if find_parent_group("memory") is None:
        pytest.skip("needs a writable memory controller of cgroup v1")
    with ControlGroup("memory") as group:
        group.set_limit(mebibytes << 20)
        yield group.add_process
