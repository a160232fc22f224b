"""Workers that compete, die, pause, raise and are replaced."""

import contextlib
import ctypes
import os
import signal
import threading
import time

import pytest

import hulmesh
from client_process import ClientProcess
from hulmesh import FailureReason
from python_support import (
    RECORDED_TIMEOUT_SECONDS,
    assert_refuses_only,
    assert_results_equal,
    list_hosted_experts,
    make_batch,
    make_batches,
    run_negating_expert,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)

OTHER_RANKS = [0, 1, 2]
# Machine 3 has replicas of the experts of machine 2.
REPLICATED = [[0, 1, 2, 3, 4, 5, 4, 5]]
UNREPLICATED = [[0, 1, 2, 3, 4, -1, 5, -1]]


@pytest.fixture
def cluster(request):
    flags = {"experts": 6, "top_k": 2, "expert_mode": "client", "allow_faults": True}
    placement = getattr(request, "param", UNREPLICATED)
    with start_small_cluster("2x2x1", placement=placement, **flags) as cluster:
        yield cluster


with_replicas = pytest.mark.parametrize("cluster", [REPLICATED], indirect=True, ids=["replicas"])


def exchange_and_check(client, expert_fn=run_scaling_expert):
    batches = make_batches(client, 200)
    assert_results_equal(client.exchange(batches), batches, expert_fn=expert_fn)


def assert_refuses_machine_3(client):
    batch = make_batch(client.settings, 60)
    result = client.exchange({0: batch}, allow_refused=True)
    assert_refuses_only(result[0], batch, list_hosted_experts(client, 3), run_scaling_expert)


def wait_for_absent_workers(cluster, machines):
    wait_until(lambda: cluster.get_status()["absent_workers"] == machines)


def test_second_worker_is_rejected_for_all_ranks_and_names_the_owner(cluster):
    with ClientProcess(cluster, [3], expert_fn=run_scaling_expert) as owner:
        with pytest.raises(hulmesh.Error, match=rf"\b{owner.pid}\b"):
            cluster.connect(expert_fn=run_negating_expert)
        with cluster.connect(OTHER_RANKS, expert_fn=run_scaling_expert) as client:
            exchange_and_check(client)


def test_dead_owner_is_replaced_at_once_and_a_new_job_fails_no_step(cluster):
    for _ in range(3):
        with ClientProcess(cluster, range(4), expert_fn=run_scaling_expert) as worker:
            worker.call(exchange_and_check)
    with cluster.connect(expert_fn=run_negating_expert) as client:
        exchange_and_check(client, run_negating_expert)


def test_owner_change_fails_one_step_of_each_affected_job(cluster):
    with (
        cluster.connect([2]) as first,
        cluster.connect([0]) as second,
        cluster.connect([1]) as unaffected,
    ):
        with ClientProcess(cluster, range(4), expert_fn=run_scaling_expert, model_id=None):
            for client in (first, second, unaffected):
                exchange_and_check(client)
        with ClientProcess(cluster, range(4), expert_fn=run_scaling_expert, model_id=None):
            unaffected.exchange({})
            for client in (first, second):
                with pytest.raises(hulmesh.StepFailed) as failure:
                    exchange_and_check(client)
                assert failure.value.reason == FailureReason.OWNER_CHANGE
                exchange_and_check(client)


def test_owner_with_another_model_id_fails_no_step_that_avoids_its_experts(cluster):
    options = {"expert_fn": run_scaling_expert, "model_id": "first"}
    with cluster.connect(OTHER_RANKS, **options) as client:
        with cluster.connect([3], **options):
            exchange_and_check(client)
        with cluster.connect([3], expert_fn=run_negating_expert, model_id="second"):
            x, ids, weights = make_batch(client.settings, 20)
            batches = {0: (x, ids % 5, weights)}  # Machine 3 hosts only expert 5.
            assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)
            with pytest.raises(hulmesh.StepFailed) as failure:
                exchange_and_check(client)
            assert failure.value.reason == FailureReason.MODEL_MISMATCH


