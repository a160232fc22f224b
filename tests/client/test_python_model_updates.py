"""`set_model_id` changes a worker's weights, and no term of one id counts for the other."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from python_support import (
    assert_results_equal,
    combine_slot_terms,
    make_batches,
    run_negating_expert,
    run_scaling_expert,
    run_script,
    start_small_cluster,
)

_FLAGS = {"experts": 2, "top_k": 2, "expert_mode": "client", "placement": [[0, 1]]}
_MODELS = {"v1": run_scaling_expert, "v2": run_negating_expert}


class UpdatableWorker:
    def __init__(self, cluster, ranks, **options):
        self.model_id = "v1"
        self.client = cluster.connect(ranks, expert_fn=self.run_expert, model_id="v1", **options)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.client.close(wait=False)

    def run_expert(self, layer, expert, rows):
        return _MODELS[self.model_id](layer, expert, rows)

    def update(self, model_id, **options):
        self.client.set_model_id(model_id, lambda: setattr(self, "model_id", model_id), **options)


def test_ranks_of_a_job_change_their_model_without_a_barrier_or_a_failed_step():
    def run_rank(rank):
        with UpdatableWorker(cluster, [rank], world=[0, 1]) as worker:
            client, steps = worker.client, []
            batches = make_batches(client, 8)
            for model_id in ["v1", "v2"] * 10:
                worker.update(model_id)
                steps += [(model_id, client.submit(batches)) for _ in range(2)]
            for model_id, step in steps:
                assert_results_equal(step.result(), batches, expert_fn=_MODELS[model_id])
            worker.update("v1")
            result = combine_slot_terms(client, client.dispatch(batches, label=0))
            assert_results_equal(result, batches, expert_fn=run_scaling_expert)
            return result.step

    with start_small_cluster("2x1x1", **_FLAGS) as cluster, ThreadPoolExecutor() as executor:
        assert list(executor.map(run_rank, [0, 1])) == [40, 40]


def test_other_job_gets_the_terms_of_its_model_or_a_mismatch_during_updates():
    is_finished = threading.Event()

    def update_models():
        while not is_finished.is_set():
            for model_id in ("v2", "v1"):
                worker.update(model_id)
                is_finished.wait(0.02)

    with (
        start_small_cluster("2x1x1", **_FLAGS) as cluster,
        UpdatableWorker(cluster, [0, 1]) as worker,
        cluster.connect([0], model_id="v1") as client,
        ThreadPoolExecutor() as executor,
    ):
        batches = make_batches(client, 64)
        updates = executor.submit(update_models)
        commit_count, reasons = 0, []
        try:
            while (commit_count < 30 or len(reasons) < 30) and not updates.done():
                try:
                    result = client.exchange(batches)
                except hulmesh.StepFailed as error:
                    reasons.append(error.reason)
                    continue
                assert_results_equal(result, batches, expert_fn=run_scaling_expert)
                commit_count += 1
        finally:
            is_finished.set()
        updates.result()
        assert set(reasons) == {hulmesh.FailureReason.MODEL_MISMATCH}


def test_job_without_model_id_fails_one_step_and_continues_with_the_new_model():
    with (
        start_small_cluster("2x1x1", **_FLAGS) as cluster,
        UpdatableWorker(cluster, [0, 1]) as worker,
        cluster.connect([0]) as client,
    ):
        batches = make_batches(client, 8)
        assert_results_equal(client.exchange(batches), batches, expert_fn=run_scaling_expert)
        worker.update("v2")
        with pytest.raises(hulmesh.StepFailed, match="model_id='v2'"):
            client.exchange(batches)
        assert_results_equal(client.exchange(batches), batches, expert_fn=run_negating_expert)


def test_successor_of_a_worker_that_has_missed_an_update_fails_no_step():  # JB300
    flags = _FLAGS | {"placement": [[0, 1, 0, 1]]}
    with start_small_cluster("2x1x1", **flags) as cluster, UpdatableWorker(cluster, [1]) as worker:
        client, batches = worker.client, make_batches(worker.client, 8)
        with UpdatableWorker(cluster, [0]):
            worker.update("v2")
            assert_results_equal(client.exchange(batches), batches, expert_fn=run_negating_expert)
        with cluster.connect([0], expert_fn=run_negating_expert, model_id="v2"):
            client.apply_placement([[0, 1, -1, -1]])
            assert_results_equal(client.exchange(batches), batches, expert_fn=run_negating_expert)


def test_step_that_a_peer_has_begun_before_the_change_fails():
    with (
        start_small_cluster("2x1x1", **_FLAGS) as cluster,
        UpdatableWorker(cluster, [0, 1]) as worker,
        cluster.connect([0], world=[0, 1], model_id="v1") as first,
        cluster.connect([1], world=[0, 1]) as second,
    ):
        for step in [client.submit({}) for client in (first, second)]:
            step.result()
        early_step = second.submit(make_batches(second, 8))
        early_step.get_outputs()
        worker.update("v2")
        first.set_model_id("v2")
        for step in (first.submit(make_batches(first, 8)), early_step):
            with pytest.raises(hulmesh.StepFailed, match="had begun this step"):
                step.result()


@pytest.mark.parametrize("function_name", ["expert_fn", "load_fn"])
def test_update_waits_for_a_running_function(function_name):
    is_connected, is_running, may_return = (threading.Event() for _ in range(3))
    updates = []

    def block_once(name):
        if name == function_name and is_connected.is_set():
            is_running.set()
            may_return.wait(60)

    def run_expert(layer, expert, rows):
        block_once("expert_fn")
        return run_scaling_expert(layer, expert, rows)

    with (
        start_small_cluster("2x1x1", **_FLAGS) as cluster,
        cluster.connect(
            expert_fn=run_expert, load_fn=lambda *_: block_once("load_fn"), model_id="v1"
        ) as worker,
        cluster.connect([0], model_id="v1") as client,
        ThreadPoolExecutor() as executor,
    ):
        is_connected.set()
        if function_name == "expert_fn":
            future = executor.submit(client.exchange, make_batches(client, 8))
        else:
            future = executor.submit(client.apply_placement, [[1, 0]])
        assert is_running.wait(60)
        with pytest.raises(hulmesh.Unavailable, match="model_id is unchanged: a function"):
            worker.set_model_id("v2", lambda: updates.append("v2"), timeout=0.2)
        assert updates == []
        may_return.set()
        future.result()
        worker.set_model_id("v2", lambda: updates.append("v2"))
        assert updates == ["v2"]


def test_worker_serves_nothing_after_its_update_has_raised():
    def fail_update():
        worker.model_id = "v2"
        raise KeyError("down_proj")

    with (
        start_small_cluster("2x1x1", **_FLAGS) as cluster,
        UpdatableWorker(cluster, [0, 1]) as worker,
    ):
        batches = make_batches(worker.client, 8)
        with pytest.raises(KeyError, match="down_proj"):
            worker.client.set_model_id("v2", fail_update)
        with pytest.raises(hulmesh.TokensRefused):
            worker.client.exchange(batches)
        worker.update("v2")
        assert_results_equal(worker.client.exchange(batches), batches, expert_fn=_MODELS["v2"])


def test_machine_that_restarts_after_an_update_serves_the_new_model():
    flags = _FLAGS | {"placement": [[0, 1, -1]]}
    with (
        start_small_cluster("3x1x1", allow_faults=True, **flags) as cluster,
        UpdatableWorker(cluster, [0, 1]) as worker,
    ):
        batches = make_batches(worker.client, 8)
        worker.client.exchange(batches)
        cluster.inject_fault("kill", machine=1)
        worker.update("v2")
        cluster.inject_fault("restart", machine=1)
        batches.pop(1)
        result = None
        while result is None:
            with contextlib.suppress(hulmesh.TokensRefused):
                result = worker.client.exchange(batches)
        assert_results_equal(result, batches, expert_fn=run_negating_expert)


def test_invalid_model_id_changes_nothing():
    with (
        start_small_cluster("2x1x1", **_FLAGS) as cluster,
        UpdatableWorker(cluster, [0, 1]) as worker,
    ):
        for model_id in ("", None, "x" * 100_000):
            with pytest.raises(hulmesh.InvalidArgument, match="model_id"):
                worker.update(model_id)
        batches = make_batches(worker.client, 8)
        assert_results_equal(worker.client.exchange(batches), batches, expert_fn=run_scaling_expert)


def test_change_after_a_failure_in_a_pipeline_fails_no_further_step():  # JB503
    def run_rank(rank):
        with cluster.connect([rank], world=[0, 1], model_id="v1") as client:
            client.exchange({})
            for _ in range(4 if rank == 0 else 1):
                client.submit({}, label=rank)
            with pytest.raises(hulmesh.StepFailed):
                client.synchronize()
            barrier.wait()
            client.set_model_id("v2")
            return client.exchange({}).step

    barrier = threading.Barrier(2, timeout=120)
    with start_small_cluster("2x1x1") as cluster, ThreadPoolExecutor() as executor:
        assert len(set(executor.map(run_rank, [0, 1]))) == 1


def test_close_within_an_update_does_not_wait_for_a_blocked_load():  # JB416
    script = """
