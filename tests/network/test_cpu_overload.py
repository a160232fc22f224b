"""A machine that waits for a CPU stays a member, and such a worker keeps its experts."""

import contextlib
import functools
import json
import os
import subprocess
import time

import pytest

from client_process import ClientProcess
from python_support import (
    assert_results_equal,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_until,
)

BUSY_PROCESS_COUNT = 32
OVERLOAD_SECONDS = 4


@contextlib.contextmanager
def deny_cpu(pid, spared_policy=None):
    """Gives the process about 0.01% of one CPU, which it shares with busy processes."""
    allowed_cpus = os.sched_getaffinity(0)
    cpus = {max(allowed_cpus)}
    with contextlib.ExitStack() as cleanup:
        for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
            with contextlib.suppress(ProcessLookupError):
                if os.sched_getscheduler(thread_id) != spared_policy:
                    os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))
                os.sched_setaffinity(thread_id, cpus)
        command = ["taskset", "-c", str(*cpus), "timeout", "60", "sh", "-c", "while :; do :; done"]
        for _ in range(BUSY_PROCESS_COUNT):
            process = cleanup.enter_context(subprocess.Popen(command))
            cleanup.callback(process.terminate)
        yield
    # Leaving SCHED_IDLE needs a privilege.
    for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.sched_setaffinity(thread_id, allowed_cpus)
            os.sched_setscheduler(thread_id, os.SCHED_OTHER, os.sched_param(0))


def check_membership_under_overload(run_command, state_directory, machine, spared_policy=None):
    def get_members():
        status = json.loads(run_command("status", "--json", "--timeout=60").stdout)
        return status["epoch"], status["dead_machines"]

    expected_members = get_members()
    pid = (state_directory / f"machines/{machine}/pid").read_text().split()[0]
    with deny_cpu(pid, spared_policy):
        time.sleep(OVERLOAD_SECONDS)
        assert get_members() == expected_members


def test_machine_without_a_cpu_is_not_evicted_on_one_host(start_cluster, run_hulmesh):
    directory = start_cluster("--torus=2x2x1", "--experts=8")

    def run_command(command, *flags):
        return run_hulmesh(command, "--state-dir", directory, *flags)

    check_membership_under_overload(run_command, directory, 3)


def test_machine_with_real_time_priority_is_not_evicted_by_other_hosts(create_hosts):
    if subprocess.run(["chrt", "--fifo", "1", "true"], check=False).returncode != 0:
        pytest.skip("SCHED_FIFO is not permitted")
    hosts = create_hosts()
    hosts.start_all()
    run_command = functools.partial(hosts.run, "a")
    check_membership_under_overload(run_command, hosts.directory / "c", 2, os.SCHED_FIFO)


@pytest.mark.xfail(
    reason="NW8: a host on which no thread runs looks like one without power", strict=False
)
def test_machine_without_a_cpu_is_not_evicted_by_other_hosts(create_hosts):
    hosts = create_hosts()
    hosts.start_all()
    check_membership_under_overload(functools.partial(hosts.run, "a"), hosts.directory / "c", 2)


def test_worker_without_a_cpu_delays_a_step_and_counts_as_paused_only_when_stopped():
    with (
        start_small_cluster("2x2x1", expert_mode="client") as cluster,
        ClientProcess(
            cluster, range(4), world=range(4), group_name="worker", expert_fn=run_scaling_expert
        ) as worker,
        cluster.connect(timeout=100) as client,
    ):
        batches = make_batches(client, 10)
        client.exchange(batches)
        with deny_cpu(worker.pid):
            time.sleep(OVERLOAD_SECONDS)
            absent_workers = cluster.get_status()["absent_workers"]
            step = client.submit(batches)
        assert absent_workers == []
        assert_results_equal(step.result(), batches, expert_fn=run_scaling_expert)
        worker.pause()
        wait_until(lambda: len(cluster.get_status()["absent_workers"]) == 4)
