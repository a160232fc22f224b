"""The passes of a parallelized model in training stay paired, or raise on all processes."""

import contextlib
import datetime
import os
import random
import threading

import pytest

import hulmesh
from python_support import wait_until
from torch_support import spawn_ranks, torch
from transformers_support import (
    assert_expert_gradients_are_plain,
    assert_logits_are_close,
    compute_logits,
    create_model,
    create_models,
    create_scaled_model,
    generate_tokens,
    get_plain_experts,
    list_expert_parameters,
    make_prompt,
    make_row,
    parallelize_rank,
    run_backward,
    run_model_ranks,
    run_next_iteration,
    run_training_pass,
    scale_experts,
    start_model_cluster,
    transformers,
)

LOCATIONS = ["caller", "model", "first_layer", "second_layer", "experts", "head", "backward"]


def raise_memory_error(*arguments):
    raise MemoryError


def raise_in_backward(module, arguments, output):
    output.register_hook(raise_memory_error)


def inject_error(model, location):
    """Returns the handle of a hook that raises MemoryError."""
    layers = model.model.layers
    if location is None:
        return contextlib.nullcontext()
    if location == "caller":
        raise MemoryError
    if location == "backward":
        return layers[1].register_forward_hook(raise_in_backward)
    modules = {
        "model": model,
        "first_layer": layers[0],
        "second_layer": layers[1],
        "experts": layers[1].mlp.experts.act_fn,
        "head": model.lm_head,
    }
    return modules[location].register_forward_pre_hook(raise_memory_error)


def set_experts_trainable(model, is_trainable):
    for parameter in list_expert_parameters(model):
        parameter.requires_grad_(is_trainable)


def create_plain_gradients():
    plain = create_model()
    for rank in range(2):
        run_backward(plain, rank)
    return plain


@pytest.mark.parametrize("seed", range(4))
def test_iterations_commit_on_all_processes_or_on_none(seed):  # CN63
    """Rank 2 has no expert. Odd seeds have a barrier between the iterations. Seeds above 1 call
    `forward` as PEFT does, and their first pass has no gradients."""

    def run_passes(model, rank, index, location, faulty_pass):
        loss = 0
        for pass_index in range(2):
            prompt = make_prompt(rank + index % 4 + pass_index)
            with (
                inject_error(model, location if pass_index == faulty_pass else None),
                torch.set_grad_enabled(seed < 2 or pass_index == 1),
            ):
                call_model = model if seed < 2 else model.forward
                loss = loss + call_model(prompt, labels=prompt, use_cache=False).loss
        loss.backward()

    def run_loop(rank, model, barrier, faults, first_index):
        gradients = {}
        for index in range(iteration_count):
            location, faulty_pass = faults.get((rank, index), (None, None))
            if location == "omitted":
                continue
            model.train().zero_grad()
            with contextlib.suppress(MemoryError, hulmesh.IterationFailed):
                with model.expert_parallelism.run_iteration(first_index + index):
                    run_passes(model, rank, index, location, faulty_pass)
                gradients[index] = [
                    each.grad for each in model.parameters() if each.grad is not None
                ]
            if seed % 2:
                barrier()
        return gradients

    def check_rank(rank, model, barrier):
        actual = run_loop(rank, model, barrier, faults, 0)
        expected = run_loop(rank, model, barrier, {}, iteration_count)
        for index, gradients in actual.items():
            assert all(torch.equal(*pair) for pair in zip(gradients, expected[index], strict=True))
        return sorted(actual)

    generator, iteration_count, faults = random.Random(seed), 16, {}
    locations = [each for each in LOCATIONS if seed < 2 or each != "model"]
    locations += [] if seed % 2 else ["omitted"]
    for location in locations + generator.sample(locations, 3):
        rank = generator.randrange(2 if location == "experts" else 3)
        faulty_pass = 1 if location == "backward" else generator.randrange(2)
        faults[rank, generator.randrange(iteration_count - 1)] = (location, faulty_pass)
    with start_model_cluster(3, make_row(range(4), range(4, 8), [])) as cluster:
        results = run_model_ranks(cluster, check_rank, create_models(3))
    assert results == [sorted(set(range(iteration_count)) - {index for _, index in faults})] * 3


