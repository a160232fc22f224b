"""A forward pass of a parallelized model uses one version of the experts' weights."""

import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import hulmesh
from torch_support import run_thread_ranks, torch
from transformers_support import (
    assert_logits_are_close,
    compute_logits,
    create_model,
    get_plain_experts,
    list_expert_parameters,
    make_prompt,
    parallelize_rank,
    run_backward,
    run_model_ranks,
    start_model_cluster,
)


@pytest.mark.parametrize("rows", [slice(None, 32), slice(32, None)], ids=["gate", "up"])
def test_models_that_differ_in_one_projection_serve_no_sum_together(rows):
    def check_rank(rank, model, barrier):
        barrier()
        with pytest.raises(hulmesh.StepFailed, match="model_id"):
            compute_logits(model)

    models = [create_model(), create_model()]
    models[1].model.layers[1].mlp.experts.gate_up_proj.data[:, rows] *= -1
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, models)


@pytest.mark.parametrize("model_type", ["qwen3_moe", "gpt_oss"])
def test_model_and_its_directory_have_the_same_id(tmp_path, model_type):
    def check_rank(rank, model, barrier):
        assert_logits_are_close(compute_logits(model), expected)

    create_model(model_type).save_pretrained(tmp_path)
    expected = compute_logits(create_model(model_type))
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, [create_model(model_type), tmp_path])


def test_process_with_the_initial_experts_does_not_serve_beside_trained_ones():
    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        torch.optim.SGD(list_expert_parameters(model), lr=1).step()
        barrier()
        if rank == 1:
            model.expert_parallelism.close(wait=False)
            with pytest.raises(hulmesh.Error, match=r"ranks \[0\] have trained the experts"):
                parallelize_rank(create_model(), cluster, 1, timeout=3)

    def check_next_launch(rank, model, barrier):
        assert_logits_are_close(compute_logits(model), expected)

    expected = compute_logits(create_model())
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)
        run_model_ranks(cluster, check_next_launch)


def test_second_launch_of_a_model_is_rejected_and_does_not_join_the_first():
    def start_second_rank(rank, comm):
        with pytest.raises(hulmesh.Error, match="already served"):
            parallelize_rank(second_models[rank], cluster, rank)

    def check_rank(rank, model, barrier):
        barrier()
        if rank == 0:
            run_thread_ranks(2, start_second_rank)
        barrier()
        assert_logits_are_close(compute_logits(model), expected)

    second_models, expected = [create_model(), create_model()], compute_logits(create_model())
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, lockstep=True)
        assert cluster.get_status()["failed_step_count"] == 0


def update_with_two_optimizers(model, delay):
    optimizers = [torch.optim.SGD(model.lm_head.parameters(), lr=0)]
    optimizers.append(torch.optim.SGD(list_expert_parameters(model), lr=3))
    for optimizer in optimizers:
        optimizer.step()
        delay()


def update_without_optimizer(model, delay):
    delay()
    for parameter in list_expert_parameters(model):
        if parameter.grad is not None:
            parameter.data -= 3 * parameter.grad
    model.zero_grad(set_to_none=False)


def update_with_zero_gradients(model, delay):
    """As in a process whose experts have received no rows. Weight decay changes them."""
    optimizer = torch.optim.AdamW(list_expert_parameters(model), lr=1, weight_decay=2)
    optimizer.zero_grad(set_to_none=False)
    delay()
    optimizer.step()


def test_search_for_optimizers_does_not_break_an_unfinished_tuple():
    from hulmesh._updates import collect_optimized_ids

    is_searching, is_tuple_finished = threading.Event(), threading.Event()

    class BlockingGroups(list):
        def __iter__(self):
            is_searching.set()
            is_tuple_finished.wait(60)
            return super().__iter__()

    def generate_search():
        yield pool.submit(collect_optimized_ids)
        assert is_searching.wait(60)

    parameter = torch.nn.UninitializedParameter()
    optimizer = torch.optim.AdamW([parameter])
    optimizer.param_groups = BlockingGroups(optimizer.param_groups)
    with ThreadPoolExecutor(1) as pool:
        try:
            (search,) = tuple(generate_search())
        finally:
            is_tuple_finished.set()
    assert id(parameter) in search.result()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize("clears_gradients", [False, True])
def test_evaluation_waits_for_the_copy_of_master_weights(clears_gradients, dtype, monkeypatch):
    monkeypatch.setattr("hulmesh._updates._UNCERTAIN_UPDATE_TIMEOUT", math.inf)

    def check_rank(rank, model, barrier):
        parameters = list_expert_parameters(model)
        pairs = [(each, each.detach().to(dtype, copy=True)) for each in parameters]
        optimizer = torch.optim.SGD([master for _, master in pairs], lr=3)
        run_backward(model, rank)
        for parameter, master in pairs:
            master.grad = None if parameter.grad is None else parameter.grad.to(dtype)
        if clears_gradients:
            model.zero_grad()
        optimizer.step()
        barrier()
        time.sleep(2 * rank)
        for parameter, master in pairs:
            parameter.data.copy_(master)
        actual = compute_logits(model.eval())
        barrier()
        assert_logits_are_close(actual, compute_logits(model))

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_evaluation_waits_for_a_manual_update_after_the_step_of_another_optimizer(monkeypatch):
    monkeypatch.setattr("hulmesh._updates._UNCERTAIN_UPDATE_TIMEOUT", math.inf)

    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        torch.optim.SGD(model.lm_head.parameters(), lr=0).step()
        barrier()
        update_without_optimizer(model, lambda: time.sleep(2 * rank))
        actual = compute_logits(model.eval())
        barrier()
        assert_logits_are_close(actual, compute_logits(model))

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


