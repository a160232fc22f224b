"""A job gets only the terms of the model and the expert mode with which it has connected."""

import contextlib
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from client_process import ClientProcess
from python_support import (
    assert_results_equal,
    combine_slot_terms,
    make_batch,
    make_batches,
    run_negating_expert,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)


@pytest.mark.parametrize("other_model_id", ["v1", "v2"])
def test_two_call_step_commits_only_if_its_ranks_have_one_model(other_model_id):
    def run_rank(rank, model_id):
        with cluster.connect([rank], world=[0, 1], model_id=model_id) as client:
            batches = make_batches(client, 8)
            try:
                result = combine_slot_terms(client, client.dispatch(batches, label=0))
            except hulmesh.StepFailed as error:
                return error.reason
            assert_results_equal(result, batches, expert_fn=run_scaling_expert)
            return None

    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        ThreadPoolExecutor() as executor,
    ):
        reasons = list(executor.map(run_rank, [0, 1], ["v1", other_model_id]))
    expected = None if other_model_id == "v1" else hulmesh.FailureReason.MODEL_MISMATCH
    assert reasons == [expected, expected]


@pytest.mark.parametrize("model_ids", [("v1", None), (None, None)])
def test_dispatch_with_peers_needs_a_model_id(model_ids):  # JB401
    def run_rank(rank, model_id):
        with cluster.connect([rank], world=[0, 1], model_id=model_id, timeout=3600) as client:
            expected = hulmesh.StepFailed if model_id else hulmesh.InvalidArgument
            with pytest.raises(expected, match="with the same model_id"):
                client.dispatch(make_batches(client, 8), label=0)

    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        ThreadPoolExecutor() as executor,
    ):
        list(executor.map(run_rank, [0, 1], model_ids))


@pytest.mark.parametrize("peer_label", [None, 2])
def test_dispatch_with_peers_pairs_only_with_the_batch_that_it_names(peer_label):  # CN63
    def run_rank(rank, label):
        with cluster.connect([rank], world=[0, 1], model_id="v1", timeout=3600) as client:
            batches = make_batches(client, 8)
            with client.run_iteration(0):
                combine_slot_terms(client, client.dispatch(batches))
            with pytest.raises(
                hulmesh.InvalidArgument if label is None else hulmesh.StepFailed,
                match="pass the batch's index as label" if peer_label is None else "label=2",
            ):
                client.dispatch(batches, label=label)
            result = combine_slot_terms(client, client.dispatch(batches, label=3))
            assert_results_equal(result, batches, expert_fn=run_scaling_expert)

    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        ThreadPoolExecutor() as executor,
    ):
        list(executor.map(run_rank, [0, 1], [1, peer_label]))


@pytest.mark.parametrize("other_model_id", [None, "v1"])
@pytest.mark.parametrize("durable", [True, False])
def test_worker_without_model_id_serves_no_sum_with_another(durable, other_model_id):  # K5
    with (
        start_two_expert_cluster() as cluster,
        cluster.connect([1], expert_fn=run_negating_expert, model_id=other_model_id),
        cluster.connect(
            [0], expert_fn=run_scaling_expert, model_id=None, durable=durable
        ) as worker,
        cluster.connect([2], durable=durable) as client,
    ):
        for caller in (worker, client) * 2:
            with pytest.raises(hulmesh.StepFailed, match="pass the same model_id") as error:
                caller.exchange(make_batches(caller, 8))
            assert error.value.reason == hulmesh.FailureReason.MODEL_MISMATCH


@pytest.mark.parametrize("has_outputs_before_cut", [True, False])
def test_early_outputs_of_an_evicted_rank_have_one_model_and_never_commit(has_outputs_before_cut):
    may_compute = threading.Event()

    def run_delayed_expert(layer, expert, rows):
        may_compute.wait(60)
        return run_scaling_expert(layer, expert, rows)

    def inject_link_faults(kind):
        for direction in ("+x", "-x"):
            cluster.inject_fault(kind, machine=1, direction=direction)

    flags = {
        "experts": 2,
        "top_k": 2,
        "expert_mode": "client",
        "placement": [[0, 1, 1, -1, -1, -1]],
    }
    with (
        start_small_cluster("3x1x1", allow_faults=True, **flags) as cluster,
        cluster.connect([0], expert_fn=run_scaling_expert, model_id="v1") as old_worker,
        cluster.connect([1], expert_fn=run_delayed_expert, model_id="v1"),
        cluster.connect([0], world=[0, 1]) as survivor,
        cluster.connect([1], world=[0, 1]) as evicted,
    ):
        for step in [client.submit({}) for client in (survivor, evicted)]:
            step.result()
        batch = make_batch(survivor.settings, 4)
        steps = [evicted.submit({1: batch}) for _ in range(2)]
        if has_outputs_before_cut:
            may_compute.set()
            for step in steps:
                assert_results_equal(step.get_outputs(), {1: batch}, expert_fn=run_scaling_expert)
        inject_link_faults("cut_link")
        may_compute.set()
        wait_for_member_count(cluster, 2)
        old_worker.close()
        with cluster.connect([0], expert_fn=run_negating_expert, model_id="v2"):
            with pytest.raises(hulmesh.StepFailed, match="model_id"):
                survivor.exchange({0: batch})
            result = survivor.exchange({0: batch})
            assert_results_equal(result, {0: batch}, expert_fn=run_negating_expert)
            inject_link_faults("restore_link")
            with pytest.raises(hulmesh.StepFailed):
                evicted.synchronize()
            for step, error_type in zip(steps, (hulmesh.StepFailed, hulmesh.RankLost), strict=True):
                with contextlib.suppress(error_type):
                    outputs = step.get_outputs()
                    assert_results_equal(outputs, {1: batch}, expert_fn=run_scaling_expert)
                with pytest.raises(error_type):
                    step.result()[1]


