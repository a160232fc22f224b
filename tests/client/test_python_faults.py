"""What a client sees when the nodes of its own ranks die, stall or restart."""

import numpy as np
import pytest

import hulmesh
from python_support import (
    assert_refuses_only,
    assert_results_equal,
    combine_slot_terms,
    define_cluster_fixture,
    exchange_until_no_rank_is_lost,
    list_hosted_experts,
    make_batch,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
)

cluster = define_cluster_fixture("function", allow_faults=True)


@pytest.mark.parametrize(("fault", "repair"), [("kill", "restart"), ("pause", "resume")])
def test_rank_is_lost_while_its_machine_is_down_and_returns(cluster, fault, repair):
    with cluster.connect() as client:
        batches = make_batches(client, 40)
        before = client.exchange(batches)
        cluster.inject_fault(fault, machine=5)
        np.testing.assert_array_equal(client.fetch(before.step, 5).output, before[5].output)

        with pytest.raises(hulmesh.TokensRefused, match="is unavailable") as refusal:
            client.exchange(batches)
        result = refusal.value.result
        assert result.lost_ranks == [5] and 5 not in result
        with pytest.raises(hulmesh.RankLost):
            result[5]
        with pytest.raises(hulmesh.RankLost):
            client.fetch(result.step, 5)
        assert_refuses_only(result[0], batches[0], list_hosted_experts(client, 5))
        assert_refuses_only(
            client.fetch(result.step, 0), batches[0], list_hosted_experts(client, 5)
        )

        cluster.inject_fault(repair, machine=5)
        exchange_until_no_rank_is_lost(client, batches)
        assert_results_equal(client.exchange(batches), batches)


def test_connecting_needs_one_live_rank(cluster):
    cluster.inject_fault("kill", machine=2)
    with pytest.raises(hulmesh.Unavailable, match=r"ranks=\[2\]"):
        cluster.connect([2])
    with cluster.connect([2, 3]) as client:
        assert client.exchange({}).lost_ranks == [2]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_sole_client_of_a_dead_node_learns_the_outcome_from_another(cluster, fault):
    with cluster.connect([2], timeout=120) as client:
        cluster.inject_fault(fault, machine=2)
        with pytest.raises(hulmesh.StepFailed):
            client.exchange({2: make_batch(client.settings, 3)})


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_client_of_a_dead_node_fails_no_step_of_its_peers(cluster, fault):
    with cluster.connect([0], world=[0, 2]) as peer, cluster.connect([2], world=[0, 2]) as client:
        cluster.inject_fault(fault, machine=2)
        for _ in range(2):
            step = client.submit({})
            # Longer than the root waits before it fails a queried step that is not in flight.
            with pytest.raises(hulmesh.OutcomeUnknown):
                step.result(timeout=2.5 if fault == "kill" else 4.5)
            assert peer.exchange({}).step == step.result().step
            assert step.result().lost_ranks == [2]


def test_timeout_gives_an_unknown_outcome_that_is_resolved_later(cluster):
    with cluster.connect([4]) as client:
        batch = make_batch(client.settings, 20000)  # The upload stalls in a full socket.
        cluster.inject_fault("pause", machine=4)
        with pytest.raises(hulmesh.OutcomeUnknown) as unknown:
            client.exchange({4: batch}, timeout=0.3)
        outcome = client.get_outcome(unknown.value)
        assert not outcome.is_committed
        with pytest.raises(hulmesh.StepFailed):
            client.fetch(outcome.step, 4)

        cluster.inject_fault("resume", machine=4)
        wait_for_member_count(cluster, 8)
        batches = {4: make_batch(client.settings, 5)}
        assert_results_equal(exchange_until_no_rank_is_lost(client, batches), batches)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_dispatch_and_combine_continue_without_a_machine(fault):
    with (
        start_small_cluster(allow_faults=True, expert_mode="client") as cluster,
        cluster.connect() as client,
    ):
        batches = make_batches(client, 40)
        experts = list_hosted_experts(client, 6)
        handle = client.dispatch(batches, allow_refused=True)
        cluster.inject_fault(fault, machine=6)
        for _ in range(2):  # First between the two calls, then before them.
            result = combine_slot_terms(client, handle)
            assert result.lost_ranks == [6]
            assert_refuses_only(result[1], batches[1], experts, run_scaling_expert)
            handle = client.dispatch(batches, allow_refused=True)


def test_unknown_outcome_is_resolved_after_other_groups_have_filled_the_history(cluster):
    with cluster.connect([0], world=[0, 1]) as client, cluster.connect([1], world=[0, 1]) as peer:
        step = client.submit({})
        step.cancel()
        # The cancellation races with the upload, and either outcome is valid.
        try:
            expected = (peer.exchange({}).step, True)
        except hulmesh.StepFailed as failure:
            expected = (failure.step, False)
        with cluster.connect([2]) as other:
            for _ in range(140):
                other.exchange({})
        outcome = client.get_outcome(step.ticket)
        assert (outcome.step, outcome.is_committed) == expected


@pytest.mark.parametrize("copies", [1, 2])
def test_last_machine_acknowledges_only_if_one_copy_was_requested(copies):
    with (
        start_small_cluster("2x1x1", replicas=2, copies=copies, allow_faults=True) as cluster,
        cluster.connect([0]) as client,
    ):
        batches = make_batches(client, 5)
        cluster.inject_fault("kill", machine=1)
        if copies == 2:
            with pytest.raises(hulmesh.StepFailed) as failure:
                client.exchange(batches)
            assert failure.value.reason == hulmesh.FailureReason.TOO_FEW_MACHINES
            cluster.inject_fault("restart", machine=1)
            wait_for_member_count(cluster, 2)
        assert_results_equal(client.exchange(batches), batches)


def test_refusal_of_a_dispatch_names_the_world():
    with start_small_cluster(expert_mode="client") as cluster, cluster.connect([0]) as client:
        handle = client.dispatch(make_batches(client, 8))
        with pytest.raises(hulmesh.TokensRefused, match=r"only the ranks of world=\[0\]"):
            client.combine({0: handle[0].x}, handle)
