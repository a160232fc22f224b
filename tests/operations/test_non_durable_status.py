"""The status shows the stuck, refused and failed steps of non-durable jobs."""

import json

import numpy as np
import pytest

import hulmesh
from faulty_workers import FAULTY_RANK, start_workers
from python_support import (
    combine_slot_terms,
    list_hosted_experts,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_until,
)

COUNT_NAMES = ["step", "failed_step", "token", "refused_token"]


def get_counts(cluster):
    status = cluster.get_status()
    return [status[f"non_durable_{name}_count"] for name in COUNT_NAMES]


def list_problems(cluster):
    return {problem["kind"]: problem["message"] for problem in cluster.get_status()["problems"]}


def test_counts_follow_the_outcomes_of_the_client(run_hulmesh):
    with (
        start_workers() as (cluster, _, expert),
        cluster.connect([0, 1], durable=False) as client,
    ):
        batches = make_batches(client, 50)
        client.exchange(batches)
        expert.fault = "raise"
        result = client.exchange(batches, allow_refused=True)
        refused_count = sum(int(result[rank].refused.sum()) for rank in batches)
        expert.fault = "block"
        # Only the tokens of the second rank need the blocked worker.
        batches[0][1][np.isin(batches[0][1], list_hosted_experts(client, FAULTY_RANK))] = -1
        for _ in range(2):
            with pytest.raises(hulmesh.StepFailed):
                client.exchange(batches, timeout=1)
        wait_until(lambda: get_counts(cluster) == [2, 2, 200, refused_count])
        metrics = run_hulmesh("status", "--state-dir", cluster.state_dir, "--prometheus").stdout
        assert "hulmesh_non_durable_failed_steps_total 2\n" in metrics
        assert f"hulmesh_non_durable_refused_tokens_total {refused_count}\n" in metrics
        wait_until(lambda: "unhosted_experts" in list_problems(cluster))


def test_stuck_step_is_listed_until_it_ends():
    with start_workers() as (cluster, _, expert), cluster.connect([1], durable=False) as client:
        expert.fault = "block"
        step = client.submit(make_batches(client, 50), timeout=100)
        wait_until(lambda: "workers of ranks [3]" in list_problems(cluster).get("stuck_steps", ""))
        assert cluster.get_status()["pending_step_count"] == 1
        expert.recover()
        step.result()
        wait_until(lambda: "stuck_steps" not in list_problems(cluster))


def test_counts_survive_the_restart_of_every_root():
    with start_small_cluster("2x2x1", allow_faults=True) as cluster:
        with cluster.connect([1], durable=False) as client:
            for _ in range(5):
                client.exchange(make_batches(client, 10))
        wait_until(lambda: get_counts(cluster) == [5, 0, 50, 0])
        for machine in [3, 2, 1, 0]:
            epoch = cluster.get_status()["epoch"]
            cluster.inject_fault("restart", machine=machine)

            def has_rejoined(epoch=epoch):
                status = cluster.get_status()
                return status["epoch"] > epoch and status["member_count"] == 4

            wait_until(has_rejoined)
            wait_until(lambda: get_counts(cluster) == [5, 0, 50, 0])


def test_dead_workers_are_critical_beside_a_two_call_job(run_hulmesh):
    with (
        start_small_cluster("2x2x1", expert_mode="client") as cluster,
        cluster.connect(model_id="v1") as two_call_client,
        cluster.connect([1], durable=False) as client,
    ):
        with cluster.connect(model_id="v1", expert_fn=run_scaling_expert):
            handle = two_call_client.dispatch(make_batches(two_call_client, 5))
            combine_slot_terms(two_call_client, handle)
            client.exchange(make_batches(client, 5))
        wait_until(lambda: "unhosted_experts" in list_problems(cluster))
        command = ("status", "--state-dir", cluster.state_dir, "--check", "--json")
        process = run_hulmesh(*command, check=False)
        assert process.returncode == 4
        assert json.loads(process.stdout)["unhosted_experts"] == list(range(16))


def test_model_that_lacks_a_chosen_expert_is_critical():
    flags = {"experts": 4, "top_k": 1, "placement": [0, 1, 2, 3, 0, 1, -1, -1]}
    with (
        start_small_cluster("2x1x1", expert_mode="client", **flags) as cluster,
        cluster.connect([0], model_id="large", expert_fn=run_scaling_expert),
        cluster.connect(
            [1], model_id="small", expert_fn=run_scaling_expert, durable=False
        ) as client,
    ):
        rows, _, weights = make_batches(client, 1)[1]
        with pytest.raises(hulmesh.StepFailed):
            client.exchange({1: (rows, np.array([[3]]), weights)})
        wait_until(lambda: cluster.get_status()["unhosted_experts"] == [2, 3])
        client.exchange({1: (rows, np.array([[1]]), weights)})
        wait_until(lambda: cluster.get_status()["unhosted_experts"] == [])
