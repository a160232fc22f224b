"""A worker that raises for only some of its experts counts as no host of those (PL660)."""

import contextlib
import itertools
import time

import pytest

import hulmesh
from faulty_workers import (
    FAULTY_RANK,
    LOAD_OPTIONS,
    FaultyExpert,
    cause_hidden_fault,
    exchange_and_check,
    start_workers,
    wait_for_absent_workers,
)
from python_support import (
    list_expert_sets,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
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
        assert list_failing_layers(0) == {2}
        failing_layers.clear()
        wait_until(lambda: list_failing_layers(2) == set())


def test_intermittent_outage_of_a_worker_marks_no_expert():  # PL890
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


@pytest.mark.parametrize("fault", ["expert", "memory"])
def test_all_experts_of_a_grouped_call_that_keeps_raising_are_failing(fault):  # PL1063
    def run_experts(layer, experts, row_counts, rows):
        if layer == 0 and (0 in list(experts) if fault == "expert" else len(rows) > 1):
            raise RuntimeError("the device has failed")
        return rows

    flags = {"experts": 4, "top_k": 4, "layers": 2, "expert_mode": "client", "copies": 1}
    with (
        start_small_cluster("1x1x1", **flags) as cluster,
        cluster.connect(batched_expert_fn=run_experts) as client,
    ):
        batches = make_batches(client, 1)
        batches[0][1][:] = range(4)

        def list_failing_experts():
            for layer in (0, 1):
                client.exchange(batches, layer=layer, allow_refused=True)
            return [replica["expert"] for replica in cluster.get_status()["failing_replicas"]]

        wait_until(lambda: list_failing_experts() == [0, 1, 2, 3])


def test_invalid_rows_of_a_client_mark_no_replica():  # PL881
    row_counts = []

    def run_expert(layer, expert, rows):
        if (rows == 0x7FC0).any():
            raise ValueError("the input has a NaN")
        if expert == 0:
            row_counts.append(len(rows))
        output = run_scaling_expert(layer, expert, rows)
        rows[...] = 0x7FC0  # PL1030
        return output

    with (
        start_small_cluster("1x1x1", expert_mode="client", copies=1, top_k=1) as cluster,
        cluster.connect(expert_fn=run_expert, expert_concurrency=1) as client,
    ):
        batches = make_batches(client, 64)
        rows, expert_ids, _ = batches[0]
        expert_ids[:, 0] = [0] + [1 + index % 15 for index in range(63)]
        rows[0, 0] = 0x7FC0

        def count_probes():
            assert client.exchange(batches, allow_refused=True)[0].refused.sum() == 1
            assert not cluster.get_status()["failing_replicas"]
            return len(row_counts)

        wait_until(lambda: count_probes() >= 3)


@contextlib.contextmanager
def start_marked_workers(run_hulmesh, repaired_ranks):
    """Yields a client and the drain of rank 0, whose expert 0 has failed on ranks 1 and 2."""
    functions = [FaultyExpert() for _ in range(3)]
    flags = {"experts": 4, "top_k": 1, "layers": 1, "expert_mode": "client"}
    with (
        start_small_cluster("3x1x1", placement=[1, 0, 2, -1, 3, -1], **flags) as cluster,
        contextlib.ExitStack() as stack,
    ):
        for rank, function in enumerate(functions):
            options = {"expert_fn": function, "model_id": "v1", **LOAD_OPTIONS}
            stack.enter_context(cluster.connect([rank], **options))
        client = stack.enter_context(cluster.connect([0]))

        def list_failing_machines():
            client.exchange(make_batches(client, 64), allow_refused=True)
            status = cluster.get_status()
            return [replica["machine"] for replica in status["failing_replicas"]]

        for rank, rows in [(1, [1, -1, 2, 0, 3, -1]), (2, [1, -1, 2, -1, 3, 0])]:
            client.apply_placement([rows])
            functions[rank].failing_experts.add(0)
            wait_until(lambda rank=rank: list_failing_machines() == [rank])
        client.apply_placement([[1, 0, 2, -1, 3, -1]])
        for rank in repaired_ranks:
            functions[rank].failing_experts.clear()
        arguments = ("--state-dir", cluster.state_dir, "--machines=0")
        yield client, run_hulmesh("drain", *arguments, check=False)


@pytest.mark.parametrize("repaired_ranks", [[1], [2], []])
def test_drain_returns_an_expert_to_a_worker_that_passes_its_probe(run_hulmesh, repaired_ranks):
    with start_marked_workers(run_hulmesh, repaired_ranks) as (client, drain):  # PL881
        hosts = [rank for rank, experts in enumerate(list_expert_sets(client)) if 0 in experts]
        assert hosts == (repaired_ranks or [0]), drain.stderr
        assert repaired_ranks or "keeps raising for expert 0" in drain.stderr
        exchange_and_check(client)


@pytest.mark.parametrize("is_whole_worker", [False, True])
def test_undrain_restores_the_placement_of_a_repaired_worker(run_hulmesh, is_whole_worker):
    with start_workers() as (cluster, _, function), cluster.connect() as client:  # PL1053
        expected = list_expert_sets(client)

        def list_absent_workers():
            client.exchange(make_batches(client, 64), allow_refused=True)
            return cluster.get_status()["absent_workers"]

        if is_whole_worker:
            function.fault = "raise"
            wait_until(list_absent_workers)
        else:
            make_replica_fail(cluster, client, function)
        arguments = ("--state-dir", cluster.state_dir, f"--machines={FAULTY_RANK}")
        run_hulmesh("drain", *arguments)
        function.recover()
        function.failing_experts.clear()
        run_hulmesh("undrain", *arguments)
        assert list_expert_sets(client) == expected
        exchange_and_check(client)


def test_change_that_relies_on_a_failing_replica_probes_it():
    with start_workers() as (cluster, _, function), cluster.connect() as client:
        initial_rows = client.get_placement()
        expert = make_replica_fail(cluster, client, function)
        [row] = initial_rows
        slot_count = len(row) // 4
        rows = [
            [*row[rank * slot_count :][:slot_count], -1 if rank else expert] for rank in range(4)
        ]
        client.apply_placement([list(itertools.chain(*rows))])
        function.failing_experts.clear()
        client.apply_placement(initial_rows)
        exchange_and_check(client)


def test_restarted_node_knows_the_failing_replicas_without_a_token():  # PL1026
    with start_workers(allow_faults=True) as (cluster, _, function), cluster.connect([0]) as client:
        expert = make_replica_fail(cluster, client, function)
        function.failing_experts.clear()
        function.fault = "block"  # The worker serves without another probe (PL1029).
        cluster.inject_fault("kill", machine=FAULTY_RANK)
        wait_for_member_count(cluster, 3)
        cluster.inject_fault("restart", machine=FAULTY_RANK)
        wait_for_member_count(cluster, 4)
        wait_for_absent_workers(cluster, [])
        replica = {"layer": 0, "expert": expert, "machine": FAULTY_RANK}
        assert cluster.get_status()["failing_replicas"] == [replica]


def test_restarted_node_does_not_count_a_blocked_worker():  # PL1026
    with start_workers(allow_faults=True, replicas=2) as (cluster, worker, function):
        with cluster.connect() as client:
            cause_hidden_fault(cluster.get_status, worker, function, client, "block")
        cluster.inject_fault("restart", machine=FAULTY_RANK)
        wait_for_member_count(cluster, 4)
        time.sleep(1)  # For the worker's attachment.
        assert cluster.get_status()["absent_workers"] == [FAULTY_RANK]
        function.recover()
        wait_for_absent_workers(cluster, [])


@pytest.mark.xfail(reason="PL881 is fixed, but this takes a minute", run=False)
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
