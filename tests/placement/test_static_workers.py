"""A worker without a callback gets tokens only for the experts with which it has started."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import hulmesh
from python_support import (
    assert_results_equal,
    define_cluster_fixture,
    list_expert_sets,
    list_hosted_experts,
    make_batches,
    run_scaling_expert,
    wait_for_member_count,
    wait_until,
)

OTHER_SLOTS = [1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7, 0]  # Of machines 1 to 7.
INITIAL_SLOTS = [0, 1, *OTHER_SLOTS]

cluster = define_cluster_fixture(
    "function", experts=8, placement=INITIAL_SLOTS, expert_mode="client", allow_faults=True
)


@pytest.fixture
def run_command(cluster, run_hulmesh):
    def run_for_machines(command, machines, *flags, **options):
        arguments = ("--state-dir", cluster.state_dir, "--machines", machines)
        return run_hulmesh(command, *arguments, *flags, **options)

    return run_for_machines


def connect_static_worker(cluster, experts, rank=0):
    """Connects the worker of `rank`, which returns wrong rows for all but `experts`."""

    def run_expert(layer, expert, rows):
        return run_scaling_expert(layer, expert, rows) if expert in experts else np.zeros_like(rows)

    return cluster.connect([rank], expert_fn=run_expert, model_id="m")


def connect_other_workers(cluster, placement_fn=lambda *_: None, excluded_rank=0):
    ranks = [rank for rank in range(8) if rank != excluded_rank]
    return cluster.connect(
        ranks, expert_fn=run_scaling_expert, placement_fn=placement_fn, model_id="m"
    )


def check_tokens(cluster):
    wait_until(lambda: not cluster.get_status()["absent_workers"])
    with cluster.connect([1]) as client:
        batches = make_batches(client, 200)
        assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)


@pytest.mark.parametrize("slots", [[7, -1], [0, -1]], ids=["other", "subset"])
@pytest.mark.parametrize(
    ("later_drain", "restarts_worker"), [(None, False), (0, False), (2, False), (0, True)]
)
def test_undrain_refuses_worker_that_started_for_a_later_placement(
    cluster, run_command, slots, later_drain, restarts_worker
):
    with connect_other_workers(cluster) as client, contextlib.ExitStack() as stack:
        run_command("drain", 0)
        client.apply_placement([[*slots, *OTHER_SLOTS]])
        stack.enter_context(connect_static_worker(cluster, slots))
        if later_drain is not None:
            run_command("drain", later_drain)
        if restarts_worker:
            stack.close()
            stack.enter_context(connect_static_worker(cluster, slots))
        expected = client.get_placement()
        process = run_command("undrain", 0, check=False)
        check_tokens(cluster)
        assert process.returncode == 1 and "ranks [0] cannot load" in process.stderr
        assert client.get_placement() == expected
        run_command("undrain", 0, "--keep-placement")
        check_tokens(cluster)


@pytest.mark.parametrize("later_drain", [0, 2])
def test_undrain_restores_worker_that_started_for_the_original_placement(
    cluster, run_command, later_drain
):
    with connect_other_workers(cluster) as client:
        run_command("drain", 0)
        client.apply_placement([[7, 0, 1, 2, 3, 4, 5, 6]])
        run_command("drain", later_drain)
        with connect_static_worker(cluster, [0, 1]):
            run_command("undrain", "0-7")
            check_tokens(cluster)
            assert list(list_hosted_experts(client, 0)) == [0, 1]


def test_undrain_restores_worker_that_started_with_additional_experts(cluster, run_command):
    with connect_other_workers(cluster) as client:
        run_command("drain", 0)
        client.apply_placement([[*range(8)] * 3])
        with connect_static_worker(cluster, [0, 1, 2]):
            run_command("undrain", 0)
            check_tokens(cluster)
            assert client.get_placement() == [INITIAL_SLOTS]


def test_explicit_placement_gives_no_other_expert_to_a_worker_without_a_callback(cluster):
    with connect_other_workers(cluster) as client, connect_static_worker(cluster, [0, 1]):
        check_tokens(cluster)
        with pytest.raises(hulmesh.Error, match=r"ranks \[0\] cannot load"):
            client.apply_placement([[0, 2, *OTHER_SLOTS]])
        assert client.get_placement() == [INITIAL_SLOTS]
        for slots in ([0, -1], [0, 1]):
            client.apply_placement([[*slots, *OTHER_SLOTS]])
            check_tokens(cluster)


def test_undrain_keeps_replicas_that_were_added_for_another_drained_machine(cluster, run_command):
    with cluster.connect([]) as client:
        client.apply_placement([list(range(8))])
        run_command("drain", 7)
        client.apply_placement([[0, -1, 1, 7, 2, 7, 3, 7, 4, -1, 5, -1, 6, -1, -1, -1]])
        expected = list_expert_sets(client)
        run_command("drain", 0)
        run_command("undrain", 0)
        assert list_expert_sets(client) == expected


def test_worker_is_rejected_if_its_absent_machine_has_got_other_experts(cluster, run_command):
    with connect_other_workers(cluster) as client:
        # Only machine 0 has experts 0 and 1.
        client.apply_placement([[0, 1, 3, *OTHER_SLOTS[1:-1], 2]])
        run_command("drain", 3)
        client.apply_placement([[7, -1, *OTHER_SLOTS]])
        with connect_static_worker(cluster, [7]) as worker:
            cluster.inject_fault("kill", machine=0)
            wait_for_member_count(cluster, 7)
            wait_until(lambda: not cluster.get_status()["absent_workers"])
            run_command("undrain", 3)
            assert list_expert_sets(client)[0] <= {7}  # OP97
            check_tokens(cluster)
            client.apply_placement([INITIAL_SLOTS])
            assert list(list_hosted_experts(client, 0)) == [0, 1]
            cluster.inject_fault("restart", machine=0)
            with pytest.raises(hulmesh.ClientRejected, match="rank=0 has got other experts"):
                worker.serve(timeout=30)
        with connect_static_worker(cluster, [0, 1]):
            check_tokens(cluster)


def test_undrain_is_abandoned_for_a_worker_that_attaches_during_the_load(cluster, run_command):
    is_loading, may_finish = threading.Event(), threading.Event()

    def block_load(rank, experts):
        is_loading.set()
        may_finish.wait(60)

    may_finish.set()
    run_command("drain", 3)
    with cluster.connect([]) as client:
        client.apply_placement([[7, 0, 1, 2, 3, 4, 5, 6]])
    with connect_other_workers(cluster, block_load), ThreadPoolExecutor() as executor:
        wait_until(lambda: cluster.get_status()["absent_workers"] == [0])
        is_loading.clear()
        may_finish.clear()
        undrain = executor.submit(run_command, "undrain", 3, check=False)
        assert is_loading.wait(60)
        with connect_static_worker(cluster, [7]):
            may_finish.set()
            process = undrain.result()
            check_tokens(cluster)
            assert "ranks [0] cannot load" in process.stderr


@pytest.mark.parametrize("has_dead_machine", [False, True])
def test_undrain_refuses_worker_that_started_for_the_experts_between_two_drains(
    cluster, run_command, has_dead_machine
):
    with cluster.connect([]) as client:
        client.apply_placement([[0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 0, 7, 0]])
        initial = list_expert_sets(client)
        if has_dead_machine:
            cluster.inject_fault("kill", machine=7)
            wait_for_member_count(cluster, 7)
            run_command("drain", 2)
            cluster.inject_fault("restart", machine=7)
            wait_for_member_count(cluster, 8)
            wait_until(lambda: not cluster.get_status()["down_links"])
        else:
            run_command("drain", 7)
        current = list_expert_sets(client)
    # The first drain has displaced one of this rank's replicas.
    rank = next(rank for rank in range(8) if current[rank] and initial[rank] - current[rank])
    with connect_other_workers(cluster, excluded_rank=rank) as client:
        wait_until(lambda: cluster.get_status()["absent_workers"] == [rank])
        run_command("drain", rank)
        with connect_static_worker(cluster, current[rank], rank):
            expected = client.get_placement()
            process = run_command("undrain", rank, check=False)
            check_tokens(cluster)
            assert process.returncode == 1 and f"ranks [{rank}] cannot load" in process.stderr
            assert client.get_placement() == expected
            run_command("undrain", rank, "--keep-placement")
            check_tokens(cluster)


def test_undrain_gives_a_dead_machine_no_replica_that_its_worker_lacks(
    cluster, run_command, run_hulmesh
):
    options = {"expert_fn": run_scaling_expert, "model_id": "m"}
    with cluster.connect(**options):
        check_tokens(cluster)
        run_command("drain", 3)
        cluster.inject_fault("kill", machine=7)
        wait_for_member_count(cluster, 7)
        run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
    with cluster.connect(range(8), **options) as worker:
        check_tokens(cluster)
        run_command("undrain", 3)
        assert list_expert_sets(worker) == [*({rank, rank + 1} for rank in range(7)), set()]
        cluster.inject_fault("restart", machine=7)
        wait_for_member_count(cluster, 8)
        worker.serve(timeout=2)
        check_tokens(cluster)
