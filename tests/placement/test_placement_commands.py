"""`drain`, `undrain` and `place` move experts only to machines that can serve them."""

import contextlib
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import hulmesh
from python_support import (
    assert_results_equal,
    combine_slot_terms,
    list_expert_sets,
    list_hosted_experts,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)


def ignore_experts(rank, experts):
    pass


def start_client_cluster(placement, **flags):
    return start_small_cluster(
        experts=max(placement) + 1,
        top_k=2,
        placement=placement,
        expert_mode="client",
        allow_faults=True,
        **flags,
    )


def connect_loader(cluster, ranks, slot_count=None):
    return cluster.connect(
        ranks, expert_fn=run_scaling_expert, load_fn=ignore_experts, expert_slot_count=slot_count
    )


def list_hosts(client):
    machines = range(client.settings.machine_count)
    return [machine for machine in machines if list_hosted_experts(client, machine).size]


def exchange_and_check(client, token_count=30, **options):
    batches = make_batches(client, token_count)
    assert_results_equal(client.exchange(batches), batches, **options)


def test_concurrent_drains_both_succeed(run_hulmesh):
    def drain_machine(machine):
        run_hulmesh(
            "drain", "--state-dir", cluster.state_dir, "--machines", machine, "--timeout", 60
        )

    with (
        start_small_cluster(expert_mode="client") as cluster,
        connect_loader(cluster, range(8)) as worker,
        ThreadPoolExecutor() as executor,
    ):
        list(executor.map(drain_machine, [5, 6, 7]))
        assert list_hosts(worker) == [0, 1, 2, 3, 4]


def test_drain_gives_no_expert_to_a_worker_without_a_callback(run_hulmesh):
    options = {"expert_fn": run_scaling_expert, "model_id": "model"}
    with (
        start_client_cluster([*range(8)]) as cluster,
        cluster.connect([0, 1, 2, 4, 5, 6, 7], **options) as worker,
    ):
        command = ("drain", "--state-dir", cluster.state_dir, "--machines", 7)
        with cluster.connect([3], **options):
            process = run_hulmesh(*command, check=False)
            assert process.returncode != 0 and "placement_fn" in process.stderr
            assert worker.get_placement() == [[*range(8)]]
            assert cluster.get_status()["drained_machines"] == []
        with cluster.connect([3], placement_fn=ignore_experts, **options):
            wait_until(lambda: not cluster.get_status()["absent_workers"])
            run_hulmesh(*command)
            assert list(list_hosted_experts(worker, 3)) == [3, 7]
            run_hulmesh("undrain", *command[1:])
            assert worker.get_placement() == [[*range(8)]]


@pytest.mark.parametrize("has_workers", [False, True])
def test_drain_keeps_the_experts_of_a_two_call_job_on_its_ranks(run_hulmesh, has_workers):
    with (
        start_client_cluster([0, 1, 2, 3, -1, -1, -1, -1]) as cluster,
        connect_loader(cluster, range(8)) if has_workers else contextlib.nullcontext(),
        cluster.connect(range(4)) as client,
    ):
        batches = make_batches(client, 30)
        if has_workers:
            combine_slot_terms(client, client.dispatch(batches))
        run_hulmesh("drain", "--state-dir", cluster.state_dir, "--machines", 3)
        assert list_hosts(client) == [0, 1, 2]
        result = combine_slot_terms(client, client.dispatch(batches))
        assert_results_equal(result, batches, expert_fn=run_scaling_expert)


def test_drain_knows_a_two_call_job_after_all_machines_have_restarted(run_hulmesh):
    with (
        start_client_cluster([0, 1, 2, 3, -1, -1, -1, -1]) as cluster,
        connect_loader(cluster, range(8)),
        cluster.connect(range(4)) as client,
    ):
        combine_slot_terms(client, client.dispatch(make_batches(client, 30)))
        for kind in ("kill", "restart"):
            for machine in range(8):
                cluster.inject_fault(kind, machine=machine)
        wait_for_member_count(cluster, 8)

        def is_everything_attached():
            status = cluster.get_status()
            return not status["absent_workers"] and not any(
                job["lost_ranks"] for job in status["jobs"]
            )

        wait_until(is_everything_attached)
        run_hulmesh("drain", "--state-dir", cluster.state_dir, "--machines", 3)
        assert list_hosts(client) == [0, 1, 2]


def test_undrain_waits_for_the_lost_rank_of_a_two_call_job(run_hulmesh):
    placement = [0, 1, 2, 3, -1, -1, -1, -1]
    with (
        start_client_cluster(placement) as cluster,
        cluster.connect(range(3), world=range(4)) as client,
        ThreadPoolExecutor() as executor,
    ):
        flags = ("--state-dir", cluster.state_dir, "--machines", 3)
        with cluster.connect([3], world=range(4)):
            run_hulmesh("drain", *flags)
        wait_until(lambda: cluster.get_status()["jobs"][0]["lost_ranks"])
        undrain = executor.submit(run_hulmesh, "undrain", *flags)
        with pytest.raises(TimeoutError):
            undrain.result(timeout=2)
        assert list_hosts(client) == [0, 1, 2]
        with cluster.connect([3], world=range(4)):
            undrain.result()
        assert client.get_placement() == [placement]


@pytest.mark.parametrize("flags", [["--slots", 16], ["--workload", "uniform", "--sweeps", 5]])
def test_place_uses_only_machines_with_a_worker_that_are_not_drained(run_hulmesh, flags):
    with (
        start_client_cluster([0, 1, 2, 3, -1, -1, -1, -1]) as cluster,
        connect_loader(cluster, range(5)),
        cluster.connect() as client,
    ):
        run_hulmesh("drain", "--state-dir", cluster.state_dir, "--machines", 4)
        exchange_and_check(client, 500, expert_fn=run_scaling_expert)
        run_hulmesh("place", "--state-dir", cluster.state_dir, *flags, "--apply")
        assert set(list_hosts(client)) <= {0, 1, 2, 3}
        exchange_and_check(client, expert_fn=run_scaling_expert)


