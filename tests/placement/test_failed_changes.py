"""A command that fails after its first change reverts it, or says how to (OP541, OP805)."""

import contextlib
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from python_support import list_expert_sets, run_scaling_expert, start_small_cluster, wait_until


@contextlib.contextmanager
def start_full_workers():
    """Yields the cluster, its worker, and the (rank, expert) pairs whose load fails."""
    failing_loads = set()

    def load_experts(rank, experts):
        if any((rank, expert) in failing_loads for expert in experts[0]):
            raise OSError("the checkpoint is unreadable")

    # The workers of machines 0 to 2 have no free slot, so a command needs two changes.
    rows = [[0, 1, 2, 2, 3, 0, 4, 5, 1, 6, 7, -1]]
    flags = {"experts": 8, "top_k": 2, "layers": 1, "expert_mode": "client", "placement": rows}
    callbacks = {"load_fn": load_experts, "drop_fn": lambda rank, experts: None}
    with (
        start_small_cluster("4x1x1", **flags) as cluster,
        cluster.connect(expert_fn=run_scaling_expert, expert_slot_count=3, **callbacks) as worker,
    ):
        yield cluster, worker, failing_loads


@pytest.fixture
def run_on_machine_3(run_hulmesh):
    return lambda command, cluster: run_hulmesh(
        command, "--machines=3", "--state-dir", cluster.state_dir, check=False
    )


@pytest.mark.parametrize("command", ["drain", "undrain"])
def test_failure_of_the_second_change_reverts_the_first(run_on_machine_3, command):
    with start_full_workers() as (cluster, worker, failing_loads):
        if command == "undrain":
            assert run_on_machine_3("drain", cluster).returncode == 0
        expected = list_expert_sets(worker)
        failing_loads.update(
            (rank, expert) for rank in range(3) for expert in set(range(8)) - expected[rank]
        )
        assert "unreadable" in run_on_machine_3(command, cluster).stderr
        status = cluster.get_status()
        assert status["placement_version"] >= 2
        assert list_expert_sets(worker) == expected
        assert status["drained_machines"] == ([3] if command == "undrain" else [])


@pytest.mark.parametrize("command", ["drain", "undrain"])
def test_undrain_restores_what_a_failed_command_could_not_revert(run_on_machine_3, command):
    with start_full_workers() as (cluster, worker, failing_loads):
        expected = list_expert_sets(worker)
        if command == "undrain":
            assert run_on_machine_3("drain", cluster).returncode == 0
        failing_loads.update((rank, expert) for rank in range(3) for expert in range(8))
        message = run_on_machine_3(command, cluster).stderr
        assert "not safe to stop" in message
        assert "a part of the new placement is in use" in message
        failing_loads.clear()
        assert run_on_machine_3("undrain", cluster).returncode == 0
        assert list_expert_sets(worker) == expected


def test_repeated_drain_that_fails_says_that_the_machine_stays_drained(run_on_machine_3):
    with start_full_workers() as (cluster, _, failing_loads):
        failing_loads.update((rank, expert) for rank in range(3) for expert in range(8))
        run_on_machine_3("drain", cluster)
        message = run_on_machine_3("drain", cluster).stderr
        assert "machines [3] stay drained" in message
        assert "in service" not in message
        assert cluster.get_status()["drained_machines"] == [3]


def test_reversal_gives_no_expert_to_a_machine_that_was_drained_meanwhile(run_hulmesh):  # OP885
    failing_loads, is_loading, may_fail = set(), threading.Event(), threading.Event()

    def load_experts(rank, experts):
        if any((rank, expert) in failing_loads for expert in experts[0]):
            is_loading.set()
            may_fail.wait()
            raise OSError("the checkpoint is unreadable")

    # The first of the undrain's two changes empties the spare machine 4.
    rows = [[0, 1, 2, 2, 3, 0, 4, 5, 1, 6, 7, 8, -1, -1, -1]]
    flags = {"experts": 9, "top_k": 2, "layers": 1, "expert_mode": "client", "placement": rows}
    options = {"expert_fn": run_scaling_expert, "load_fn": load_experts, "drop_fn": lambda *_: None}
    with (
        start_small_cluster("5x1x1", **flags) as cluster,
        cluster.connect([0, 1, 2, 3], expert_slot_count=3, **options) as worker,
        cluster.connect([4], expert_slot_count=1, **options),
        ThreadPoolExecutor() as executor,
    ):

        def submit_command(command, machine):
            arguments = (command, f"--machines={machine}", "--state-dir", cluster.state_dir)
            return executor.submit(run_hulmesh, *arguments, check=False)

        assert submit_command("drain", 3).result().returncode == 0
        expert_sets = list_expert_sets(worker)
        failing_loads.update(
            (rank, expert) for rank in range(3) for expert in set(range(3)) - expert_sets[rank]
        )
        try:
            undrain = submit_command("undrain", 3)
            wait_until(is_loading.is_set)
            drain = submit_command("drain", 4)
            wait_until(lambda: 4 in cluster.get_status()["drained_machines"])
        finally:
            may_fail.set()
        assert "machines [4] are drained" in undrain.result().stderr
        assert drain.result().returncode == 0
        assert not list_expert_sets(worker)[4]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="OP541: a reversal needs loads too")
def test_drain_whose_loads_all_fail_keeps_the_placement(run_on_machine_3):
    with start_full_workers() as (cluster, worker, failing_loads):
        expected = list_expert_sets(worker)
        failing_loads.update((rank, expert) for rank in range(3) for expert in range(8))
        run_on_machine_3("drain", cluster)
        assert list_expert_sets(worker) == expected


def test_failed_drain_refills_no_machine_that_another_drain_has_released(run_hulmesh, hulmesh_path):
    # OP889
    is_loading, may_fail = threading.Event(), threading.Event()

    def load_experts(rank, experts):
        if rank < 2 and {6, 7} & set(experts[0]):
            is_loading.set()
            may_fail.wait(60)
            raise OSError("the checkpoint is unreadable")

    # Only machine 2 has a free slot, so the drain of machines 3 and 4 needs two changes.
    rows = [[0, 1, 2, 2, 3, 0, 4, 5, -1, 6, -1, -1, 7, -1, -1]]
    flags = {"experts": 8, "top_k": 2, "layers": 1, "expert_mode": "client", "placement": rows}
    options = {"expert_fn": run_scaling_expert, "load_fn": load_experts, "drop_fn": lambda *_: None}
    with (
        start_small_cluster("5x1x1", **flags) as cluster,
        cluster.connect(expert_slot_count=3, **options) as worker,
    ):
        command = ("drain", "--state-dir", cluster.state_dir, "--machines")
        with subprocess.Popen([hulmesh_path, *command, "3,4"]) as first_drain:
            try:
                wait_until(is_loading.is_set)
                first_drain.send_signal(signal.SIGSTOP)
                may_fail.set()
                machine = next(each for each in (3, 4) if not list_expert_sets(worker)[each])
                run_hulmesh(*command, machine)
            finally:
                first_drain.send_signal(signal.SIGCONT)
        assert first_drain.returncode == 1
        assert not list_expert_sets(worker)[machine]
        assert machine in cluster.get_status()["drained_machines"]
