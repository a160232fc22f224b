"""Averaging, clipping and loss scaling give several processes the plain model's gradients."""

import os
from contextlib import nullcontext

import pytest

import hulmesh
from torch_support import spawn_ranks, torch
from transformers_support import (
    assert_expert_gradients_are_plain,
    create_model,
    list_expert_parameters,
    make_prompt,
    run_backward,
    run_model_ranks,
    run_next_iteration,
    run_training_pass,
    start_model_cluster,
    transformers,
)

clip_grad_norm_ = torch.nn.utils.clip_grad_norm_  # A name that is bound before training begins.


def parallelize_model(**options):
    from hulmesh.transformers import parallelize

    return parallelize(create_model(), **options).train()


def compute_mean_gradients():
    plain = create_model().train()
    for prompt in map(make_prompt, range(2)):
        (plain(prompt, labels=prompt).loss / 2).backward()
    return plain


def assert_processes_agree(tensor):
    tensors = [torch.empty_like(tensor) for _ in range(2)]
    torch.distributed.all_gather(tensors, tensor.detach())
    assert torch.equal(*tensors)


def check_averaging(rank, model, plain):  # CN407
    wrapper = torch.nn.parallel.DistributedDataParallel(model)
    with (
        pytest.raises(hulmesh.InvalidArgument, match="average_gradients"),
        run_next_iteration(model),
    ):
        run_training_pass(wrapper, rank)
    assert all(each.grad is None for each in model.parameters())
    model.expert_parallelism.begin_training(average_gradients=True)
    for _ in range(2):
        model.zero_grad()
        with run_next_iteration(model):
            run_training_pass(wrapper, rank)
        assert_expert_gradients_are_plain(model, plain)


def check_clipping(rank, model, plain):  # CN406
    experts = [each for each in list_expert_parameters(model) if each.grad is not None]
    with pytest.raises(hulmesh.InvalidArgument, match="experts or none"):
        clip_grad_norm_(experts[rank:], 0.01)
    local_norm = clip_grad_norm_(model.parameters(), torch.inf)
    with pytest.raises(hulmesh.InvalidArgument, match="total_norm differs"):
        torch.nn.utils.clip_grads_with_norm_(model.parameters(), 0.01, local_norm.float() + rank)
    assert_expert_gradients_are_plain(model, plain)
    for norm_type, max_norm in ((2, 0.1), (torch.inf, 0.001)):
        norm = clip_grad_norm_(model.parameters(), max_norm, norm_type)
        gradients = torch.cat([each.grad.flatten().float() for each in plain.parameters()])
        assert max_norm < norm == pytest.approx(gradients.norm(norm_type).item(), rel=0.01)
        for each in plain.parameters():
            each.grad *= max_norm / norm
        assert_processes_agree(norm)
        assert_processes_agree(model.lm_head.weight.grad)
        assert_expert_gradients_are_plain(model, plain)


def check_loss_scaling(rank, model):  # CN534
    model.float()
    for is_fused in (False, True):
        optimizer = torch.optim.SGD(model.parameters(), lr=1, fused=is_fused)
        scaler, original = torch.amp.GradScaler("cpu", 4.0), model.lm_head.weight.clone()
        for has_overflow in (True, False):
            scaler.scale(torch.ones(1))
            for each in model.parameters():
                each.grad = torch.ones_like(each)
            list_expert_parameters(model)[0].grad.fill_(torch.inf if has_overflow and rank else 1)
            scaler.step(optimizer)
            scaler.update()
            assert scaler.get_scale() == 2
            assert torch.equal(model.lm_head.weight, original) == has_overflow


def check_unrelated_module(rank, model):  # CN591
    probe, scaler = torch.nn.Linear(4, 1, bias=False), torch.amp.GradScaler("cpu")
    if rank == 0:
        scaler.scale(probe(torch.ones(4)).sum()).backward()
        scaler.unscale_(torch.optim.SGD(probe.parameters()))
        assert clip_grad_norm_(probe.parameters(), 1) == 2
    assert_processes_agree(torch.ones(8))
    model.requires_grad_(False)
    with pytest.raises(hulmesh.InvalidArgument, match="trains no expert"):
        clip_grad_norm_(probe.parameters(), 1)


def check_gradients(rank):
    model, plain = parallelize_model(), compute_mean_gradients()
    with model.expert_parallelism:
        check_averaging(rank, model, plain)
        check_clipping(rank, model, plain)
        check_loss_scaling(rank, model)
        check_unrelated_module(rank, model)


def test_processes_average_clip_and_skip_steps_as_the_plain_model_does():
    spawn_ranks(2, check_gradients)