def test_place_removes_replicas_above_its_slots(run_hulmesh):
    with start_small_cluster(experts=8, replicas=3) as cluster, cluster.connect() as client:
        exchange_and_check(client, 200)
        run_hulmesh("place", "--state-dir", cluster.state_dir, "--slots", 12, "--apply")
        assert [np.count_nonzero(np.array(row) >= 0) for row in client.get_placement()] == [12, 12]


def test_undrain_returns_no_expert_to_a_dead_machine(run_hulmesh):
    with start_small_cluster(allow_faults=True) as cluster, cluster.connect([0]) as client:
        old_experts = set(list_hosted_experts(client, 7))
        run_hulmesh("drain", "--state-dir", cluster.state_dir, "--machines", 7)
        cluster.inject_fault("kill", machine=3)
        wait_for_member_count(cluster, 7)
        run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        run_hulmesh("undrain", "--state-dir", cluster.state_dir, "--machines", 7)
        assert old_experts <= set(list_hosted_experts(client, 7))
        exchange_and_check(client)


@pytest.mark.parametrize("command", ["drain", "place"])
def test_experts_move_to_a_worker_with_a_free_slot(run_hulmesh, command):
    with (
        start_client_cluster([*range(8)]) as cluster,
        connect_loader(cluster, [0, 1, 2, 3, 4, 6, 7], slot_count=1) as client,
        connect_loader(cluster, [5], slot_count=2),
    ):
        if command == "drain":
            run_hulmesh("drain", "--state-dir", cluster.state_dir, "--machines", 7)
        else:
            cluster.inject_fault("kill", machine=7)
            wait_for_member_count(cluster, 7)
            run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        assert list(list_hosted_experts(client, 5)) == [5, 7]


def test_undrain_needs_only_one_spare_slot(run_hulmesh):
    placement = [*range(8), *[-1] * 8]
    with (
        start_client_cluster(placement) as cluster,
        connect_loader(cluster, range(8), slot_count=3) as client,
    ):
        flags = ("--state-dir", cluster.state_dir, "--machines", 7)
        run_hulmesh("drain", *flags)
        for row in ([0, 2, 1, 3, 4, 5, 6, 7], [3, 2, 1, 0, 4, 5, 6, 7]):
            client.apply_placement([*row, *[-1] * 8])
        run_hulmesh("undrain", *flags)
        assert client.get_placement() == [placement]


def test_placement_above_the_size_of_a_message_is_read_and_applied():
    rows = [[*range(8192)] * 2] * 1024
    flags = {"experts": 8192, "layers": len(rows), "hidden": 8}
    with start_small_cluster("2x1x1", **flags) as cluster, cluster.connect([]) as client:
        client.apply_placement(rows, timeout=300)
        assert np.array_equal(client.get_placement(timeout=300), rows)


def test_evicted_half_gives_no_placement():
    with start_small_cluster("4x1x1", allow_faults=True) as cluster, cluster.connect([]) as client:
        # The paused half does not learn of its eviction, since etcd is down when it resumes.
        for machine in (2, 3):
            cluster.inject_fault("pause", machine=machine)
        wait_for_member_count(cluster, 2)
        expected = [row[::-1] for row in client.get_placement()]
        client.apply_placement(expected)
        assert client.get_placement() == expected
        for index in (0, 1):
            cluster.inject_fault("kill", machine=index)
        for member in range(3):
            cluster.inject_fault("kill", etcd_member=member)
        for machine in (2, 3):
            cluster.inject_fault("resume", machine=machine)
        with pytest.raises(hulmesh.Unavailable):
            client.get_placement(timeout=5)


def test_machine_that_is_cut_off_gives_no_placement():
    with start_small_cluster("3x1x1", allow_faults=True) as cluster, cluster.connect([]) as client:
        for direction in ("+x", "-x"):
            cluster.inject_fault("cut_link", machine=2, direction=direction)
        wait_for_member_count(cluster, 2)
        client.apply_placement([row[::-1] for row in client.get_placement()])
        for machine in (0, 1):
            cluster.inject_fault("kill", machine=machine)
        with pytest.raises(hulmesh.Unavailable):
            wait_until(lambda: not client.get_placement(timeout=2))  # Until it suspects its peers.


def test_overlapping_undrains_restore_the_placement(run_hulmesh, hulmesh_path):  # OP1057
    is_loading, may_load = threading.Event(), threading.Event()

    def load_experts(rank, experts):
        is_loading.set()
        may_load.wait(60)

    may_load.set()
    with (
        start_small_cluster(experts=8, placement=list(range(8)), expert_mode="client") as cluster,
        cluster.connect(expert_fn=run_scaling_expert, load_fn=load_experts) as worker,
    ):
        expected = list_expert_sets(worker)
        arguments = ("--state-dir", cluster.state_dir, "--machines")
        run_hulmesh("drain", *arguments, "6-7")
        may_load.clear()
        is_loading.clear()
        with subprocess.Popen([hulmesh_path, "undrain", *arguments, "6"]) as first_undrain:
            try:
                assert is_loading.wait(60)
                first_undrain.send_signal(signal.SIGSTOP)
                may_load.set()
                wait_until(lambda: list_expert_sets(worker)[6])
                run_hulmesh("undrain", *arguments, 7)
            finally:
                first_undrain.send_signal(signal.SIGCONT)
        assert first_undrain.returncode == 0
        assert list_expert_sets(worker) == expected