@pytest.mark.parametrize("has_barrier", [False, True])
@pytest.mark.parametrize("location", LOCATIONS[1:])
def test_exception_outside_of_an_iteration_fails_later_passes_on_all(location, has_barrier):  # CN63
    def check_rank(rank, model, barrier):
        set_experts_trainable(model, False)
        barrier()
        for index in range(3):
            with (
                pytest.raises((hulmesh.Error, MemoryError)) as error,
                inject_error(model, location if (rank, index) == (1, 0) else None),
            ):
                run_training_pass(model, rank + index)
            # No hook sees an exception of the backward pass, so the others wait for the next pass.
            if has_barrier and (index > 1 or location != "backward"):
                barrier()
        error.match(r"run_iteration\(index\)")
        model.zero_grad()
        set_experts_trainable(model, True)
        with model.expert_parallelism.run_iteration(3):
            run_backward(model, rank)
        assert_expert_gradients_are_plain(model, plain)

    plain = create_plain_gradients()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_exception_that_is_caught_within_an_iteration_fails_it():
    def check_rank(rank, model, barrier):
        with (
            pytest.raises(hulmesh.Error),
            model.expert_parallelism.run_iteration(0),
            contextlib.suppress(MemoryError),
            inject_error(model, "head" if rank == 1 else None),
        ):
            compute_logits(model)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_batch_that_one_process_skips_beside_frozen_experts_raises_at_the_end():
    def check_rank(rank, model, barrier):
        set_experts_trainable(model, False)
        for _ in range(2):
            run_training_pass(model, rank)
        if rank == 0:
            with pytest.raises(hulmesh.Error, match="only some processes have begun a training"):
                run_training_pass(model, rank)
        model.expert_parallelism.close()

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_pass_that_trains_experts_outside_of_an_iteration_raises_on_all():  # CN63
    """Only rank 1 has a trainable expert."""

    def check_rank(rank, model, barrier):
        parameter = select_expert(model, rank)
        with pytest.raises(hulmesh.InvalidArgument, match=r"run_iteration\(index\)"):
            run_training_pass(model, rank)
        assert parameter is None or parameter.grad is None
        run_backward(model, rank)
        assert_selected_gradient_is_plain(parameter, plain)

    plain = create_plain_gradients()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_process_that_is_late_for_the_first_pass_shifts_no_batch():
    def check_rank(rank, model, barrier):
        barrier()
        if rank == 0:
            with pytest.raises(hulmesh.IterationFailed):
                run_training_pass(model, rank)
        barrier()
        with pytest.raises(hulmesh.Error, match="run_iteration"):
            run_training_pass(model, rank)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, timeout=10)


@pytest.mark.parametrize("is_joined", [True, False], ids=["join_passes", "exit"])
def test_uneven_evaluation_follows_a_late_manual_update(is_joined):  # CN61
    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        model.eval().zero_grad()
        if rank == 1:
            assert not is_evaluated.wait(2)
        scale_experts(model, -2)
        parallelism = model.expert_parallelism
        with parallelism.join_passes() if is_joined else parallelism:
            if rank == 0:
                assert_logits_are_close(compute_logits(model), expected)
                is_evaluated.set()
            if is_joined or rank == 0:
                generate_tokens(model, rank)
        if is_joined:
            run_backward(model, rank)

    expected, is_evaluated = compute_logits(create_scaled_model(-2)), threading.Event()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)
        assert cluster.get_status()["failed_step_count"] == 0


@pytest.mark.parametrize("peer_action", ["evaluate", "join_passes", "exit"])
def test_evaluation_follows_a_failed_iteration(peer_action):
    def check_rank(rank, model, barrier):
        parallelism = model.expert_parallelism
        with (
            pytest.raises(MemoryError if rank == 1 else hulmesh.IterationFailed),
            parallelism.run_iteration(7),
        ):
            run_backward(model, rank)
            if rank == 1:
                raise MemoryError
        with pytest.raises(hulmesh.Error, match=r"run_iteration\(index\)"):
            run_training_pass(model, rank)
        with parallelism.join_passes() if peer_action == "join_passes" else parallelism:
            if rank == 0 or peer_action == "evaluate":
                assert_logits_are_close(compute_logits(model.eval()), expected)

    expected = compute_logits(create_model())
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


@pytest.mark.parametrize("is_peer_training", [True, False])
def test_uneven_evaluation_without_a_join_names_it(is_peer_training):
    def check_rank(rank, model, barrier):
        set_experts_trainable(model, False)
        run_backward(model, rank)
        if rank == 0 or is_peer_training:
            with pytest.raises(hulmesh.Error, match=r"join_passes\(\)"):
                compute_logits(model.eval()) if rank == 0 else run_training_pass(model, rank)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, timeout=10)


