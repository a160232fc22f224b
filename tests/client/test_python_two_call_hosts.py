"""A rank of a two-call step gets each token once, and keeps the experts of its open handles."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import hulmesh
from hulmesh import reference
from python_support import (
    assert_results_equal,
    combine_slot_terms,
    make_batch,
    run_scaling_expert,
    start_small_cluster,
    wait_for_member_count,
    wait_until,
)


def start_four_machines(placement):
    return start_small_cluster(
        "2x2x1", experts=4, top_k=2, placement=placement, expert_mode="client", allow_faults=True
    )


def test_experts_of_an_open_handle_stay_loaded_after_their_tokens_source_has_left():
    dropped = []
    callbacks = {"load_fn": lambda *_: None, "drop_fn": lambda *each: dropped.append(each)}
    with (
        start_four_machines([0, -1, 1, -1, 2, 3, -1, -1]) as cluster,
        cluster.connect(
            range(3), world=range(4), expert_fn=run_scaling_expert, **callbacks
        ) as host,
        cluster.connect([3], world=range(4), model_id="model") as source,
        ThreadPoolExecutor() as executor,
    ):
        source_dispatch = executor.submit(
            source.dispatch, {3: make_batch(source.settings, 30)}, label=0
        )
        handle = host.dispatch({}, label=0)
        source_dispatch.result()
        assert 0 in handle[0].topk_idx
        host.apply_placement([-1, -1, 0, 1, 2, 3, -1, -1])
        source.close(wait=False)
        time.sleep(1)
        assert dropped == []
        with pytest.raises(hulmesh.StepFailed, match="cancelled"):
            combine_slot_terms(host, handle)
        assert wait_until(lambda: dropped) == [(0, [[0], [0]])]


def test_rank_that_is_evicted_during_a_dispatch_drops_its_experts_later():
    dropped = []
    callbacks = {"load_fn": lambda *_: None, "drop_fn": lambda *each: dropped.append(each)}
    with (
        start_four_machines([0, -1, 1, -1, 2, 3, -1, -1]) as cluster,
        cluster.connect(
            range(3), world=range(4), expert_fn=run_scaling_expert, **callbacks
        ) as host,
        cluster.connect([3], world=range(4), model_id="model") as late_client,
        ThreadPoolExecutor() as executor,
    ):

        def run_step(client, batches):
            return combine_slot_terms(client, client.dispatch(batches, allow_refused=True, label=0))

        list(executor.map(run_step, (host, late_client), ({}, {})))
        step = executor.submit(run_step, host, {0: make_batch(host.settings, 30)})
        time.sleep(0.5)  # Rank 1 gets its tokens, but the dispatch awaits rank 3.
        cluster.inject_fault("pause", machine=1)
        wait_for_member_count(cluster, 3)
        run_step(late_client, {})
        assert list(step.result().lost_ranks) == [1]
        cluster.inject_fault("resume", machine=1)
        wait_for_member_count(cluster, 4)
        host.apply_placement([0, 1, -1, -1, 2, 3, -1, -1])
        assert wait_until(lambda: dropped) == [(1, [[1], [1]])]


@pytest.mark.parametrize("has_term_per_slot", [True, False])
def test_slot_that_moves_to_a_replica_joins_the_row_of_its_token(has_term_per_slot):
    with (
        start_four_machines([2, -1, 3, -1, 1, -1, 0, 1]) as cluster,
        cluster.connect([0, 2, 3], world=range(4), model_id="model") as client,
        cluster.connect([1], world=range(4), model_id="model") as late_client,
        ThreadPoolExecutor() as executor,
    ):

        def run_late_rank():
            late_client.combine({}, late_client.dispatch({}, label=0))

        first_call = executor.submit(run_late_rank)
        client.combine({}, client.dispatch({}, label=0))
        first_call.result()
        rows, _, weights = make_batch(client.settings, 50)
        batch = (rows, np.tile([[0, 1], [1, 0]], (25, 1)), weights)
        dispatch = executor.submit(client.dispatch, {0: batch}, label=0)
        time.sleep(0.5)
        cluster.inject_fault("kill", machine=2)
        wait_for_member_count(cluster, 3)
        executor.submit(run_late_rank)
        handle = dispatch.result()
        assert list(handle[3].token_indexes) == list(range(50))
        np.testing.assert_array_equal(handle[3].topk_idx, batch[1])
        if has_term_per_slot:
            result = combine_slot_terms(client, handle)
            assert_results_equal(result, {0: batch}, expert_fn=run_scaling_expert)
        else:
            np.testing.assert_array_equal(client.combine({3: rows}, handle)[0].output, rows)


@pytest.mark.parametrize("fp8_token_count", [0, 8])
def test_dispatch_of_different_dtypes_fails_unless_one_has_no_tokens(fp8_token_count):
    def run_rank(rank):
        with cluster.connect([rank], world=range(3), model_id="model") as client:
            rows, topk_idx, weights = make_batch(client.settings, [0, 8, fp8_token_count][rank])
            if rank == 2:
                rows = reference.quantize_fp8(np.ones(rows.shape, np.float32))
            batches = {rank: (rows, topk_idx, weights)}
            if fp8_token_count:
                with pytest.raises(
                    hulmesh.StepFailed, match=r"1 .* dtype=bf16, .* 2 .*=fp8"
                ) as error:
                    client.dispatch(batches, label=0)
                assert error.value.reason == hulmesh.FailureReason.MISMATCH
            elif rank == 2:
                client.combine({}, client.dispatch(batches, label=0))
            else:
                result = combine_slot_terms(client, client.dispatch(batches, label=0))
                if rank == 1:
                    assert_results_equal(result, batches, expert_fn=run_scaling_expert)

    with (
        start_small_cluster(
            "3x1x1", experts=2, top_k=2, hidden=128, placement=[0, 1, -1], expert_mode="client"
        ) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        list(executor.map(run_rank, range(3)))


@pytest.mark.parametrize("empty_step_count", [0, 1])
def test_rank_that_returns_after_the_barrier_fails_that_step_and_misses_none(empty_step_count):
    """PL31 and JB82."""
    with (
        start_four_machines([0, 1, -1, -1, 2, 3, -1, -1]) as cluster,
        cluster.connect([0, 2], world=range(3), model_id="model") as client,
        cluster.connect([1], world=range(3), model_id="model") as returning_client,
        ThreadPoolExecutor() as executor,
    ):

        def run_step(caller, batches):
            result = combine_slot_terms(caller, caller.dispatch(batches, label=0))
            assert_results_equal(result, batches, expert_fn=run_scaling_expert)
            assert result.lost_ranks == []

        def run_step_on_all_ranks():
            call = executor.submit(run_step, returning_client, late_batches)
            run_step(client, batches)
            call.result()

        def run_late_steps():
            for _ in range(empty_step_count):
                run_step(returning_client, {})
            with pytest.raises(hulmesh.StepFailed, match="rank 1 has returned after"):
                run_step(returning_client, late_batches)

        batches, late_batches = ({rank: make_batch(client.settings, 8)} for rank in (0, 1))
        run_step_on_all_ranks()
        cluster.inject_fault("kill", machine=1)
        wait_for_member_count(cluster, 3)
        handles = [client.dispatch(batches, label=0) for _ in range(empty_step_count + 1)]
        cluster.inject_fault("restart", machine=1)
        wait_until(lambda: not any(job["lost_ranks"] for job in cluster.get_status()["jobs"]))
        late_steps = executor.submit(run_late_steps)
        for handle in handles[:-1]:
            assert combine_slot_terms(client, handle).lost_ranks == []
        with pytest.raises(hulmesh.StepFailed) as failure:
            combine_slot_terms(client, handles[-1])
        assert failure.value.reason == hulmesh.FailureReason.JOIN
        late_steps.result()
        run_step_on_all_ranks()
