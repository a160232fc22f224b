"""`hulmesh drain` and `hulmesh undrain` while a job runs."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from python_support import (
    assert_results_equal,
    define_cluster_fixture,
    list_hosted_experts,
    make_batches,
    start_small_cluster,
    wait_for_member_count,
)

cluster = define_cluster_fixture("function", allow_faults=True, retain_steps=65536)


def exchange_until_stopped(client, batches, stop_event):
    while not stop_event.is_set():
        assert_results_equal(client.exchange(batches), batches)


def test_drained_machines_stop_together_without_refusal_failure_or_loss(cluster, run_hulmesh):
    with cluster.connect(range(4)) as client:
        old_batches = make_batches(client, 8)
        old_step = client.exchange(old_batches).step
    machines = ["--state-dir", cluster.state_dir, "--machines", "0-3"]
    stop_event = threading.Event()
    with cluster.connect([6, 7]) as client, ThreadPoolExecutor() as executor:
        placement = client.get_placement()
        job = executor.submit(exchange_until_stopped, client, make_batches(client, 8), stop_event)
        try:
            run_hulmesh("drain", *machines)
            status = cluster.get_status()
            assert status["root"] >= 4 and status["drained_machines"] == [0, 1, 2, 3]
            assert not any(list_hosted_experts(client, machine).size for machine in range(4))
            for machine in range(4):
                cluster.inject_fault("kill", machine=machine)
            wait_for_member_count(cluster, 4)
            fetched = {rank: client.fetch(old_step, rank) for rank in old_batches}
            assert_results_equal(fetched, old_batches)

            for machine in range(4):
                cluster.inject_fault("restart", machine=machine)
            run_hulmesh("undrain", *machines)
            assert client.get_placement() == placement
        finally:
            stop_event.set()
        job.result()
    status = cluster.get_status()
    assert (status["drained_machines"], status["failed_step_count"]) == ([], 0)


@pytest.mark.parametrize(
    ("flags", "expected_error"),
    [
        (["--machines", "0-4"], "3 of 8 members would remain"),
        (["--machines", "1,2,4"], "connected only through"),
        (["--machines", "8"], "within 0-7"),
        (["--host", "nowhere"], "not a name"),
    ],
)
def test_drain_refuses_machines_that_cannot_stop(cluster, run_hulmesh, flags, expected_error):
    process = run_hulmesh("drain", "--state-dir", cluster.state_dir, *flags, check=False)
    assert process.returncode != 0 and expected_error in process.stderr
    assert cluster.get_status()["drained_machines"] == []


def test_drain_is_undone_when_a_worker_cannot_load_its_new_experts(run_hulmesh):
    def fail_to_load(rank, experts):
        raise MemoryError("no room for the weights")

    with start_small_cluster(expert_mode="client") as cluster:
        with cluster.connect(expert_fn=lambda layer, expert, rows: rows, placement_fn=fail_to_load):
            process = run_hulmesh(
                "drain", "--state-dir", cluster.state_dir, "--machines", "3", check=False
            )
            assert process.returncode != 0 and "no room for the weights" in process.stderr
            assert cluster.get_status()["drained_machines"] == []
