"""`hulmesh drain` and `hulmesh undrain` while a job runs."""

import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from python_support import (
    assert_results_equal,
    define_cluster_fixture,
    list_hosted_experts,
    make_batches,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)

cluster = define_cluster_fixture("function", allow_faults=True, retain_steps=65536)


@contextlib.contextmanager
def run_verified_steps(client):
    """Exchanges on another thread, and raises at the end for any refusal, failure or wrong row."""
    stop_event = threading.Event()
    batches = make_batches(client, 8)

    def exchange_until_stopped():
        while not stop_event.wait(0.005):
            assert_results_equal(client.exchange(batches), batches)

    with ThreadPoolExecutor() as executor:
        job = executor.submit(exchange_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
        job.result()


def test_drained_machines_stop_together_without_refusal_failure_or_loss(cluster, run_hulmesh):
    with cluster.connect(range(4)) as client:
        old_batches = make_batches(client, 8)
        old_step = client.exchange(old_batches).step
    machines = ["--state-dir", cluster.state_dir, "--machines", "0-3"]
    with cluster.connect([6, 7]) as client, run_verified_steps(client):
        placement = client.get_placement()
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
    status = cluster.get_status()
    assert (status["drained_machines"], status["failed_step_count"]) == ([], 0)


def test_every_host_restarts_in_turn_under_load(start_host, run_hulmesh, tmp_path):
    def get_status(name):
        process = run_hulmesh("status", "--state-dir", tmp_path / name, "--json", check=False)
        return json.loads(process.stdout)

    for name in "abc":
        start_host(name, "--hidden", "64", *(["--no-wait"] if name != "c" else []))
    for name, other in ("ab", "bc", "ca"):
        wait_until(lambda other=other: get_status(other)["problems"] == [])
        rank = int(next((tmp_path / other / "machines").iterdir()).name)
        with hulmesh.connect(tmp_path / other, ranks=[rank]) as client, run_verified_steps(client):
            placement = client.get_placement()
            run_hulmesh("drain", "--state-dir", tmp_path / other, "--host", name)
            members = get_status(other)["etcd_members"]
            assert not any(member["is_leader"] for member in members if member["host"] == name)
            run_hulmesh("down", "--state-dir", tmp_path / name, "--if-safe")
            refusal = run_hulmesh(
                "drain", "--state-dir", tmp_path / other, "--host", other, check=False
            )
            assert refusal.returncode != 0
            run_hulmesh("up", "--state-dir", tmp_path / name)
            run_hulmesh("undrain", "--state-dir", tmp_path / name, "--host", name)
            assert client.get_placement() == placement
    assert get_status("a")["failed_step_count"] == 0


def test_drain_survives_crash_of_root_while_experts_load(run_hulmesh):
    is_loading, may_finish = threading.Event(), threading.Event()

    def load_slowly(rank, experts):
        is_loading.set()
        may_finish.wait(60)

    with start_small_cluster(expert_mode="client", allow_faults=True) as cluster:
        worker = cluster.connect(
            expert_fn=lambda layer, expert, rows: rows, placement_fn=load_slowly
        )
        with worker, ThreadPoolExecutor() as executor:
            drain = executor.submit(
                run_hulmesh, "drain", "--state-dir", cluster.state_dir, "--machines", "7"
            )
            assert is_loading.wait(60)
            cluster.inject_fault("kill", machine=cluster.get_status()["root"])
            wait_for_member_count(cluster, 7)
            may_finish.set()
            drain.result()
            assert list_hosted_experts(worker, 7).size == 0
            assert cluster.get_status()["drained_machines"] == [7]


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

    with (
        start_small_cluster(expert_mode="client") as cluster,
        cluster.connect(expert_fn=lambda layer, expert, rows: rows, placement_fn=fail_to_load),
    ):
        flags = ("--state-dir", cluster.state_dir, "--machines", "3")
        process = run_hulmesh("drain", *flags, check=False)
        assert process.returncode != 0 and "no room for the weights" in process.stderr
        assert cluster.get_status()["drained_machines"] == []
