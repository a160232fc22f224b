"""A job gets only the terms of the model and the expert mode with which it has connected."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from python_support import (
    assert_results_equal,
    combine_slot_terms,
    make_batches,
    run_scaling_expert,
    start_small_cluster,
)


@pytest.mark.parametrize("other_model_id", ["v1", "v2"])
def test_two_call_step_commits_only_if_its_ranks_have_one_model(other_model_id):
    def run_rank(rank, model_id):
        with cluster.connect([rank], world=[0, 1], model_id=model_id) as client:
            batches = make_batches(client, 8)
            try:
                result = combine_slot_terms(client, client.dispatch(batches))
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