import contextlib
def update_weights():
    with hulmesh.connect(sys.argv[1]) as client, contextlib.suppress(hulmesh.Error):
        client.apply_placement([client.get_placement()[0][::-1]], timeout=1)
    worker.close()
    print("closed")
worker = hulmesh.connect(sys.argv[1], [0, 1], expert_fn=print, load_fn=lambda *_: None)
with contextlib.suppress(hulmesh.InvalidArgument):
    worker.set_model_id("v2", update_weights)
"""
    with start_small_cluster("2x1x1", expert_mode="client") as cluster:
        assert run_script(script, cluster.state_dir, check=True).stdout == "closed\n"


def test_exit_waits_for_the_update_of_a_daemon_thread():  # JB412
    script = """
import contextlib, threading, time
def update_weights():
    is_updating.set()
    time.sleep(1)
    with contextlib.suppress(hulmesh.Error):
        worker.get_placement()
    print("updated", flush=True)
worker, is_updating = hulmesh.connect(sys.argv[1], [0, 1], expert_fn=print), threading.Event()
threading.Thread(target=worker.set_model_id, args=("v2", update_weights), daemon=True).start()
is_updating.wait()
"""
    with start_small_cluster("2x1x1", expert_mode="client") as cluster:
        assert run_script(script, cluster.state_dir, check=True).stdout == "updated\n"