@pytest.mark.parametrize(
    "update_model",
    [
        update_with_two_optimizers,
        update_without_optimizer,
        update_with_zero_gradients,
    ],
)
def test_evaluation_of_one_rank_waits_for_the_update_of_the_other(update_model, monkeypatch):
    # Only the update ends the wait before half of the step's timeout.
    monkeypatch.setattr("hulmesh._updates._UNCERTAIN_UPDATE_TIMEOUT", math.inf)

    def wait_for_evaluation():
        has_optimizers.set()
        is_evaluating.wait(60)
        time.sleep(1)

    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        update_model(model, wait_for_evaluation if rank == 1 else lambda: None)
        if rank == 1:  # It stays in training mode.
            has_optimizers.set()
            barrier()
            update = model.expert_parallelism._update
            assert update._waited_seconds < update._timeout
            return
        has_optimizers.wait(60)  # The ranks are threads, so each sees the other's optimizer steps.
        is_evaluating.set()
        actual = compute_logits(model.eval())
        barrier()
        assert_logits_are_close(actual, compute_logits(model))

    is_evaluating, has_optimizers = threading.Event(), threading.Event()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_evaluation_waits_for_the_update_above_layers_in_evaluation_mode():
    def check_rank(rank, model, barrier):
        model.train().requires_grad_(False).model.layers[2].requires_grad_(True)
        model.model.layers[:2].eval()
        optimizer = torch.optim.SGD(list_expert_parameters(model), lr=30)
        model(make_prompt(rank), labels=make_prompt(rank)).loss.backward()
        if rank == 1:
            is_evaluating.wait(60)
            time.sleep(2)
        optimizer.step()
        is_evaluating.set()
        actual = compute_logits(model.eval())
        barrier()
        assert torch.equal(actual, compute_logits(model))

    is_evaluating = threading.Event()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


@pytest.mark.parametrize("kind", ["manual_update", "head_update", "autograd_grad", "accumulation"])
def test_evaluation_proceeds_after_a_backward_pass_without_an_optimizer_step(kind):
    def check_rank(rank, model, barrier):
        prompt, parameters = make_prompt(rank), list_expert_parameters(model)
        if kind == "head_update":
            parameters = model.lm_head.parameters()
        optimizer = None if kind == "manual_update" else torch.optim.SGD(parameters, lr=0)
        loss = model.train()(prompt, labels=prompt).loss
        if kind == "autograd_grad":
            torch.autograd.grad(loss, model.get_input_embeddings().weight)
        else:
            loss.backward()
        if kind == "head_update":
            optimizer.step()
        barrier()
        if rank == 0:
            assert_logits_are_close(compute_logits(model.eval()), expected)
        if kind == "accumulation":
            run_backward(model, rank)
            optimizer.step()
        barrier()
        update = model.expert_parallelism._update
        assert update._waited_seconds < update._timeout

    expected = compute_logits(create_model())
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_evaluation_is_refused_while_an_optimizer_step_is_overdue():
    def check_rank(rank, model, barrier):
        optimizer = torch.optim.SGD(list_expert_parameters(model), lr=3)
        run_backward(model, rank)
        if rank == 0:
            optimizer.step()
            for _ in range(2):
                with pytest.raises(hulmesh.TokensRefused):
                    compute_logits(model.eval())
        barrier()
        if rank == 1:
            optimizer.step()
        barrier()
        return compute_logits(model.eval())

    with start_model_cluster() as cluster:
        assert_logits_are_close(*run_model_ranks(cluster, check_rank, timeout=30))


@pytest.mark.xfail(strict=True, reason="a late manual update cannot be told from none (CN61)")
def test_evaluation_without_a_barrier_waits_for_a_late_manual_update():
    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        update_without_optimizer(model, lambda: rank == 0 or is_evaluated.wait(45))
        actual = compute_logits(model.eval())
        is_evaluated.set()
        barrier()
        assert_logits_are_close(actual, compute_logits(model))

    is_evaluated = threading.Event()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, timeout=120)


@pytest.mark.parametrize(
    "has_barrier", [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="CN83"))]
)
def test_evaluation_uses_the_restored_experts_of_all_processes(has_barrier):
    def check_rank(rank, model, barrier):
        if rank == 1 and not has_barrier:
            barrier()
        for (layer, expert), weights in model.expert_parallelism.get_expert_parameters().items():
            weights["down_proj"].data.copy_(get_plain_experts(saved, layer).down_proj[expert])
        if has_barrier:
            barrier()
        logits = compute_logits(model)
        if rank == 0 and not has_barrier:
            barrier()
        return logits

    saved = create_model().requires_grad_(False)
    for layer in range(3):
        get_plain_experts(saved, layer).down_proj.neg_()
    with start_model_cluster() as cluster:
        for logits in run_model_ranks(cluster, check_rank, model_id="restored"):
            assert_logits_are_close(logits, compute_logits(saved))


def test_evaluation_between_micro_batches_does_not_block_frozen_layers_in_evaluation_mode():
    def run_micro_batch(rank, model):
        model.train()
        for layer in model.model.layers[:-1]:
            layer.eval()
        model(make_prompt(rank), labels=make_prompt(rank)).loss.backward()

    def check_rank(rank, model, barrier):
        model.requires_grad_(False).model.layers[-1].requires_grad_(True)
        parameters = [each for each in list_expert_parameters(model) if each.requires_grad]
        optimizer = torch.optim.SGD(parameters, lr=1)
        run_micro_batch(rank, model)
        barrier()
        if rank == 0:
            assert_logits_are_close(compute_logits(model.eval()), expected)
        else:
            time.sleep(2)  # The evaluation waits for this rank's update meanwhile.
        run_micro_batch(rank, model)
        barrier()
        optimizer.step()

    expected = compute_logits(create_model())
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)
