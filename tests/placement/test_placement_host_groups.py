"""A computed placement leaves each model, and each two-call job, a host of each of its experts."""

import contextlib
import json

import numpy as np
import pytest

import hulmesh
from hosts_support import run_in_parallel
from python_support import (
    assert_results_equal,
    combine_slot_terms,
    list_hosted_experts,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)

TWO_REPLICAS = [0, 1, 2, 3] * 2


def start_cluster(placement=TWO_REPLICAS, **flags):
    return start_small_cluster(
        experts=4, top_k=1, placement=placement, expert_mode="client", allow_faults=True, **flags
    )


def connect_worker(cluster, ranks, model_id, load_fn=lambda rank, experts: None):
    return cluster.connect(ranks, expert_fn=run_scaling_expert, load_fn=load_fn, model_id=model_id)


def collect_experts(client, machines):
    return {expert for machine in machines for expert in list_hosted_experts(client, machine)}


def check_exchange(client, token_count=40):
    batches = make_batches(client, token_count)
    assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)


def is_served(client):
    try:
        check_exchange(client)
    except hulmesh.StepFailed:
        return False
    return True


def kill_machine(cluster, machine, remaining_count=7):
    cluster.inject_fault("kill", machine=machine)
    wait_for_member_count(cluster, remaining_count)


@contextlib.contextmanager
def start_two_models(running_models=("v1", "v2"), **flags):
    """Yields a cluster, and a client on one rank of the workers of v1 (0-3) and of v2 (4-7)."""
    with (
        start_cluster(**flags) as cluster,
        connect_worker(cluster, [0], "v1") as first,
        connect_worker(cluster, [1, 2, 3], "v1"),
        connect_worker(cluster, [4], "v2") as second,
        connect_worker(cluster, [5, 6, 7], "v2"),
    ):
        wait_until(lambda: not cluster.get_status()["absent_workers"])
        for model_id in running_models:
            check_exchange(first if model_id == "v1" else second)
        yield cluster, first, second


@pytest.mark.parametrize("running_models", [("v1", "v2"), ("v1",), ("v2",), ()])
def test_drain_moves_an_expert_among_the_workers_of_its_model(run_hulmesh, running_models):
    with start_two_models(running_models) as (cluster, first, second):
        flags = ("--state-dir", cluster.state_dir, "--machines", 3)
        placement = first.get_placement()
        run_hulmesh("drain", *flags)
        assert collect_experts(first, range(3)) == {0, 1, 2, 3}
        check_exchange(first)
        check_exchange(second)
        run_hulmesh("undrain", *flags)
        assert first.get_placement() == placement


@pytest.mark.parametrize("is_running", [False, True])
def test_all_workers_of_a_model_are_drained_only_without_its_job(run_hulmesh, is_running):
    with start_two_models(("v1", "v2") if is_running else ("v2",)) as (cluster, first, second):
        process = run_hulmesh(
            "drain", "--state-dir", cluster.state_dir, "--machines", "0-3", check=not is_running
        )
        assert collect_experts(second, range(4)) == ({0, 1, 2, 3} if is_running else set())
        if is_running:
            assert process.returncode != 0 and "model_id" in process.stderr
            check_exchange(first)
        check_exchange(second)


@pytest.mark.parametrize(
    "flags", [["--exclude-dead"], ["--slots", 9], ["--workload", "uniform", "--slots", 8]]
)
def test_place_replaces_a_dead_worker_within_its_model(run_hulmesh, flags):
    with start_two_models() as (cluster, first, second):
        kill_machine(cluster, 3)
        assert cluster.get_status()["unhosted_experts"] == [3]
        run_hulmesh("place", "--state-dir", cluster.state_dir, *flags, "--apply")
        wait_until(lambda: not cluster.get_status()["unhosted_experts"])
        assert collect_experts(first, range(3)) == {0, 1, 2, 3}
        check_exchange(first)
        check_exchange(second)


def test_model_that_cannot_load_does_not_prevent_the_repair_of_another(run_hulmesh):
    with (
        start_cluster() as cluster,
        connect_worker(cluster, range(4), "v1", load_fn=None),
        connect_worker(cluster, range(4, 8), "v2") as client,
    ):
        wait_until(lambda: not cluster.get_status()["absent_workers"])
        kill_machine(cluster, 3)
        kill_machine(cluster, 6, remaining_count=6)
        process = run_hulmesh(
            "place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply", check=False
        )
        assert process.returncode != 0 and "experts of machines [3];" in process.stderr
        assert collect_experts(client, [4, 5, 7]) == {0, 1, 2, 3}


