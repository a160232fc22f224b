"""Outputs before the acknowledgement, and how later failures reach the caller."""

from pathlib import Path

import numpy as np
import pytest

import hulmesh
from python_support import (
    assert_refuses_only,
    assert_results_equal,
    define_cluster_fixture,
    list_hosted_experts,
    make_batch,
    make_batches,
)

LAYER_COUNT = 58
WORLD = [0, 1]
cluster = define_cluster_fixture("function", torus="2x2x1", layers=LAYER_COUNT, allow_faults=True)


def run_pass(client):
    """Feeds each layer's outputs to the next. Returns each step with its outputs."""
    batches, steps = make_batches(client, 3), []
    for layer in range(LAYER_COUNT):
        step = client.submit(batches, layer)
        outputs = step.get_outputs()
        assert_results_equal(outputs, batches, layer)
        steps.append((step, outputs))
        batches = {rank: (outputs[rank].output, *batch[1:]) for rank, batch in batches.items()}
    return steps


def test_pass_restores_the_time_slice_of_the_calling_thread(cluster):
    def read_scheduling():
        lines = Path("/proc/thread-self/sched").read_text().splitlines()
        return [line for line in lines if line.startswith(("se.slice", "policy"))]

    expected = read_scheduling()
    with cluster.connect() as client:
        run_pass(client)
        assert read_scheduling() == expected


def test_whole_pass_runs_while_nothing_can_commit(cluster):
    with cluster.connect() as client:
        client.exchange({})
        members = [each["member"] for each in cluster.get_status()["etcd_members"]]
        for member in members:
            cluster.inject_fault("pause", etcd_member=member)
        steps = run_pass(client)
        assert not steps[0][0].done()
        for member in members:
            cluster.inject_fault("resume", etcd_member=member)
        client.synchronize()
        assert all(step.done() for step, _ in steps)
        assert np.diff([step.result().step for step, _ in steps]).tolist() == [1] * (
            LAYER_COUNT - 1
        )
        for step, outputs in steps:
            stored = client.fetch(step.result().step, 2)
            np.testing.assert_array_equal(stored.output, outputs[2].output)


def test_changing_early_outputs_changes_no_stored_result(cluster):
    with cluster.connect() as client:
        batches = make_batches(client, 300)
        step = client.submit(batches)
        step.get_outputs()[1].output[:] = 0
        assert_results_equal({1: client.fetch(step.result().step, 1)}, {1: batches[1]})


def test_refusal_raises_from_get_outputs(cluster):
    cluster.inject_fault("kill", machine=3)
    with cluster.connect([0]) as client:
        batch = make_batch(client.settings, 40)
        with pytest.raises(hulmesh.TokensRefused) as refusal:
            client.submit({0: batch}).get_outputs()
        assert_refuses_only(refusal.value.result[0], batch, list_hosted_experts(client, 3))
        client.synchronize()


def test_failed_step_fails_the_later_steps_in_flight_and_synchronize_raises_once(cluster):
    with cluster.connect([0], world=WORLD) as client, cluster.connect([1], world=WORLD) as peer:
        first = [each.submit({}) for each in (client, peer)]
        steps = [client.submit({}, layer) for layer in range(1, 5)]
        peer.reject_step("out of memory")
        assert first[0].result().step == first[1].result().step
        with pytest.raises(hulmesh.StepFailed, match="out of memory"):
            client.synchronize()
        client.synchronize()
        try:
            peer.synchronize()
        except hulmesh.StepFailed as failure:
            assert "out of memory" in str(failure)
        batches = make_batches(client, 3)
        step = client.submit(batches)
        assert peer.exchange({}).step == step.result().step
        assert_results_equal(step.result(), batches)
        for failed_step in steps:
            with pytest.raises(hulmesh.StepFailed):
                failed_step.result()


def test_close_raises_a_failure_that_no_call_has_reported(cluster):
    with cluster.connect([1], world=WORLD) as peer:
        client = cluster.connect([0], world=WORLD)
        client.submit({})
        peer.reject_step("out of memory")
        with pytest.raises(hulmesh.StepFailed, match="out of memory"):
            client.close()
        client.close()


def test_close_waits_for_the_acknowledgement_of_outputs_that_were_used(cluster):
    with cluster.connect() as client:
        steps = run_pass(client)
    assert all(step.result().lost_ranks == [] for step, _ in steps)
