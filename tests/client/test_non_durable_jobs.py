"""A job with `durable=False` has exact rows, but no stored result, no step and no need for etcd."""

import contextlib
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import hulmesh
from hulmesh import FailureReason
from python_support import (
    assert_refuses_only,
    assert_results_equal,
    list_hosted_experts,
    make_batches,
    run_negating_expert,
    run_scaling_expert,
    start_small_cluster,
    wait_until,
)


def exchange_and_check(client, seed=0, **options):
    batches = make_batches(client, 8, seed)
    result = client.exchange(batches)
    assert result.step is None and result.lost_ranks == []
    assert_results_equal(result, batches, **options)


def measure_stored_bytes(cluster):
    paths = (cluster.state_dir / "machines").rglob("*")
    return sum(path.stat().st_blocks * 512 for path in paths if path.is_file())


@pytest.mark.parametrize("data_threads", [1, 2])
def test_steps_are_exact_and_leave_no_step_or_result(data_threads):
    with (
        start_small_cluster(hidden=1024, data_threads=data_threads) as cluster,
        cluster.connect([1, 6], durable=False) as client,
    ):
        exchange_and_check(client)
        stored_bytes = measure_stored_bytes(cluster)
        all_batches = [make_batches(client, 200 * (seed % 3), seed) for seed in range(12)]
        steps = [client.submit(batches, 1) for batches in all_batches]
        assert client.synchronize() == []
        for step, batches in zip(steps, all_batches, strict=True):
            assert_results_equal(step.result(), batches, layer=1)
        assert measure_stored_bytes(cluster) < stored_bytes + 200 * 2048
        with cluster.connect([1]) as durable_client:
            assert durable_client.exchange(make_batches(durable_client, 1)).step == 0


def test_calls_that_need_a_commit_name_the_cause():
    with start_small_cluster(expert_mode="client") as cluster:
        with pytest.raises(hulmesh.InvalidArgument, match="not durable cannot have peers"):
            cluster.connect([0], world=[0, 1], durable=False)
        with pytest.raises(hulmesh.InvalidArgument, match="needs durable=True"):
            cluster.connect(trainable=True, expert_fn=run_scaling_expert, durable=False)
        with cluster.connect(expert_fn=run_scaling_expert, durable=False) as client:
            step = client.submit(make_batches(client, 1))
            for call in (
                lambda: client.fetch(step.result().step, 0),
                lambda: client.release(step.result().step),
                lambda: client.get_outcome(step),
                lambda: hulmesh.connect(cluster.state_dir).get_outcome(step.ticket),
                lambda: client.dispatch(make_batches(client, 1)),
                lambda: client.run_iteration(0),
            ):
                with pytest.raises(hulmesh.InvalidArgument, match="durable"):
                    call()
            exchange_and_check(client, expert_fn=run_scaling_expert)


def test_job_goes_on_without_etcd():
    with (
        start_small_cluster(allow_faults=True) as cluster,
        cluster.connect([2, 5], durable=False) as client,
        cluster.connect([3]) as durable_client,
    ):
        exchange_and_check(client)
        for member in range(3):
            cluster.inject_fault("kill", etcd_member=member)
        with pytest.raises(hulmesh.OutcomeUnknown):  # The root has resigned by then.
            durable_client.exchange(make_batches(durable_client, 1), timeout=4)
        for seed in range(20):
            exchange_and_check(client, seed)
        for _ in range(2100):  # More than a node holds of one job.
            client.exchange({})


@pytest.mark.parametrize(
    "fault", ["kill", pytest.param("pause", marks=pytest.mark.xfail(reason="JB578", run=False))]
)
def test_death_of_an_unneeded_machine_delays_no_refusal_without_etcd(fault):
    flags = {"experts": 2, "top_k": 1, "expert_mode": "client", "placement": [0, 1] + [-1] * 4}
    with (
        start_small_cluster("6x1x1", allow_faults=True, **flags) as cluster,
        cluster.connect([0], durable=False, expert_fn=run_scaling_expert) as client,
    ):
        batches = make_batches(client, 8)
        client.exchange(batches, allow_refused=True)
        for member in range(2):
            cluster.inject_fault("kill", etcd_member=member)
        cluster.inject_fault(fault, machine=3)
        end_time = time.monotonic() + 5  # The root resigns after 3 s.
        while time.monotonic() < end_time:
            result = client.exchange(batches, allow_refused=True, timeout=30)
            assert_refuses_only(result[0], batches[0], [1], expert_fn=run_scaling_expert)