@pytest.mark.parametrize("running_models", [("v1", "v2"), ("v1",)])
def test_rebalancer_replicates_a_hot_expert_beside_two_models(running_models):
    with start_two_models(running_models, rebalance_slots=10) as (_, first, second):
        rows, expert_ids, weights = make_batches(first, 2000)[0]
        hot_batches = {0: (rows, np.zeros_like(expert_ids), weights)}

        def has_replicated_hot_expert():
            first.exchange(hot_batches)
            return first.get_placement()[0].count(0) > 2

        wait_until(has_replicated_hot_expert)
        assert np.count_nonzero(np.array(first.get_placement()[0]) >= 0) <= 10
        assert collect_experts(first, range(4)) == {0, 1, 2, 3}
        assert collect_experts(first, range(4, 8)) == {0, 1, 2, 3}
        check_exchange(first)
        check_exchange(second)


def test_rebalancer_replaces_a_dead_worker_beside_another_model():
    with start_two_models(rebalance_slots=8) as (cluster, first, second):
        kill_machine(cluster, 3)
        batches = make_batches(first, 40)
        wait_until(lambda: not first.exchange(batches, allow_refused=True)[0].refused.any())
        check_exchange(first)
        check_exchange(second)


@pytest.mark.parametrize("load_fn", [lambda rank, experts: None, None], ids=["loading", "fixed"])
def test_rebalancer_keeps_the_experts_of_a_model_whose_workers_restart(load_fn):
    with (
        start_cluster(rebalance_slots=10) as cluster,
        connect_worker(cluster, range(4, 8), "v2") as second,
    ):
        with connect_worker(cluster, range(4), "v1", load_fn) as first:
            check_exchange(first)
        wait_until(lambda: cluster.get_status()["absent_workers"] == [0, 1, 2, 3])
        rows, expert_ids, weights = make_batches(second, 2000)[4]

        def has_replicated_hot_expert():
            second.exchange({4: (rows, np.zeros_like(expert_ids), weights)})
            return sum(0 in list_hosted_experts(second, machine) for machine in range(4, 8)) > 1

        wait_until(has_replicated_hot_expert)
        assert collect_experts(second, range(4)) == {0, 1, 2, 3}
        with connect_worker(cluster, range(4), "v1", load_fn) as first:
            check_exchange(first)
        check_exchange(second)


def test_drain_frees_the_experts_of_a_stopped_model(run_hulmesh):
    with (
        start_cluster(rebalance_slots=10) as cluster,
        connect_worker(cluster, range(4, 8), "v2") as second,
    ):
        with connect_worker(cluster, range(4), "v1") as first:
            check_exchange(first)
        wait_until(lambda: cluster.get_status()["absent_workers"] == [0, 1, 2, 3])
        run_hulmesh("drain", "--state-dir", cluster.state_dir, "--machines", "0-3")
        assert collect_experts(second, range(4)) == set()
        check_exchange(second)


@pytest.mark.parametrize("has_rebalancer", [False, True])
def test_repair_gives_a_running_model_the_experts_that_it_lacks(run_hulmesh, has_rebalancer):
    flags = {"rebalance_slots": 8} if has_rebalancer else {}
    with (
        start_cluster([0, -1, -1, -1, 0, 1, 2, 3], **flags) as cluster,
        connect_worker(cluster, range(4), "v1") as first,
        connect_worker(cluster, range(4, 8), "v2") as second,
    ):
        if has_rebalancer:
            wait_until(lambda: is_served(first))
        else:
            wait_until(lambda: not cluster.get_status()["absent_workers"])
            assert not is_served(first)
            run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        assert collect_experts(first, range(4)) == {0, 1, 2, 3}
        check_exchange(first)
        check_exchange(second)