@pytest.mark.parametrize("flags", [[False], [True], [False, True]])
def test_restarted_process_cannot_join_those_that_train(flags):  # CN113
    """`flags` has the `requires_grad` of rank 1's experts in each pass."""

    def check_rank(rank, model, barrier):
        for flag in flags:
            for parameter in list_expert_parameters(model):
                parameter.requires_grad_(flag and rank == 1)
            run_backward(model, rank)
        barrier()
        if rank == 1:
            model.expert_parallelism.close(wait=False)
            with pytest.raises(hulmesh.Error, match="restart all processes from a saved state"):
                parallelize_rank(restarted, cluster, 1, timeout=3)

    def check_next_launch(rank, model, barrier):
        assert_logits_are_close(compute_logits(model), expected)

    restarted, expected = create_model(), compute_logits(create_model())
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)
        run_model_ranks(cluster, check_next_launch)


def test_worker_with_the_initial_experts_serves_no_process_that_trains():
    def check_rank(rank, model, barrier):
        model_id = model.expert_parallelism._experts.weights.version.model_id
        run_backward(model, rank)
        barrier()
        if rank == 1:
            model.expert_parallelism.close(wait=False)
        barrier()
        if rank == 0:
            options = {"expert_fn": lambda layer, expert, rows: rows, "model_id": model_id}
            with cluster.connect([1], **options), pytest.raises(hulmesh.TokensRefused):
                compute_logits(model.eval())

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def select_expert(model, rank):
    """Returns the only trainable parameter of all processes, which rank 1 has, or None."""
    model.requires_grad_(False)
    experts = model.expert_parallelism.get_expert_parameters()
    return experts[0, 6]["down_proj"].requires_grad_(True) if rank == 1 else None


def assert_selected_gradient_is_plain(parameter, plain, pass_count=1):
    expected = pass_count * get_plain_experts(plain, 0).down_proj.grad[6].float()
    assert parameter is None or (parameter.grad - expected).norm() < 2**-5 * expected.norm()


@pytest.mark.parametrize("has_checkpoints", [False, True])
def test_selected_expert_costs_no_failed_step(has_checkpoints):
    def check_rank(rank, model, barrier):
        if has_checkpoints:
            model.gradient_checkpointing_enable({"use_reentrant": False})
            model.disable_input_require_grads()
        parameter = select_expert(model, rank)
        for _ in range(3):
            run_backward(model, rank)
        assert_selected_gradient_is_plain(parameter, plain, 3)
        assert cluster.get_status()["unhosted_experts"] == []

    plain = create_plain_gradients()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)
        assert cluster.get_status()["failed_step_count"] == 0


@pytest.mark.parametrize("use_reentrant", [False, True])
def test_checkpointed_pass_has_the_plain_gradients_after_an_evaluation(use_reentrant):
    def check_rank(rank, model, barrier):
        model.gradient_checkpointing_enable({"use_reentrant": use_reentrant})
        with run_next_iteration(model):
            loss = model.train()(make_prompt(rank), labels=make_prompt(rank)).loss
            compute_logits(model)
            loss.backward()
        assert_expert_gradients_are_plain(model, plain)

    plain = create_plain_gradients()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_training_resumes_after_the_restart_of_a_machine():
    def try_iteration(model, rank):
        model.zero_grad()
        with contextlib.suppress(hulmesh.Error):
            with model.expert_parallelism.run_iteration(1):
                run_backward(model, rank)
            return True

    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        barrier()
        if rank == 2:
            cluster.inject_fault("kill", machine=2)
        else:
            assert not try_iteration(model, rank)
        barrier()
        if rank == 2:
            cluster.inject_fault("restart", machine=2)
            wait_until(lambda: any(job["joining_ranks"] for job in cluster.get_status()["jobs"]))
        barrier()
        wait_until(lambda: try_iteration(model, rank))
        assert_expert_gradients_are_plain(model, plain)

    plain = create_plain_gradients()
    run_backward(plain, 2)
    with start_model_cluster(3, [*range(8), *[-1] * 4]) as cluster:
        run_model_ranks(cluster, check_rank, create_models(3))


@pytest.mark.parametrize("location", ["second_layer", "experts"])
def test_exception_within_the_layers_fails_one_lockstep_pass_on_all(location):
    def check_rank(rank, model, barrier):
        expected = compute_logits(model, rank)
        with (
            pytest.raises(MemoryError if rank == 1 else hulmesh.Error),
            inject_error(model, location if rank == 1 else None),
        ):
            compute_logits(model, rank)
        barrier()
        assert torch.equal(compute_logits(model, rank), expected)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, lockstep=True)


