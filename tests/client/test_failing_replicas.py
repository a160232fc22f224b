"""A worker that raises for only some of its experts counts as no host of those (PL660)."""

import time

import pytest

import hulmesh
from faulty_workers import FAULTY_RANK, exchange_and_check, start_workers
from python_support import (
    list_expert_sets,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_until,
)


def make_replica_fail(cluster, client, expert_function):
    """Returns an expert of FAULTY_RANK, once the status lists its replica as failing."""
    expert = min(list_expert_sets(client)[FAULTY_RANK])
    expert_function.failing_experts.add(expert)

    def is_listed():
        client.exchange(make_batches(client, 64), allow_refused=True)
        status = cluster.get_status()
        return status["failing_replicas"] and not status["absent_workers"]

    wait_until(is_listed)
    return expert


def test_expert_that_raises_in_one_layer_is_unhosted_until_it_recovers():
    failing_experts = {(1, 0)}

    def run_expert(layer, expert, rows):
        if (layer, expert) in failing_experts:
            raise RuntimeError("the weights of expert=0 are on a failed device")
        return run_scaling_expert(layer, expert, rows)

    with (
        start_small_cluster("1x1x1", expert_mode="client", copies=1, layers=2) as cluster,
        cluster.connect(expert_fn=run_expert) as client,
    ):

        def find_unhosted_experts():
            for layer in (1, 0):
                client.exchange(make_batches(client, 64), layer=layer, allow_refused=True)
            return cluster.get_status()["unhosted_experts"]

        wait_until(lambda: find_unhosted_experts() == [0])
        status = cluster.get_status()
        assert status["failing_replicas"] == [{"layer": 1, "expert": 0, "machine": 0}]
        assert "failing_replicas" in [problem["kind"] for problem in status["problems"]]
        failing_experts.clear()
        wait_until(lambda: find_unhosted_experts() == [])


def test_drain_leaves_no_expert_on_only_a_failing_replica(run_hulmesh):
    with start_workers(replicas=2) as (cluster, _, function), cluster.connect() as client:
        expert = make_replica_fail(cluster, client, function)
        machine = next(each for each in range(3) if expert in list_expert_sets(client)[each])
        for command in ("drain", "undrain"):
            run_hulmesh(command, "--state-dir", cluster.state_dir, f"--machines={machine}")
            assert expert in set().union(*list_expert_sets(client)[:FAULTY_RANK])
            exchange_and_check(client)


def test_place_replaces_a_failing_replica_and_never_returns_to_it(run_hulmesh):
    with start_workers() as (cluster, _, function), cluster.connect() as client:
        initial_rows = client.get_placement()
        expert = make_replica_fail(cluster, client, function)
        command = ("place", "--state-dir", cluster.state_dir, "--apply")
        run_hulmesh(*command, "--exclude-dead")
        exchange_and_check(client)
        with pytest.raises(hulmesh.Error, match=f"keeps raising for expert {expert} of layer 0"):
            client.apply_placement(initial_rows)
        for seed in range(8):
            run_hulmesh(*command, "--workload=uniform", "--sweeps=1", f"--seed={seed}")
            assert expert in set().union(*list_expert_sets(client)[:FAULTY_RANK])
        exchange_and_check(client)


def test_outage_of_a_whole_worker_marks_only_experts_that_fail_again():  # PL888
    failing_layers = {0, 1, 2}

    def run_expert(layer, expert, rows):
        if layer in failing_layers:
            raise RuntimeError("out of device memory")
        return run_scaling_expert(layer, expert, rows)

    with (
        start_small_cluster("1x1x1", expert_mode="client", copies=1, layers=3) as cluster,
        cluster.connect(expert_fn=run_expert) as client,
    ):

        def list_failing_layers(*layers):
            for layer in layers:
                client.exchange(make_batches(client, 64), layer=layer, allow_refused=True)
            wait_until(lambda: not cluster.get_status()["absent_workers"])
            return {replica["layer"] for replica in cluster.get_status()["failing_replicas"]}

        for layer in (0, 1, 2) * 3:
            client.exchange(make_batches(client, 64), layer=layer, allow_refused=True)
        wait_until(lambda: cluster.get_status()["absent_workers"])
        failing_layers -= {0, 1}
        assert list_failing_layers(0) == set()
        wait_until(lambda: list_failing_layers(2, 2, 2, 0) == {2})


@pytest.mark.xfail(raises=AssertionError, reason="PL890", run=False)
def test_intermittent_outage_of_a_worker_marks_no_expert():
    is_broken = False

    def run_expert(layer, expert, rows):
        if is_broken:
            raise RuntimeError("out of device memory")
        return run_scaling_expert(layer, expert, rows)

    with (
        start_small_cluster("1x1x1", expert_mode="client", copies=1, layers=3) as cluster,
        cluster.connect(expert_fn=run_expert) as client,
    ):
        for is_broken, layers in [
            (True, (0, 1, 2) * 3),
            (False, [0]),
            (True, (0, 1, 2) * 2),
            (False, [0]),
        ]:
            for layer in layers:
                client.exchange(make_batches(client, 64), layer=layer, allow_refused=True)
            wait_until(
                lambda expected=is_broken: bool(cluster.get_status()["absent_workers"]) == expected
            )
        assert not cluster.get_status()["failing_replicas"]


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="PL881", run=False)
def test_invalid_rows_of_a_client_block_no_later_drain(run_hulmesh):
    def run_expert(layer, expert, rows):
        if (rows == 0x7FC0).any():
            raise ValueError("the input has a NaN")
        return run_scaling_expert(layer, expert, rows)

    flags = {"top_k": 1, "layers": 1, "expert_mode": "client", "rebalance_slots": 16}
    options = {"load_fn": lambda *_: None, "drop_fn": lambda *_: None, "expert_slot_count": 32}
    with (
        start_small_cluster("2x2x1", data_threads=1, **flags) as cluster,
        cluster.connect(expert_fn=run_expert, **options),
        cluster.connect([0]) as client,
    ):
        valid_batches, invalid_batches = make_batches(client, 64), make_batches(client, 64)
        rows, expert_ids, _ = invalid_batches[0]
        expert_ids[:, 0] = [0] + [1 + index % 15 for index in range(63)]
        rows[0, 0] = 0x7FC0
        for batches in [valid_batches] * 20 + [invalid_batches] * 150 + [valid_batches] * 100:
            client.exchange(batches, allow_refused=True)
            time.sleep(0.1)
        for machine in range(4):
            for command in ("drain", "undrain"):
                run_hulmesh(command, f"--machines={machine}", "--state-dir", cluster.state_dir)
