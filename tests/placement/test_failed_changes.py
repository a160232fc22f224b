"""A command that fails after its first change reverts it, or says how to (OP541, OP805)."""

import contextlib

import pytest

from python_support import list_expert_sets, run_scaling_expert, start_small_cluster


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="OP541: a reversal needs loads too")
def test_drain_whose_loads_all_fail_keeps_the_placement(run_on_machine_3):
    with start_full_workers() as (cluster, worker, failing_loads):
        expected = list_expert_sets(worker)
        failing_loads.update((rank, expert) for rank in range(3) for expert in range(8))
        run_on_machine_3("drain", cluster)
        assert list_expert_sets(worker) == expected