def test_process_that_repeats_a_lockstep_call_alone_fails_no_pass():
    def check_rank(rank, model, barrier):
        expected = compute_logits(model, rank)
        for _ in range(2 * rank):
            with pytest.raises(IndexError):
                model(torch.tensor([[model.config.vocab_size]]))
        assert torch.equal(compute_logits(model, rank), expected)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, lockstep=True)


def test_backward_through_an_expert_with_replicas_raises():
    def check_rank(rank, model, barrier):
        with pytest.raises(hulmesh.Error, match="expert 0 has 2 replicas"):
            run_training_pass(model, rank)
        with pytest.raises(hulmesh.Error, match="expert 0 has 2 replicas"):
            model.expert_parallelism.begin_training()

    with start_model_cluster(row=[*range(8)] * 2) as cluster:
        run_model_ranks(cluster, check_rank)


def run_ddp_rank(rank, state_dir, has_synchronization):
    from hulmesh.transformers import parallelize

    model = parallelize(create_model(), state_dir).train()
    timeout = datetime.timedelta(seconds=20 if has_synchronization else 1800)
    options = {"bucket_cap_mb": 0.01, "process_group": torch.distributed.new_group(timeout=timeout)}
    wrapper, committed = torch.nn.parallel.DistributedDataParallel(model, **options), []
    shared = [each for name, each in model.named_parameters() if ".local_experts." not in name]
    with model.expert_parallelism as parallelism:
        parallelism.begin_training(average_gradients=False)
        for index, location in enumerate([None, "caller", None, "second_layer", "backward", None]):
            model.zero_grad()
            with contextlib.suppress(MemoryError, hulmesh.IterationFailed):
                with (
                    parallelism.run_iteration(index),
                    contextlib.nullcontext() if has_synchronization else wrapper.no_sync(),
                    inject_error(model, location if rank == 1 else None),
                ):
                    wrapper(make_prompt(rank), labels=make_prompt(rank)).loss.backward()
                for parameter in shared:
                    torch.distributed.all_reduce(parameter.grad)
                committed.append(index)
    assert committed == [0, 2, 5]


def test_ddp_without_synchronization_in_the_block_resumes_after_failed_iterations():
    with start_model_cluster() as cluster:
        spawn_ranks(2, run_ddp_rank, cluster.state_dir, False)


@pytest.mark.xfail(reason="U14: it waits for the timeout of a collective", run=False)
def test_ddp_with_synchronization_in_the_block_resumes_after_failed_iterations():
    with start_model_cluster() as cluster:
        spawn_ranks(2, run_ddp_rank, cluster.state_dir, True)


def run_trainer_rank(rank, state_dir, output_directory):
    from hulmesh.transformers import parallelize

    os.environ.update(RANK=str(rank), LOCAL_RANK=str(rank), WORLD_SIZE="2", LOCAL_WORLD_SIZE="2")
    os.environ.update(MASTER_ADDR="127.0.0.1")
    model = parallelize(create_model(), state_dir)
    original = [each.detach().clone() for each in list_expert_parameters(model)]
    prompts = torch.randint(100, (10, 8), generator=torch.Generator().manual_seed(0))
    dataset = [{"input_ids": each, "labels": each} for each in prompts]
    arguments = transformers.TrainingArguments(
        output_directory,
        use_cpu=True,
        ddp_backend="gloo",
        save_strategy="no",
        max_grad_norm=0,
        per_device_train_batch_size=2,
        gradient_accumulation_steps=2,
        num_train_epochs=4,
        learning_rate=3e-3,
        eval_strategy="epoch",
        report_to=[],
        disable_tqdm=True,
    )
    with model.expert_parallelism:
        trainer = transformers.Trainer(
            model, arguments, train_dataset=dataset, eval_dataset=dataset
        )
        initial_loss = create_model()(prompts, labels=prompts).loss
        trainer.train()
        assert isinstance(trainer.model_wrapped, torch.nn.parallel.DistributedDataParallel)
        assert trainer.evaluate()["eval_loss"] < initial_loss - 1
        pairs = zip(original, list_expert_parameters(model), strict=True)
        assert all(0 < (new - old).norm() < 0.5 * old.norm() for old, new in pairs)


def test_trainer_with_ddp_trains_the_experts(tmp_path):
    pytest.importorskip("accelerate")
    with start_model_cluster() as cluster:
        spawn_ranks(2, run_trainer_rank, cluster.state_dir, tmp_path)