def test_owner_with_the_same_model_id_fails_no_step(cluster):
    options = {"expert_fn": run_scaling_expert, "model_id": "first"}
    with cluster.connect(OTHER_RANKS, **options) as client:
        for _ in range(3):
            with ClientProcess(cluster, [3], **options):
                exchange_and_check(client)


@pytest.mark.parametrize("job_model_id", [None, "first"])
def test_workers_with_different_model_ids_never_serve_one_step(cluster, job_model_id):
    with (
        cluster.connect(OTHER_RANKS, expert_fn=run_scaling_expert, model_id="first"),
        cluster.connect([3], expert_fn=run_negating_expert, model_id="second"),
        cluster.connect([0], model_id=job_model_id) as client,
    ):
        with pytest.raises(hulmesh.StepFailed, match=r"first.*second|second.*first") as failure:
            exchange_and_check(client)
        assert failure.value.reason == FailureReason.MODEL_MISMATCH


def exit_in_expert(layer, expert, rows):
    os._exit(1)


def pause_in_expert(layer, expert, rows):
    signal.raise_signal(signal.SIGSTOP)
    return run_negating_expert(layer, expert, rows)


def raise_in_expert(layer, expert, rows):
    raise MemoryError


@with_replicas
@pytest.mark.parametrize("expert_fn", [exit_in_expert, pause_in_expert, raise_in_expert])
def test_replicas_serve_a_worker_that_fails_within_the_step(cluster, expert_fn):
    with (
        cluster.connect(OTHER_RANKS, expert_fn=run_scaling_expert) as client,
        ClientProcess(cluster, [3], expert_fn=expert_fn),
    ):
        for _ in range(3):
            exchange_and_check(client)


@with_replicas
def test_replicas_serve_an_absent_worker(cluster):
    with cluster.connect(OTHER_RANKS, expert_fn=run_scaling_expert) as client:
        exchange_and_check(client)
        wait_for_absent_workers(cluster, [3])


def pause_once_in_expert(layer, expert, rows, calls=[]):  # noqa: B006
    calls.append(expert)
    return (pause_in_expert if len(calls) == 1 else run_scaling_expert)(layer, expert, rows)


@with_replicas
def test_late_reply_of_a_resumed_worker_is_dropped(cluster):
    with (
        cluster.connect(OTHER_RANKS, expert_fn=run_scaling_expert) as client,
        ClientProcess(cluster, [3], expert_fn=pause_once_in_expert) as worker,
    ):
        exchange_and_check(client)
        wait_for_absent_workers(cluster, [3])
        worker.resume()
        for _ in range(20):
            exchange_and_check(client)
        wait_for_absent_workers(cluster, [])


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_tokens_are_refused_while_their_only_worker_is_down(cluster, fault):
    with (
        cluster.connect(OTHER_RANKS, expert_fn=run_scaling_expert) as client,
        ClientProcess(cluster, [3], expert_fn=run_scaling_expert) as worker,
    ):
        exchange_and_check(client)
        getattr(worker, fault)()
        assert_refuses_machine_3(client)
        wait_for_absent_workers(cluster, [3])
        if fault == "pause":
            worker.resume()
            wait_for_absent_workers(cluster, [])
            exchange_and_check(client)


def test_worker_serves_again_after_its_node_restarts(cluster):
    with (
        cluster.connect(OTHER_RANKS, expert_fn=run_scaling_expert) as client,
        cluster.connect([3], expert_fn=run_scaling_expert),
    ):
        exchange_and_check(client)
        cluster.inject_fault("kill", machine=3)
        assert_refuses_machine_3(client)
        cluster.inject_fault("restart", machine=3)
        wait_for_member_count(cluster, 4)
        wait_for_absent_workers(cluster, [])
        exchange_and_check(client)


def hold_gil_in_expert(layer, expert, rows):
    ctypes.PyDLL(None).sleep(3)
    return run_scaling_expert(layer, expert, rows)


