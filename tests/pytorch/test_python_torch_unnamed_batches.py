"""The calls that cannot name their batch, so that a process which skips one is not noticed."""

import contextlib

import pytest

import hulmesh
from python_support import start_small_cluster
from torch_support import run_thread_ranks, torch
from transformers_support import (
    assert_logits_are_close,
    compute_logits,
    create_scaled_model,
    run_model_ranks,
    start_model_cluster,
)


@pytest.mark.xfail(strict=False, reason="CN63: DeepEP's interface has no index")
def test_deep_ep_rank_that_skips_a_batch_gives_no_terms_of_another():
    from hulmesh import deep_ep

    def run_rank(rank, comm):
        buffer = deep_ep.Buffer(None, comm=comm, state_dir=cluster.state_dir)
        factor, ids = 1 + rank, torch.tensor([[0, 1]])  # Rank 1 has skipped the first batch.
        with contextlib.ExitStack() as cleanup, contextlib.suppress(hulmesh.Error):
            cleanup.callback(buffer.destroy)
            rows, *_, handle, _ = buffer.dispatch(
                torch.ones(1, 64, dtype=torch.bfloat16),
                num_tokens_per_expert=torch.ones(2),
                topk_idx=ids,
                topk_weights=torch.ones(1, 2),
            )
            assert (buffer.combine(rows * factor, handle)[0] == 2 * factor).all()

    flags = {"experts": 2, "top_k": 2, "expert_mode": "client", "placement": [[0, 1]]}
    with start_small_cluster("2x1x1", **flags) as cluster:
        run_thread_ranks(2, run_rank)


@pytest.mark.xfail(strict=False, reason="CN63: an evaluation pass needs no iteration")
def test_process_that_skips_a_change_and_its_evaluation_gives_no_terms_of_the_next():
    def check_rank(rank, model, barrier):
        parallelism = model.expert_parallelism
        parallelism.begin_training()
        factor = (1, -2)[rank]  # Rank 1 has skipped the evaluation of the first weights.
        for weights in parallelism.get_expert_parameters().values():
            weights["down_proj"].data[1:-1] *= factor
        with contextlib.suppress(hulmesh.Error):
            assert_logits_are_close(compute_logits(model), expected[factor])

    expected = {factor: compute_logits(create_scaled_model(factor)) for factor in (1, -2)}
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)
