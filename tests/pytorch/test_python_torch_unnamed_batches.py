"""Calls without the index of their batch, when a process skips one."""

import contextlib

import pytest

import hulmesh
from python_support import start_small_cluster
from torch_support import run_thread_ranks, torch
from transformers_support import (
    assert_logits_are_close,
    compute_logits,
    create_scaled_model,
    generate_tokens,
    get_plain_experts,
    make_prompt,
    run_backward,
    run_model_ranks,
    start_model_cluster,
    transformers,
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


def scale_parameters(model, factor):
    for weights in model.expert_parallelism.get_expert_parameters().values():
        weights["down_proj"].data[1:-1] *= factor


def test_process_that_skips_a_change_and_its_evaluation_gives_no_terms_of_the_next():  # CN63
    def check_rank(rank, model, barrier):
        model.expert_parallelism.begin_training()
        scale_parameters(model, (1, -1)[rank])  # Rank 1 has skipped the first weights.
        with pytest.raises(hulmesh.InvalidArgument, match=r"update_experts\(index\)"):
            compute_logits(model)
        with model.expert_parallelism.run_iteration(0):
            scale_parameters(model, (-2, 2)[rank])
            assert_logits_are_close(compute_logits(model), expected)

    expected = compute_logits(create_scaled_model(-2))
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


@pytest.mark.parametrize("has_exited", [False, True])
def test_evaluations_pair_only_after_the_same_update(has_exited):  # CN63
    def check_rank(rank, model, barrier):
        with model.expert_parallelism as parallelism:
            parallelism.begin_training()
            with parallelism.update_experts(0):
                scale_parameters(model, -2)
            assert_logits_are_close(compute_logits(model), expected)
            if rank == 0 or not has_exited:
                with parallelism.update_experts(1 + rank):
                    scale_parameters(model, 2 + rank)
                with pytest.raises(hulmesh.StepFailed, match=r"same update_experts\(index\)"):
                    compute_logits(model)

    expected = compute_logits(create_scaled_model(-2))
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


@pytest.mark.parametrize("fault", ["skipped_evaluation", "further_step", "write"])
def test_evaluation_needs_no_index_after_the_optimizer_step_of_an_iteration(fault):  # CN63
    def check_rank(rank, model, barrier):
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
        run_backward(model, rank)
        logits = compute_logits(model.eval())
        optimizer.step()
        assert not torch.equal(compute_logits(model), logits)
        with model.expert_parallelism.join_passes():
            generate_tokens(model, rank)
        if fault == "skipped_evaluation":
            run_backward(model, rank)
        if rank == 1:
            scale_parameters(model, 2) if fault == "write" else optimizer.step()
        with pytest.raises(hulmesh.InvalidArgument, match=r"update_experts\(index\)"):
            generate_tokens(model.eval(), rank)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_evaluation_follows_each_change_that_all_processes_name():  # CN1075
    def check_rank(rank, model, barrier):
        parallelism, optimizer = model.expert_parallelism, torch.optim.SGD(model.parameters(), 0.1)
        parallelism.begin_training()
        for index in (5, 5, 4):
            run_backward(model, rank)
            with parallelism.update_experts(index):
                scale_parameters(model, 0.5)
            optimizer.step()
            compute_logits(model.eval())
        compute_logits(model.float())
        scale_parameters(model, 2)
        with pytest.raises(hulmesh.InvalidArgument, match="has changed"), parallelism.join_passes():
            compute_logits(model.bfloat16())
        with parallelism.update_experts(6):
            pass
        compute_logits(model)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_call_that_continues_a_cache_sees_a_negation_of_float32_experts():  # CN1078
    def check_rank(rank, model, barrier):
        model.expert_parallelism.begin_training()
        options = {"past_key_values": transformers.DynamicCache(), "max_new_tokens": 2}
        tokens = model.generate(make_prompt(0), **options)
        scale_parameters(model, (1, -1)[rank])
        with pytest.raises(hulmesh.InvalidArgument, match="has changed"):
            model.generate(tokens, **options)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, dtype=torch.float32)


def test_evaluation_follows_the_pruning_of_an_expert():  # CN1227
    from torch.nn.utils import prune

    def check_rank(rank, model, barrier):
        model.expert_parallelism.begin_training()
        with model.expert_parallelism.update_experts(0):
            for expert in get_plain_experts(model, 0).local_experts.values():
                prune.identity(expert, "down_proj")
        assert_logits_are_close(compute_logits(model), expected)

    expected = compute_logits(create_scaled_model(1))
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)