@pytest.mark.parametrize("command", ["drain", "repair", "refine"])
def test_small_worker_of_another_model_does_not_block_a_change(run_hulmesh, command):
    def load_at_most_two_experts(rank, experts):
        if any(len(layer_experts) > 2 for layer_experts in experts):
            raise MemoryError(f"experts={experts} exceed the memory of rank={rank}")

    with (
        start_cluster([0, 1, 2, 3, -1, -1, -1, 0]) as cluster,
        connect_worker(cluster, [0], "v1") as first,
        connect_worker(cluster, range(1, 7), "v1"),
        connect_worker(cluster, [7], "v2", load_at_most_two_experts) as second,
    ):
        wait_until(lambda: not cluster.get_status()["absent_workers"])
        check_exchange(first, token_count=4000)
        rows, expert_ids, weights = make_batches(second, 10)[7]
        batches = {7: (rows, np.zeros_like(expert_ids), weights)}
        second.exchange(batches)
        flags = ("--state-dir", cluster.state_dir)
        if command == "drain":
            run_hulmesh("drain", *flags, "--machines=2")
        elif command == "refine":
            run_hulmesh("place", *flags, "--slots=5", "--apply")
        else:
            kill_machine(cluster, 2)
            process = run_hulmesh("place", *flags, "--exclude-dead", "--apply", check=False)
            assert process.returncode == 1 and "exceed the memory of rank=7" in process.stderr
        machines = set(range(7)) - (set() if command == "refine" else {2})
        assert collect_experts(first, machines) == {0, 1, 2, 3}
        assert collect_experts(first, [7]) == {0}
        check_exchange(first)
        assert_results_equal(second.exchange(batches), batches, expert_fn=run_scaling_expert)


def test_status_names_the_experts_that_a_running_model_lacks():
    with (
        start_cluster([0, -1, -1, -1, 0, 1, 2, 3]) as cluster,
        connect_worker(cluster, range(4), "v1") as first,
        connect_worker(cluster, range(4, 8), "v2"),
    ):
        wait_until(lambda: not cluster.get_status()["absent_workers"])
        rows, expert_ids, weights = make_batches(first, 10)[0]
        first.exchange({0: (rows, np.zeros_like(expert_ids), weights)})
        assert cluster.get_status()["unhosted_experts"] == []
        assert not is_served(first)
        assert cluster.get_status()["unhosted_experts"] == [1, 2, 3]
        first.exchange({0: (rows, np.zeros_like(expert_ids), weights)})
        assert cluster.get_status()["unhosted_experts"] == []
        assert not is_served(first)
        assert cluster.get_status()["unhosted_experts"] == [1, 2, 3]
        first.apply_placement([TWO_REPLICAS])
        assert cluster.get_status()["unhosted_experts"] == []


@pytest.mark.parametrize("command", ["drain", "place"])
@pytest.mark.parametrize("last_expert", [3, -1])
def test_outside_replica_does_not_count_for_a_two_call_job(run_hulmesh, command, last_expert):
    with (
        start_cluster([*TWO_REPLICAS[:-1], last_expert]) as cluster,
        cluster.connect(range(4)) as client,
        cluster.connect(range(4, 8)) as other_client,
    ):
        batches = {0: make_batches(client, 40)[0]}
        combine_slot_terms(client, client.dispatch(batches))
        other_client.dispatch({}).cancel()
        if command == "drain":
            run_hulmesh("drain", "--state-dir", cluster.state_dir, "--machines", 3)
        else:
            kill_machine(cluster, 3)
            run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        assert collect_experts(client, range(3)) == {0, 1, 2, 3}
        assert collect_experts(client, range(4, 8)) == {0, 1, 2, last_expert} - {-1}
        result = combine_slot_terms(client, client.dispatch(batches))
        assert_results_equal(result, batches, expert_fn=run_scaling_expert)


def test_undrain_keeps_the_minimum_of_live_replicas(run_hulmesh):
    placement = [0, 1, 0, 1, 2, 3, 2, 3, *[-1] * 8]
    with (
        start_cluster(placement, min_replicas=2) as cluster,
        connect_worker(cluster, range(8), "v1") as client,
    ):
        flags = ("--state-dir", cluster.state_dir, "--machines", 3)
        run_hulmesh("drain", *flags)
        kill_machine(cluster, 1)
        run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        run_hulmesh("undrain", *flags)
        assert collect_experts(client, [3]) == {2, 3}
        assert collect_experts(client, [1]) == set()
        assert collect_experts(client, range(2, 8)) == {0, 1, 2, 3}


def test_status_names_the_experts_of_a_running_model_without_workers():
    with (
        start_cluster() as cluster,
        connect_worker(cluster, range(4, 8), "v2"),
        cluster.connect([0], model_id="v1") as client,
    ):
        with connect_worker(cluster, range(4), "v1"):
            wait_until(lambda: not cluster.get_status()["absent_workers"])
            check_exchange(client)
            assert cluster.get_status()["unhosted_experts"] == []
        wait_until(lambda: cluster.get_status()["unhosted_experts"] == [0, 1, 2, 3])
        client.close()
        wait_until(lambda: cluster.get_status()["unhosted_experts"] == [])