def test_long_expert_call_that_holds_the_gil_is_not_a_hang(cluster):
    with (
        cluster.connect(OTHER_RANKS, expert_fn=run_scaling_expert) as client,
        ClientProcess(cluster, [3], expert_fn=hold_gil_in_expert),
    ):
        x, _, weights = make_batch(client.settings, 1)
        batches = {0: (x, [[0, 5]], weights)}
        assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)


def test_timeout_names_the_worker_whose_expert_hangs(cluster):
    is_released = threading.Event()

    def wait_in_expert(layer, expert, rows):
        is_released.wait()
        return rows

    with (
        cluster.connect(OTHER_RANKS, expert_fn=run_scaling_expert) as client,
        cluster.connect([3], expert_fn=wait_in_expert),
    ):
        try:
            with pytest.raises(hulmesh.StepFailed, match=r"workers?\b[^[]*\[3\]"):
                client.exchange(make_batches(client, 20), timeout=RECORDED_TIMEOUT_SECONDS)
        finally:
            is_released.set()


def test_cancelled_step_of_a_worker_refuses_no_token_of_another_job(cluster):
    is_running, is_cancelled = threading.Event(), threading.Event()

    def run_expert(layer, expert, rows):
        is_running.set()
        is_cancelled.wait()
        return run_scaling_expert(layer, expert, rows)

    with cluster.connect(expert_fn=run_expert) as worker, cluster.connect([1]) as other:
        large_batch, batches = make_batch(worker.settings, 100000), make_batches(other, 20)
        step = other.submit(batches)
        is_running.wait()
        worker.submit({0: large_batch}, copy=False).cancel()
        is_cancelled.set()
        assert_results_equal(step.result(), batches, expert_fn=run_scaling_expert)


def test_worker_skips_the_waiting_rows_of_a_cancelled_step(cluster):
    is_running, may_continue, row_counts = threading.Event(), threading.Event(), []

    def run_expert(layer, expert, rows):
        is_running.set()
        may_continue.wait()
        row_counts.append(len(rows))
        return run_scaling_expert(layer, expert, rows)

    worker = cluster.connect(expert_fn=run_expert, expert_concurrency=1)
    with worker, cluster.connect([0]) as client:
        step = client.submit(make_batches(client, 1000))
        is_running.wait()
        time.sleep(0.5)  # For the other rows to reach the worker.
        step.cancel()
        wait_until(lambda: cluster.get_status()["failed_step_count"] == 1)
        time.sleep(0.5)  # For the outcome to reach all machines.
        may_continue.set()
        with contextlib.suppress(hulmesh.StepFailed):
            client.synchronize()
        batches = make_batches(client, 20)
        assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)
    assert sum(row_counts) < 1000 * client.settings.top_k / 4


def test_expert_function_never_runs_after_close(cluster):
    is_running, events = threading.Event(), []

    def run_expert(layer, expert, rows):
        is_running.set()
        time.sleep(0.2)
        events.append("expert")
        return rows

    with cluster.connect([0]) as client:
        with cluster.connect(expert_fn=run_expert):
            step = client.submit(make_batches(client, 200), allow_refused=True)
            is_running.wait()
        events.append("closed")
        step.result()
        time.sleep(0.5)
        assert events[-1] == "closed"


def test_worker_that_waits_to_join_its_job_serves_a_restarted_machine():  # JB504
    options = {"world": range(4), "expert_fn": run_scaling_expert}
    with (
        start_small_cluster("2x2x1", expert_mode="client", allow_faults=True) as own,
        own.connect([0, 1], **options),
    ):
        own.connect([2, 3], **options).close()
        with own.connect([2, 3], **options), own.connect([0]) as client:
            own.inject_fault("kill", machine=3)
            wait_until(lambda: own.get_status()["member_count"] == 3)
            own.inject_fault("restart", machine=3)
            batches = make_batches(client, 40)
            wait_until(lambda: not client.exchange(batches, allow_refused=True)[0].refused.any())