def test_client_is_rejected_after_restart_with_another_expert_mode(run_hulmesh):
    with start_small_cluster("2x1x1", expert_mode="client") as cluster:
        client = cluster.connect()
        batches = make_batches(client, 8)
        with cluster.connect(expert_fn=run_scaling_expert):
            assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)
        run_hulmesh("down", "--state-dir", cluster.state_dir)
        run_hulmesh("up", "--state-dir", cluster.state_dir, "--expert-mode", "builtin")
        with pytest.raises(hulmesh.ClientRejected, match="--expert-mode builtin"):
            client.exchange(batches)
        client.close(wait=False)
        with cluster.connect() as client:
            assert_results_equal(client.exchange(batches), batches)


def start_two_expert_cluster():
    flags = {"experts": 2, "top_k": 2, "expert_mode": "client", "placement": [[0, 1, -1]]}
    return start_small_cluster("3x1x1", allow_faults=True, **flags)


def test_replacement_of_the_only_worker_without_model_id_fails_one_step():
    with start_two_expert_cluster() as cluster, cluster.connect([2]) as client:
        batches = make_batches(client, 8)
        with cluster.connect([0, 1], expert_fn=run_scaling_expert, model_id=None):
            assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)
        with cluster.connect([0, 1], expert_fn=run_negating_expert, model_id=None):
            with pytest.raises(hulmesh.StepFailed) as error:
                client.exchange(batches)
            assert error.value.reason == hulmesh.FailureReason.OWNER_CHANGE
            assert_results_equal(client.exchange(batches), batches, expert_fn=run_negating_expert)


@pytest.mark.xfail(strict=False, reason="K7: a node forwards replies before it reads its eviction")
def test_evicted_rank_gets_no_early_outputs_of_a_replaced_model():
    is_computing, may_return = threading.Event(), threading.Event()

    def run_delayed_expert(layer, expert, rows):
        is_computing.set()
        may_return.wait(60)
        return run_scaling_expert(layer, expert, rows)

    flags = {"experts": 1, "top_k": 1, "expert_mode": "client", "placement": [[0, 0, -1]]}
    with (
        start_small_cluster("3x1x1", allow_faults=True, **flags) as cluster,
        cluster.connect([1], expert_fn=run_delayed_expert, model_id="v1") as evicted,
    ):
        step = evicted.submit(make_batches(evicted, 4))
        assert is_computing.wait(60)
        cluster.inject_fault("pause", machine=1)
        may_return.set()
        wait_for_member_count(cluster, 2)
        with cluster.connect([0], expert_fn=run_negating_expert, model_id="v2") as client:
            client.exchange(make_batches(client, 4))
        cluster.inject_fault("resume", machine=1)
        with pytest.raises((hulmesh.StepFailed, hulmesh.RankLost)):
            step.get_outputs()[1]


def test_only_another_model_on_all_hosts_of_an_expert_excludes_a_model():  # CN414
    from hulmesh._model_cluster import check_other_models
    from hulmesh._placement import read_slot_arrays

    def check_model(**options):
        check_other_models(cluster.get_status(), read_slot_arrays(first), "own", **options)

    def connect_worker(rank, model_id):
        return cluster.connect([rank], expert_fn=print, model_id=model_id, durable=False)

    flags = {"experts": 2, "top_k": 2, "expert_mode": "client", "placement": [[0, 1, 1]]}
    with start_small_cluster("3x1x1", **flags) as cluster, connect_worker(1, "other") as first:
        check_model()  # A worker may still start on machine 2.
        with connect_worker(2, "own"):
            check_model()
        with connect_worker(2, "other"):
            check_model(is_serving=True)  # Those two may still fail their own check.
            with pytest.raises(hulmesh.InvalidArgument, match=r"ranks \[1, 2\]"):
                check_model()


def dispatch_batch(client, label):
    """Returns the ranks whose tokens the client has received."""
    handle = client.dispatch(make_batches(client, 8), label=label, allow_refused=True)
    source_ranks = set(handle[client.ranks[0]].source_ranks.tolist())
    combine_slot_terms(client, handle)
    return source_ranks


def test_dispatch_receives_no_row_of_a_peer_that_is_lost_before_the_comparison():  # JB1025
    options = {"world": [0, 1], "model_id": "v1", "timeout": 300}
    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        cluster.connect([0], **options) as client,
        ClientProcess(cluster, [1], **options) as peer,
    ):
        peer.start_call(dispatch_batch, 0)
        assert dispatch_batch(client, 0) == peer.wait_for_call() == {0, 1}
        peer.start_call(dispatch_batch, 7)
        wait_until(lambda: cluster.get_status()["jobs"][0]["awaited"])  # Its tokens have arrived.
        os.kill(peer.pid, signal.SIGKILL)
        wait_until(lambda: cluster.get_status()["jobs"][0]["lost_ranks"])
        assert dispatch_batch(client, 1) == {0}
