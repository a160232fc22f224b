"""A machine that waits for a CPU stays a member."""

import contextlib
import functools
import json
import os
import subprocess
import time

import pytest

BUSY_PROCESS_COUNT = 32
OVERLOAD_SECONDS = 4


@contextlib.contextmanager
def deny_cpu(state_directory, machine, spared_policy=None):
    """Gives the node about 0.01% of one CPU, which it shares with busy processes."""
    pid = (state_directory / f"machines/{machine}/pid").read_text().split()[0]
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


def check_membership_under_overload(run_command, state_directory, machine, spared_policy=None):
    def get_members():
        status = json.loads(run_command("status", "--json", "--timeout=60").stdout)
        return status["epoch"], status["dead_machines"]

    expected_members = get_members()
    with deny_cpu(state_directory, machine, spared_policy):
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