def test_dead_machine_loses_its_rank_and_refuses_its_experts_until_it_returns():
    with (
        start_small_cluster(allow_faults=True) as cluster,
        cluster.connect([0, 5], durable=False) as client,
        cluster.connect([5], durable=False) as lost_client,
    ):
        experts = list_hosted_experts(client, 5)
        exchange_and_check(lost_client)
        cluster.inject_fault("kill", machine=5)
        batches = make_batches(client, 40)
        result = client.exchange(batches, allow_refused=True)
        assert result.lost_ranks == [5]
        assert_refuses_only(result[0], batches[0], experts)
        with pytest.raises(hulmesh.TokensRefused, match=r"call \d+ refused"):
            client.exchange(batches)
        with pytest.raises(hulmesh.StepFailed, match=r"disconnected ranks: \[5\]") as error:
            lost_client.exchange({}, timeout=0.3)
        assert (error.value.reason, error.value.step) == (FailureReason.TIMEOUT, None)
        cluster.inject_fault("restart", machine=5)
        wait_until(lambda: not client.exchange({}).lost_ranks)
        exchange_and_check(client)
        exchange_and_check(lost_client)


def test_evicted_machine_refuses_no_token_by_its_obsolete_placement():
    flags = {
        "experts": 2,
        "top_k": 1,
        "allow_faults": True,
        "placement": [-1] * 4 + [0, 1] + [-1] * 4,
    }
    with (
        start_small_cluster("5x1x1", **flags) as cluster,
        cluster.connect([1], durable=False) as client,
    ):
        exchange_and_check(client)
        cluster.inject_fault("kill", machine=2)
        wait_until(lambda: cluster.get_status()["member_count"] == 4)
        batches = make_batches(client, 8)
        assert client.exchange(batches, allow_refused=True)[1].refused.all()
        cluster.inject_fault("pause", machine=1)
        wait_until(lambda: cluster.get_status()["member_count"] == 3)
        with cluster.connect([4]) as other_client:
            other_client.apply_placement([[-1] * 8 + [0, 1]])
        pending_step = client.submit(batches)
        cluster.inject_fault("resume", machine=1)
        with contextlib.suppress(hulmesh.RankLost, hulmesh.StepFailed):
            assert_results_equal(pending_step.result(), batches)


def test_client_that_serves_another_job_learns_of_its_paused_machine():
    is_finished = threading.Event()

    def run_other_job(client):
        while not is_finished.is_set():
            client.exchange(make_batches(client, 8), allow_refused=True)

    with (
        start_small_cluster(expert_mode="client", allow_faults=True) as cluster,
        cluster.connect(expert_fn=run_scaling_expert, durable=False) as client,
        cluster.connect([1], durable=False) as other_client,
        ThreadPoolExecutor() as executor,
    ):
        exchange_and_check(client, expert_fn=run_scaling_expert)
        other_job = executor.submit(run_other_job, other_client)
        try:
            cluster.inject_fault("pause", machine=5)
            assert client.exchange({}, timeout=30).lost_ranks == [5]
        finally:
            is_finished.set()
        other_job.result()


def test_timeout_and_cancellation_fail_the_calls_in_flight():
    may_run = threading.Event()

    def run_blocked_expert(layer, expert, rows):
        may_run.wait(60)
        return run_scaling_expert(layer, expert, rows)

    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        cluster.connect(expert_fn=run_blocked_expert),
        cluster.connect([0], durable=False) as client,
    ):
        batches = make_batches(client, 4)
        for reason, timeout in ((FailureReason.TIMEOUT, 1), (FailureReason.REJECTED, None)):
            steps = [client.submit(batches, timeout=timeout), client.submit({})]
            if timeout is None:
                steps[0].cancel()
            for step in steps:
                with pytest.raises(hulmesh.StepFailed) as error:
                    step.result()
                assert error.value.reason == reason
        error.match(r"call \d+ was cancelled, which also fails the later calls in flight$")
        may_run.set()
        exchange_and_check(client, expert_fn=run_scaling_expert)


