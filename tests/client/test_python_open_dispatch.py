"""Steps between `dispatch` and `combine` block nothing else, and end in whole sums or refusals."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import hulmesh
from client_process import ClientProcess
from python_support import (
    RECORDED_TIMEOUT_SECONDS,
    assert_refuses_only,
    assert_results_equal,
    combine_slot_terms,
    compute_slot_terms,
    define_cluster_fixture,
    list_hosted_experts,
    make_batch,
    make_batches,
    run_scaling_expert,
    wait_for_member_count,
)

WORLD = range(4)
cluster = define_cluster_fixture(
    "function", torus="2x2x1", placement=[range(16)], expert_mode="client", allow_faults=True
)


def run_ranks(cluster, run_rank, **options):
    def connect_and_run(rank):
        with cluster.connect([rank], world=WORLD, model_id="model", **options) as client:
            run_rank(rank, client)

    with ThreadPoolExecutor(len(WORLD)) as pool:
        list(pool.map(connect_and_run, WORLD))


def assert_step_is_exact(client, seed=0):
    batches = make_batches(client, 20, seed)
    result = combine_slot_terms(client, client.dispatch(batches, label=0))
    assert_results_equal(result, batches, expert_fn=run_scaling_expert)


def test_dispatch_that_outlasts_its_timeout_fails_no_later_call(cluster):
    def run_rank(rank, client):
        assert_step_is_exact(client)
        handle = client.dispatch(make_batches(client, 20), timeout=3, label=0)
        time.sleep(4)
        assert_step_is_exact(client, 1)
        del handle

    run_ranks(cluster, run_rank)


def test_dropped_handle_refuses_the_tokens_that_it_received(cluster):
    def run_rank(rank, client):
        batch = make_batch(client.settings, 40, rank)
        handle = client.dispatch({rank: batch}, allow_refused=True, label=0)
        if rank == 3:
            del handle
        else:
            result = combine_slot_terms(client, handle)[rank]
            assert_refuses_only(result, batch, list_hosted_experts(client, 3), run_scaling_expert)
        assert_step_is_exact(client)

    run_ranks(cluster, run_rank)


def test_invalid_dispatch_fails_at_once_while_an_earlier_step_is_open(cluster):
    def run_rank(rank, client):
        batches = make_batches(client, 20)
        first = client.dispatch(batches, label=0)
        with pytest.raises(hulmesh.InvalidArgument if rank == 1 else hulmesh.StepFailed):
            client.dispatch({1: None} if rank == 1 else batches, label=0)
        result = combine_slot_terms(client, first)
        assert_results_equal(result, batches, expert_fn=run_scaling_expert)
        assert_step_is_exact(client, 1)

    run_ranks(cluster, run_rank)


def test_interrupted_dispatch_without_tokens_fails_its_step_on_the_other_rank(cluster):
    with (
        cluster.connect([0], world=[0, 1], model_id="model") as client,
        cluster.connect([1], world=[0, 1], model_id="model") as peer,
        ThreadPoolExecutor(2) as pool,
    ):
        list(pool.map(lambda c: combine_slot_terms(c, c.dispatch({}, label=0)), (client, peer)))
        previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
        signal.setitimer(signal.ITIMER_REAL, 1)
        with pytest.raises(KeyboardInterrupt):
            client.dispatch({}, label=0)
        signal.signal(signal.SIGALRM, previous_handler)
        time.sleep(1)  # For the cancellation to reach the root before the peer's call.
        with pytest.raises(hulmesh.StepFailed):
            peer.dispatch({}, label=0)


def test_open_steps_can_be_combined_in_any_order(cluster):
    def run_rank(rank, client):
        inputs = [make_batches(client, 20, seed) for seed in range(3)]
        handles = [client.dispatch(batches, label=0) for batches in inputs]
        for index in (2, 0, 1):
            terms = {rank: compute_slot_terms(handles[index][rank])}
            outputs = client.submit_combine(terms, handles[index]).get_outputs()
            assert_results_equal(outputs, inputs[index], expert_fn=run_scaling_expert)
        client.synchronize()

    run_ranks(cluster, run_rank)


def test_timeout_names_the_rank_that_has_not_combined(cluster):
    def run_rank(rank, client):
        handle = client.dispatch(make_batches(client, 20), label=0)
        if rank == 2:
            time.sleep(RECORDED_TIMEOUT_SECONDS + 1)
            return
        with pytest.raises(hulmesh.StepFailed, match=r"\[2\]") as failure:
            client.combine(
                {rank: compute_slot_terms(handle[rank])}, handle, timeout=RECORDED_TIMEOUT_SECONDS
            )
        assert "[0" not in str(failure.value)

    run_ranks(cluster, run_rank)


def dispatch_and_keep_handle(client, handles=[]):  # noqa: B006
    handles.append(client.dispatch({}, label=0))


def test_rank_that_dies_between_the_calls_is_lost_and_its_experts_are_refused(cluster):
    with (
        cluster.connect(range(3), world=WORLD, model_id="model") as client,
        ClientProcess(cluster, [3], world=WORLD, model_id="model") as peer,
    ):
        batches = make_batches(client, 40)
        peer.start_call(dispatch_and_keep_handle)
        handle = client.dispatch(batches, allow_refused=True, label=0)
        peer.wait_for_call()
        peer.kill()
        experts = list_hosted_experts(client, 3)
        for _ in range(2):
            result = combine_slot_terms(client, handle)
            assert_refuses_only(result[0], batches[0], experts, run_scaling_expert)
            handle = client.dispatch(batches, allow_refused=True, label=0)
        assert result.lost_ranks == [3]


@pytest.mark.parametrize("event", ["restart", "restore_link"])
def test_open_dispatch_blocks_neither_a_repair_nor_another_job(cluster, event):
    link = {"direction": "+y"} if event == "restore_link" else {}
    with (
        cluster.connect([0]) as client,
        cluster.connect([2], expert_fn=run_scaling_expert) as other,
    ):
        x, ids, weights = make_batch(client.settings, 8)
        batches, other_batches = {0: (x, ids % 4, weights)}, {2: (x, 8 + ids % 4, weights)}
        cluster.inject_fault("cut_link" if link else "kill", machine=1, **link)
        other.exchange(other_batches)
        handle = client.dispatch(batches, label=0)
        cluster.inject_fault(event, machine=1, **link)
        wait_for_member_count(cluster, 4)
        for _ in range(10):
            time.sleep(0.2)
            assert_results_equal(
                other.exchange(other_batches), other_batches, 0, run_scaling_expert
            )
        assert_results_equal(combine_slot_terms(client, handle), batches, 0, run_scaling_expert)


def test_dispatched_tokens_never_reach_the_expert_function(cluster):
    def run_rank(rank, client):
        for seed in range(5):
            time.sleep(0.05 * (rank == seed % 4))  # The tokens of the others arrive first.
            assert_step_is_exact(client, seed)

    run_ranks(cluster, run_rank, expert_fn=lambda layer, expert, rows: np.zeros_like(rows))


def test_dispatch_after_a_failure_does_not_wait_for_an_earlier_open_step(cluster):
    def run_rank(rank, client):
        first = client.dispatch(make_batches(client, 20), label=0)
        with pytest.raises(hulmesh.InvalidArgument if rank == 1 else hulmesh.StepFailed):
            client.dispatch({1: None} if rank == 1 else {}, label=0)
        assert_step_is_exact(client, 1)
        with pytest.raises(hulmesh.InvalidArgument, match="discarded"):
            combine_slot_terms(client, first)

    run_ranks(cluster, run_rank)
