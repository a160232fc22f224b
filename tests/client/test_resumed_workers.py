"""A worker that has resumed serves the tokens that reach its machine afterwards."""

import os
import signal
import time
from pathlib import Path

import pytest

from client_process import ClientProcess
from python_support import (
    assert_results_equal,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_until,
)


def stop_outside_system_call(pid):
    """A stop within `epoll_wait` interrupts it, so that the next round reads no link."""
    for attempt in range(3000):
        os.kill(pid, signal.SIGCONT)
        deadline = time.perf_counter() + attempt % 40 * 5e-6
        while time.perf_counter() < deadline:
            continue
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.003)
        try:
            if Path(f"/proc/{pid}/syscall").read_text().startswith("-1 "):
                return
        except (PermissionError, FileNotFoundError):
            break
    pytest.skip(f"/proc/{pid}/syscall shows no stop outside a system call")


def test_worker_that_resumes_during_its_machines_pause_refuses_nothing():
    # At this link rate, a silent machine is evicted only after 11 s.
    with (
        start_small_cluster("2x1x1", link_rate="100kbit", expert_mode="client") as cluster,
        cluster.connect([0], expert_fn=run_scaling_expert) as client,
        ClientProcess(cluster, [1], expert_fn=run_scaling_expert) as worker,
    ):
        batches = make_batches(client, 2)
        wait_until(lambda: not cluster.get_status()["absent_workers"])
        client.exchange(batches)
        worker.pause()
        wait_until(lambda: cluster.get_status()["absent_workers"] == [1])
        node_pid = int((Path(cluster.state_dir) / "machines/1/pid").read_text().split()[0])
        try:
            stop_outside_system_call(node_pid)
            worker.resume()
            time.sleep(1)
            step = client.submit(batches)
            time.sleep(1)
        finally:
            os.kill(node_pid, signal.SIGCONT)
        assert_results_equal(step.result(), batches, expert_fn=run_scaling_expert)