@pytest.mark.parametrize(
    ("model_ids", "reason"),
    [((None, None), FailureReason.OWNER_CHANGE), (("a", "b"), FailureReason.MODEL_MISMATCH)],
)
def test_other_weights_fail_a_step_before_they_are_used(model_ids, reason):
    with (
        start_small_cluster(expert_mode="client") as cluster,
        cluster.connect([1, 2], durable=False) as client,
    ):
        with cluster.connect(expert_fn=run_scaling_expert, model_id=model_ids[0]):
            exchange_and_check(client, expert_fn=run_scaling_expert)
        with cluster.connect(expert_fn=run_negating_expert, model_id=model_ids[1]):
            with pytest.raises(hulmesh.StepFailed) as error:
                client.exchange(make_batches(client, 8))
            assert error.value.reason == reason
            exchange_and_check(client, expert_fn=run_negating_expert)


def test_client_with_a_model_id_never_gets_another_model():
    with (
        start_small_cluster(expert_mode="client") as cluster,
        cluster.connect(expert_fn=run_negating_expert, model_id="b"),
        cluster.connect([1], durable=False, model_id="a") as client,
    ):
        for _ in range(2):
            with pytest.raises(hulmesh.StepFailed, match="model_id='b'"):
                client.exchange(make_batches(client, 8))
        client.set_model_id("b")
        exchange_and_check(client, expert_fn=run_negating_expert)


def test_placements_retire_and_the_rebalancer_follows_the_tokens():
    with (
        start_small_cluster(rebalance_slots=32) as cluster,
        cluster.connect(durable=False) as client,
    ):
        batches = make_batches(client, 256)
        for _, topk_idx, _ in batches.values():
            topk_idx[:, 0], topk_idx[:, 2:] = 0, -1
            topk_idx[topk_idx[:, 1] == 0, 1] = -1

        def has_replicated_the_hot_expert():
            assert_results_equal(client.exchange(batches), batches)
            return client.get_placement()[0].count(0) > 2

        wait_until(has_replicated_the_hot_expert)
        for shift in (1, 2):  # The second change waits until the first has retired.
            client.apply_placement([np.roll(np.arange(16), shift).tolist()])
            exchange_and_check(client)


def test_place_predicts_for_the_tokens_of_non_durable_steps(run_hulmesh):
    with start_small_cluster() as cluster, cluster.connect([0], durable=False) as client:
        batches = make_batches(client, 64)

        def has_predicted_for_one_batch():
            client.exchange(batches)
            process = run_hulmesh("place", "--state-dir", cluster.state_dir, "--max-moves=1")
            return " for 64 uncompressed tokens" in process.stdout

        wait_until(has_predicted_for_one_batch)


def test_bench_checks_tokens_and_claims_no_acknowledgement(run_hulmesh, tmp_path):
    flags = ["--torus=2x2x2", "--experts=8", "--tokens=16", "--steps=4", "--link-rate=unlimited"]
    fault = "--fault=step=2,kind=kill,machine=3"
    run_hulmesh("bench", "--no-durable", *flags, fault, "--json", tmp_path / "run.json")
    report = json.loads((tmp_path / "run.json").read_text())
    assert report["config"]["durable"] is False
    assert {(step["status"], step["cluster_step"]) for step in report["steps"]} == {
        ("completed", None)
    }


@pytest.mark.parametrize("durable", [True, False])
def test_status_reports_a_job_whose_workers_have_all_changed_their_model(durable):  # OP1024
    with (
        start_small_cluster("2x1x1", expert_mode="client") as cluster,
        cluster.connect(expert_fn=run_scaling_expert, model_id="old") as worker,
    ):
        worker.exchange(make_batches(worker, 8))
        with cluster.connect([0], model_id="old", durable=durable) as client:
            client.exchange(make_batches(client, 8))
            worker.set_model_id("new")
            wait_until(lambda: cluster.get_status()["unhosted_experts"])
        wait_until(lambda: not cluster.get_status()["unhosted_experts"])