@pytest.mark.parametrize("peer_model_id", ["", "v1"])
def test_job_without_a_model_id_has_no_unhosted_experts_after_an_upgrade(peer_model_id):
    with start_cluster() as cluster, cluster.connect([0], world=[0, 1]) as client:
        with (
            connect_worker(cluster, range(4), "v1"),
            cluster.connect([1], world=[0, 1], model_id=peer_model_id) as peer,
        ):
            wait_until(lambda: cluster.get_status()["absent_workers"] == [4, 5, 6, 7])
            peer_step = peer.submit({})
            check_exchange(client)
            peer_step.result()
        with connect_worker(cluster, range(4, 8), "v2") as second:
            wait_until(lambda: cluster.get_status()["absent_workers"] == [0, 1, 2, 3])
            check_exchange(second)
            assert cluster.get_status()["unhosted_experts"] == []


@pytest.mark.parametrize("can_load", [True, False])
def test_repair_places_the_expert_of_a_dead_worker_on_a_live_machine(run_hulmesh, can_load):
    load_fn = (lambda rank, experts: None) if can_load else None
    with (
        start_cluster([0, 1, 2, -1, -1, -1, -1, 3]) as cluster,
        connect_worker(cluster, range(7), "v1", load_fn) as client,
    ):
        with connect_worker(cluster, [7], "v1"):
            wait_until(lambda: not cluster.get_status()["absent_workers"])
        wait_until(lambda: cluster.get_status()["unhosted_experts"] == [3])
        flags = ("--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        process = run_hulmesh("place", *flags, check=can_load)
        assert collect_experts(client, [7]) == {3}
        if can_load:
            check_exchange(client)
        else:
            assert process.returncode == 1 and "no worker can take experts 3;" in process.stderr


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("fault", ["machine", "worker"])
def test_failed_load_for_a_dead_worker_does_not_prevent_the_repair_of_another_model(
    run_hulmesh, is_running, fault
):
    def load_own_expert(rank, experts):
        if set(experts[0]) != {rank}:
            raise MemoryError(f"experts={experts} exceed the memory of rank={rank}")

    with (
        start_cluster() as cluster,
        connect_worker(cluster, range(3), "v1", load_own_expert) as first,
        connect_worker(cluster, range(4, 7), "v2") as second,
        connect_worker(cluster, [7], "v2") as last_worker,
    ):
        with connect_worker(cluster, [3], "v1"):
            wait_until(lambda: not cluster.get_status()["absent_workers"])
            for client in (first, second) if is_running else ():
                check_exchange(client)
        last_worker.close()
        wait_until(lambda: cluster.get_status()["absent_workers"] == [3, 7])
        if fault == "machine":
            kill_machine(cluster, 7)
        flags = ("--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        process = run_hulmesh("place", *flags, check=False)
        assert process.returncode == 1 and "exceed the memory" in process.stderr
        assert collect_experts(second, range(3)) == {0, 1, 2}
        check_exchange(second)


def test_repair_leaves_the_experts_of_a_two_call_job_before_its_first_step(run_hulmesh):
    with (
        start_cluster([0, 1, 2, 3, 0, -1, -1, -1]) as cluster,
        cluster.connect(range(4)) as client,
        connect_worker(cluster, [4], "v1"),
    ):
        placement = client.get_placement()
        run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        assert client.get_placement() == placement


def test_repair_places_the_expert_of_a_dead_two_call_rank_on_its_peers(run_hulmesh):
    with (
        start_cluster([0, 1, 2, 3, -1, -1, -1, -1]) as cluster,
        cluster.connect(range(3), world=range(4), model_id="model") as client,
    ):
        with cluster.connect([3], world=range(4), model_id="model") as peer:
            run_in_parallel(
                lambda each: combine_slot_terms(
                    each, each.dispatch(make_batches(each, 5), label=0)
                ),
                [client, peer],
            )
        wait_until(lambda: any(job["lost_ranks"] == [3] for job in cluster.get_status()["jobs"]))
        run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        assert collect_experts(client, range(4, 8)) == set()
        batches = make_batches(client, 40)
        result = combine_slot_terms(client, client.dispatch(batches, label=0))
        assert_results_equal(result, batches, expert_fn=run_scaling_expert)


def test_replica_on_a_two_call_rank_does_not_count_for_the_workers(run_hulmesh):
    with (
        start_cluster() as cluster,
        cluster.connect(range(4)) as client,
        connect_worker(cluster, range(4, 7), "v1") as worker,
        connect_worker(cluster, [7], "v1"),
    ):
        combine_slot_terms(client, client.dispatch(make_batches(client, 5)))
        kill_machine(cluster, 7)
        run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        assert collect_experts(worker, range(4, 7)) == {0, 1, 2, 3}
        check_exchange(worker)


def test_drain_respects_the_slot_count_of_a_worker_that_approves_placements(run_hulmesh):
    callbacks = dict.fromkeys(["load_fn", "placement_fn"], lambda rank, experts: None)
    callbacks["expert_fn"] = run_scaling_expert
    with (
        start_cluster([0, -1, 1, -1, 2, 3, *[-1] * 10]) as cluster,
        cluster.connect([0, 1], expert_slot_count=1, **callbacks) as client,
        cluster.connect([2], expert_slot_count=3, **callbacks),
    ):
        wait_until(lambda: not cluster.get_status()["absent_workers"])
        run_hulmesh("drain", "--state-dir", cluster.state_dir, "--machines=0")
        assert collect_experts(client, [2]) == {0, 2, 3}


@pytest.mark.parametrize("has_jobs", [True, False])
def test_replica_of_another_model_does_not_make_a_host_safe_to_stop(
    create_hosts, tmp_path, has_jobs
):
    placement_path = tmp_path / "placement.json"
    placement_path.write_text(json.dumps({"physical_to_logical_map": [[*range(8)] * 4]}))
    options = {"c": "z=2 etcd", "a": "z=0", "b": "z=1", "d": "z=3"}
    hosts = create_hosts("--expert-mode=client", f"--placement={placement_path}", **options)
    run_in_parallel(hosts.start, "abcd")
    with (
        hulmesh.connect(tmp_path / "a", [0], expert_fn=run_scaling_expert, model_id="v1") as first,
        hulmesh.connect(tmp_path / "b", [1], expert_fn=run_scaling_expert, model_id="v2") as second,
    ):
        for client in (first, second) if has_jobs else ():
            client.exchange(make_batches(client, 5))
        wait_until(lambda: hosts.get_status()["absent_workers"] == [2, 3])
        hosts.assert_refused("b", "lose their last host", "down", "--if-safe")


def test_repair_restores_min_replicas_for_each_model(run_hulmesh):
    placement = [0, 1, 1, 2, 2, 3, 3, 0] * 2
    with start_two_models(placement=placement, min_replicas=2) as (cluster, _, _):
        kill_machine(cluster, 3)
        run_hulmesh("place", "--state-dir", cluster.state_dir, "--exclude-dead", "--apply")
        kill_machine(cluster, 2, remaining_count=6)
        assert cluster.get_status()["unhosted_experts"] == []


def count_least_replicas(client, machines):
    hosted = [expert for machine in machines for expert in list_hosted_experts(client, machine)]
    return min(hosted.count(expert) for expert in range(4))


def test_drain_restores_min_replicas_for_each_model(run_hulmesh):
    placement = [0, 1, 1, 2, 2, 3, 3, 0] * 2
    with start_two_models(placement=placement, min_replicas=2) as (cluster, first, second):
        run_hulmesh("drain", "--state-dir", cluster.state_dir, "--machines=3")
        assert count_least_replicas(first, range(3)) == 2
        assert count_least_replicas(first, range(4, 8)) == 2
        check_exchange(first)
        check_exchange(second)


def test_rebalancer_keeps_and_restores_min_replicas_for_each_model():
    flags = {"placement": [0, 1, 1, 2, 2, 3, 3, 0] * 2, "min_replicas": 2, "rebalance_slots": 17}
    with start_two_models(**flags) as (cluster, first, second):

        def serve_hot_expert(machines):
            """Returns the least replica count of an expert on `machines`."""
            batches = make_batches(second, 2000)
            for _, topk_idx, _ in batches.values():
                topk_idx[10:] = 1
            assert_results_equal(second.exchange(batches), batches, expert_fn=run_scaling_expert)
            assert count_least_replicas(second, range(4, 8)) >= 2
            return count_least_replicas(second, machines)

        for _ in range(20):
            assert serve_hot_expert(range(4)) >= 2
        kill_machine(cluster, 3)
        wait_until(lambda: serve_hot_expert(range(3)) >= 2)
        kill_machine(cluster, 2, remaining_count=6)
        check_exchange(first)