def check_wrappers(rank):
    from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard

    from hulmesh.transformers import parallelize

    model = parallelize_model(group=torch.distributed.new_subgroups(1)[0])
    with model.expert_parallelism:  # CN531
        wrapper = torch.nn.parallel.DistributedDataParallel(model)
        with pytest.raises(hulmesh.InvalidArgument, match="copies of an expert would diverge"):
            run_training_pass(wrapper, rank)

    wrapper = torch.nn.parallel.DistributedDataParallel(create_model().train())
    model = parallelize(wrapper.module)
    with model.expert_parallelism as parallelism:  # CN592
        parallelism.begin_training(requires_grad=True)
        with (
            pytest.raises(hulmesh.InvalidArgument, match="call parallelize first"),
            run_next_iteration(model),
        ):
            run_training_pass(wrapper, rank)

    model = parallelize_model()
    with model.expert_parallelism as parallelism:  # CN720
        options = {"device_id": torch.device("cpu"), "use_orig_params": True}
        experts = list_expert_parameters(model)
        wrapper = FullyShardedDataParallel(model, ignored_states=experts, **options)
        parallelism.begin_training(average_gradients=True)
        with run_next_iteration(model):
            run_training_pass(wrapper, rank)
        with pytest.raises(hulmesh.InvalidArgument, match="FSDP's gradient norm"):
            wrapper.clip_grad_norm_(0.01)
        assert_expert_gradients_are_plain(model, compute_mean_gradients())
        parallelism._gradients.averages = None
        with pytest.raises(hulmesh.InvalidArgument, match="are sums"), run_next_iteration(model):
            run_training_pass(wrapper, rank)

    model, plain = parallelize_model(), compute_mean_gradients()
    with model.expert_parallelism as parallelism:  # CN720
        parallelism.begin_training(average_gradients=True)
        mesh = torch.distributed.init_device_mesh("cpu", (2,))
        fully_shard(model, mesh=mesh, ignored_params=set(list_expert_parameters(model)))
        run_backward(model, rank)
        expected = clip_grad_norm_(plain.parameters(), 0.1).item()
        assert clip_grad_norm_(model.parameters(), 0.1) == pytest.approx(expected, rel=0.01)
        assert_expert_gradients_are_plain(model, plain)


def test_wrappers_raise_where_the_processes_would_diverge():
    spawn_ranks(2, check_wrappers)


def check_sharded_subgroups(rank):
    from torch.distributed.fsdp import FullyShardedDataParallel, ShardingStrategy, fully_shard

    mesh = torch.distributed.init_device_mesh("cpu", (2, 1), mesh_dim_names=("run", "shard"))
    mesh = mesh["shard"]

    def wrap_model(model, **options):
        options = {"device_id": torch.device("cpu"), "process_group": mesh.get_group()} | options
        experts = list_expert_parameters(model)
        return FullyShardedDataParallel(model, ignored_states=experts, **options)

    def wrap_hybrid_model(model):  # CN1163
        strategy, groups = ShardingStrategy.HYBRID_SHARD, (mesh.get_group(), mesh.get_group())
        return wrap_model(model, sharding_strategy=strategy, process_group=groups)

    def shard_model(model):
        return fully_shard(model, mesh=mesh, ignored_params=set(list_expert_parameters(model)))

    for apply_fsdp in (wrap_model, wrap_hybrid_model, shard_model):
        for group in (mesh.get_group(), None):
            model = parallelize_model(group=group)
            with model.expert_parallelism as parallelism:
                parallelism.begin_training(average_gradients=True)
                wrapper = apply_fsdp(model)
                rejection = pytest.raises(hulmesh.InvalidArgument, match=rf"over ranks \[{rank}\]")
                with rejection if group is None else nullcontext(), run_next_iteration(model):
                    run_training_pass(wrapper, rank)


def test_fsdp_must_have_the_group_of_parallelize_instead_of_the_world():  # CN599
    spawn_ranks(2, check_sharded_subgroups)


def check_trainer(rank, output_directory):
    os.environ.update(RANK=str(rank), LOCAL_RANK=str(rank), WORLD_SIZE="2", LOCAL_WORLD_SIZE="2")
    os.environ.update(MASTER_ADDR="127.0.0.1")
    model, plain = parallelize_model(), create_model().train()
    prompts = torch.randint(100, (4, 8), generator=torch.Generator().manual_seed(0))
    plain(prompts, labels=prompts).loss.backward()
    assert clip_grad_norm_(plain.float().parameters(), 1) > 1

    class GradientCheck(transformers.TrainerCallback):
        def on_pre_optimizer_step(self, *arguments, **options):
            assert_processes_agree(model.lm_head.weight.grad)
            assert_expert_gradients_are_plain(model, plain)
            experts = list_expert_parameters(model)  # CN590
            gradients = [each.grad for each in experts if each.grad is not None]
            assert clip_grad_norm_(experts, torch.inf) == torch.nn.utils.get_total_norm(gradients)
            torch.save(model.state_dict(), output_directory / f"rank-{rank}.pt")

    arguments = transformers.TrainingArguments(
        output_directory,
        use_cpu=True,
        ddp_backend="gloo",
        save_strategy="no",
        per_device_train_batch_size=2,
        max_steps=1,
        report_to=[],
        disable_tqdm=True,
    )
    dataset = [{"input_ids": each, "labels": each} for each in prompts]
    with model.expert_parallelism:
        callbacks = [GradientCheck()]
        transformers.Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train()


def test_trainer_with_its_defaults_computes_the_plain_gradients(tmp_path):  # CN406, CN407
    pytest.importorskip("accelerate")
    spawn_ranks(2, check_trainer, tmp_path)
    assert len(list(tmp_path.glob("rank-*.pt"))) == 2


def test_clipping_without_a_process_group_raises():
    def check_thread(rank, model, barrier):
        run_backward(model, rank)
        with pytest.raises(hulmesh.InvalidArgument, match=r"initialize torch\.distributed"):
            clip_grad_norm_(model.parameters(), 0.01)

    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_thread)


def test_averaging_does_not_divide_the_gradient_of_a_penalty():  # CN1162
    def compute_penalty(model):
        weights = (each for name, each in model.named_parameters() if "experts" in name)
        return sum(each.float().square().sum() for each in weights) / 8

    def check_thread(rank, model, barrier):
        model.expert_parallelism.begin_training(average_gradients=True)
        with run_next_iteration(model):
            prompt = make_prompt(rank)
            (model.train()(prompt, labels=prompt).loss + compute_penalty(model)).backward()
        assert_expert_gradients_are_plain(model, plain)

    plain = compute_mean_gradients()
    compute_penalty(plain).backward()  # The mean of the processes' equal penalties.
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_thread)
