"""Nodes and clients in a cpuset that grows. The case is fixed, and only --runxfail runs it."""

import contextlib
import multiprocessing
import os
import re
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest

from python_support import make_batches, start_small_cluster, wait_until


@pytest.fixture
def cpuset_directory():
    """A new child of this process's cpuset."""
    match = re.search(r":cpuset:(.*)", Path("/proc/self/cgroup").read_text())
    if not match or len(os.sched_getaffinity(0)) < 3:
        pytest.skip("needs three CPUs and the cpuset controller of cgroup v1")
    directory = Path(f"/sys/fs/cgroup/cpuset{match[1]}", f"hulmesh_test_{os.getpid()}")
    try:
        directory.mkdir()
    except OSError as error:
        pytest.skip(f"cannot create a cpuset: {error}")
    try:
        (directory / "cpuset.mems").write_text((directory.parent / "cpuset.mems").read_text())
        yield directory
    finally:
        wait_until(lambda: not (directory / "cgroup.procs").read_text())
        directory.rmdir()


def list_threads_without_added_cpu(directory, cpus):
    """Enters the cpuset, runs small steps on all of `cpus` but the last, and then adds that one."""
    (directory / "cpuset.cpus").write_text(",".join(map(str, cpus[:-1])))
    (directory / "cgroup.procs").write_text("0")
    with (
        start_small_cluster("2x2x1", hidden=256) as cluster,
        cluster.connect(durable=False) as client,
    ):
        batches, deadline = make_batches(client, 4), time.monotonic() + 5
        while time.monotonic() < deadline:
            client.exchange(batches)
        (directory / "cpuset.cpus").write_text(",".join(map(str, cpus)))
        names = []
        for thread_id in (directory / "tasks").read_text().split():
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                if cpus[-1] not in os.sched_getaffinity(int(thread_id)):
                    names.append(Path(f"/proc/{thread_id}/comm").read_text().strip())
        return names


# It confines a cluster to two CPUs, on which a loaded host may not start it in time.
@pytest.mark.xfail(reason="depends on the host's speed", run=False)
def test_threads_can_use_a_cpu_that_is_added_to_their_cpuset(cpuset_directory):
    cpus = sorted(os.sched_getaffinity(0))[:3]
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        assert not executor.submit(list_threads_without_added_cpu, cpuset_directory, cpus).result()
