"""PyTorch and its wrappers see exactly the experts that a parallelized model serves."""

import gc
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

import hulmesh
from python_support import wait_until
from torch_support import spawn_ranks, torch
from transformers_support import (
    assert_expert_gradients_are_plain,
    assert_logits_are_close,
    compute_logits,
    create_model,
    get_plain_experts,
    list_expert_parameters,
    make_prompt,
    parallelize_rank,
    run_backward,
    run_model_ranks,
    run_next_iteration,
    run_training_pass,
    start_model_cluster,
)


class LossModule(torch.nn.Module):
    """Changes the names of the parameters, as PEFT does."""

    def __init__(self, model):
        super().__init__()
        self.inner = model

    def forward(self, prompt):
        return self.inner(prompt, labels=prompt).loss


def check_wrappers(rank):
    from torch.distributed._composable import replicate
    from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard

    from hulmesh.transformers import parallelize

    plain = create_model()
    expected = compute_logits(plain, rank)
    for each in range(2):
        run_backward(plain, each)
    for wrap_module in (torch.nn.parallel.DistributedDataParallel, replicate):
        model = parallelize(create_model())
        with model.expert_parallelism:
            wrapper = wrap_module(LossModule(model).train())
            model.expert_parallelism.begin_training(average_gradients=False)
            with run_next_iteration(model):
                wrapper(make_prompt(rank)).backward()
            assert_expert_gradients_are_plain(model, plain)
            error = 2 * model.lm_head.weight.grad - plain.lm_head.weight.grad
            assert error.norm() < 2**-5 * plain.lm_head.weight.grad.norm()
            assert_logits_are_close(compute_logits(model.eval(), rank), expected)

    mesh = torch.distributed.init_device_mesh("cpu", (2,))
    for shard_model in (
        lambda model: fully_shard(model, mesh=mesh),
        lambda model: FullyShardedDataParallel(model, device_id=torch.device("cpu")),
    ):
        model = parallelize(create_model())
        with model.expert_parallelism, pytest.raises(hulmesh.InvalidArgument, match="sharded"):
            shard_model(model)
    with pytest.raises(hulmesh.InvalidArgument, match="sharded"):
        parallelize(fully_shard(create_model(), mesh=mesh))

    model = parallelize(create_model())
    with model.expert_parallelism:
        fully_shard(model, mesh=mesh, ignored_params=set(list_expert_parameters(model)))
        assert_logits_are_close(compute_logits(model, rank), expected)


def test_replicating_wrappers_leave_the_experts_alone_and_sharding_ones_are_rejected():
    spawn_ranks(2, check_wrappers)


def check_fsdp_after_drain(rank, checkpoint, ignores_modules):
    from torch.distributed.fsdp import FullyShardedDataParallel

    from hulmesh.transformers import parallelize

    model = parallelize(checkpoint)
    with model.expert_parallelism as parallelism:
        options = {"device_id": torch.device("cpu"), "use_orig_params": True}
        modules = [layer.mlp.experts for layer in model.model.layers]
        wrapper = FullyShardedDataParallel(
            model,
            ignored_states=modules if ignores_modules else list_expert_parameters(model),
            **options,
        )
        compute_logits(wrapper, rank)
        torch.distributed.barrier()
        if rank == 1:
            parallelism.client.apply_placement([[*range(8), *[-1] * 8]])
            wait_until(lambda: not parallelism.get_expert_parameters())
        torch.distributed.barrier()
        parallelism.begin_training(requires_grad=True, average_gradients=False)
        with run_next_iteration(model):
            run_training_pass(wrapper, rank)
        plain = create_model()
        for each in range(2):
            run_backward(plain, each)
        assert_expert_gradients_are_plain(model, plain)


@pytest.mark.parametrize("ignores_modules", [False, True])
def test_ignored_parameters_of_fsdp_do_not_prevent_training_after_a_move(tmp_path, ignores_modules):
    create_model().save_pretrained(tmp_path)
    spawn_ranks(2, check_fsdp_after_drain, tmp_path, ignores_modules)


def check_distributed_optimizers(rank):
    from torch.distributed.algorithms.model_averaging.averagers import PeriodicModelAverager
    from torch.distributed.optim import PostLocalSGDOptimizer, ZeroRedundancyOptimizer

    from hulmesh.transformers import parallelize

    model = parallelize(create_model())
    with model.expert_parallelism:
        run_backward(model, rank)
        experts = list_expert_parameters(model)
        expected = [each.clone() for each in experts]
        for optimizer in (
            ZeroRedundancyOptimizer(model.parameters(), torch.optim.SGD, lr=0),
            PostLocalSGDOptimizer(torch.optim.SGD(experts, lr=0), PeriodicModelAverager(2)),
        ):
            with pytest.raises(hulmesh.InvalidArgument, match=type(optimizer).__name__):
                optimizer.step()
        others = [each for name, each in model.named_parameters() if "local_experts" not in name]
        ZeroRedundancyOptimizer(others, torch.optim.SGD, lr=1).step()
        torch.optim.SGD(experts, lr=0).step()
        assert all(map(torch.equal, experts, expected))


def test_optimizers_that_synchronize_parameters_reject_the_experts():
    spawn_ranks(2, check_distributed_optimizers)


def test_frozen_parameter_of_the_experts_leaves_the_others_trainable():
    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        assert_expert_gradients_are_plain(model, plain, ["down_proj"])
        experts = model.expert_parallelism.get_expert_parameters().values()
        assert not any(weights["gate_up_proj"].requires_grad for weights in experts)

    plain, *models = (create_model() for _ in range(3))
    for rank, model in enumerate(models):
        run_backward(plain, rank)
        for layer in range(3):
            get_plain_experts(model, layer).gate_up_proj.requires_grad_(False)
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, models)


def create_model_with_only_trainable_experts():
    """In the first layer, all tokens choose two experts of rank 0."""
    model = create_model().requires_grad_(False)
    for layer in range(3):
        get_plain_experts(model, layer).requires_grad_(True)

    def choose_experts(module, arguments):
        return arguments[0], torch.tensor([0, 1]).expand_as(arguments[1]), arguments[2]

    get_plain_experts(model, 0).register_forward_pre_hook(choose_experts)
    return model


def test_experts_alone_train_although_a_rank_receives_no_row():
    def check_rank(rank, model, barrier):
        run_backward(model, rank)
        assert_expert_gradients_are_plain(model, plain)

    plain, *models = (create_model_with_only_trainable_experts() for _ in range(3))
    for rank in range(2):
        run_backward(plain, rank)
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, models)


@pytest.mark.parametrize("has_input_gradient", [True, False])
@pytest.mark.parametrize("trains_head", [False, True])
def test_selected_expert_trains_although_a_process_has_no_trainable_one(
    trains_head, has_input_gradient
):
    def check_rank(rank, model, barrier):
        model.requires_grad_(False).lm_head.requires_grad_(trains_head)
        if has_input_gradient:
            model.enable_input_require_grads()
        if rank == 1:
            parameter = model.expert_parallelism.get_expert_parameters()[1, 6]["down_proj"]
            parameter.requires_grad_(True)
        run_backward(model, rank)
        if rank == 1:
            assert (parameter.grad - expected).norm() < 2**-5 * expected.norm()

    plain = create_model()
    for rank in range(2):
        run_backward(plain, rank)
    expected = get_plain_experts(plain, 1).down_proj.grad[6].float()
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, timeout=20)


def test_experts_train_if_the_inputs_of_only_one_process_need_a_gradient():
    def run_pass(model, rank):
        prompt = make_prompt(rank)
        embeddings = model.get_input_embeddings()(prompt).requires_grad_(rank == 0)
        with run_next_iteration(model):
            model.train()(inputs_embeds=embeddings, labels=prompt).loss.backward()

    def check_rank(rank, model, barrier):
        run_pass(model, rank)
        assert_expert_gradients_are_plain(model, plain)

    plain, *models = (create_model_with_only_trainable_experts() for _ in range(3))
    for rank in range(2):
        run_pass(plain, rank)
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, models)


@pytest.mark.parametrize("evaluated_layers", [(0, 1), (1,)])
def test_last_layer_accumulates_gradients_above_layers_in_evaluation_mode(evaluated_layers):
    def run_pass(model, rank):
        model.train().requires_grad_(False).model.layers[2].requires_grad_(True)
        for layer in evaluated_layers:
            model.model.layers[layer].eval()
        with run_next_iteration(model):
            model(make_prompt(rank), labels=make_prompt(rank)).loss.backward()

    def check_rank(rank, model, barrier):
        optimizer = torch.optim.SGD(list_expert_parameters(model), lr=0)
        for _ in range(2):
            run_pass(model, rank)
        for (layer, expert), weights in model.expert_parallelism.get_expert_parameters().items():
            if layer == 2:
                expected = get_plain_experts(plain, 2).down_proj.grad[expert].float()
                actual = 0 if weights["down_proj"].grad is None else weights["down_proj"].grad
                assert (expected - actual).norm() <= 2**-5 * expected.norm()
        barrier()
        optimizer.step()

    plain = create_model()
    for rank in (0, 1) * 2:
        run_pass(plain, rank)
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


def test_process_that_is_late_for_two_passes_sees_both_failures():
    def check_rank(rank, model, barrier):
        run_iteration = model.expert_parallelism.run_iteration
        model.expert_parallelism.begin_training()
        if rank == 1:
            barrier()
        for index in range(2):
            with pytest.raises(hulmesh.IterationFailed), run_iteration(index):
                run_backward(model, rank)
        if rank == 0:
            barrier()
        with run_iteration(2):
            run_backward(model, rank)
        assert_expert_gradients_are_plain(model, plain)

    plain = create_model()
    for rank in range(2):
        run_backward(plain, rank)
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank, timeout=15)


@pytest.mark.parametrize("flags", [{"row": [*range(8)] * 2}, {"rebalance_slots": 8}], ids=str)
def test_head_alone_trains_with_replicas_or_a_rebalancer(tmp_path, flags):
    def check_rank(rank, model, barrier):
        model.requires_grad_(False).lm_head.requires_grad_(True)
        run_training_pass(model, rank)
        assert model.lm_head.weight.grad.any()
        with pytest.raises(hulmesh.Error, match=r"2 replicas|--rebalance-slots"):
            run_training_pass(model.requires_grad_(True), rank)

    create_model().save_pretrained(tmp_path)
    with start_model_cluster(**flags) as cluster:
        run_model_ranks(cluster, check_rank, checkpoint=tmp_path)


def test_experts_are_served_during_a_conversion_of_their_dtype():
    def check_rank(rank, model, barrier):
        if rank == 1:  # The state of `float()` after it has converted this layer.
            get_plain_experts(model, 0).float()
        barrier()
        if rank == 0:
            assert_logits_are_close(compute_logits(model), expected)

    expected = compute_logits(create_model())
    with start_model_cluster() as cluster:
        run_model_ranks(cluster, check_rank)


@pytest.fixture
def cluster():
    with start_model_cluster(1) as cluster:
        yield cluster


def test_backward_in_evaluation_mode_raises_if_only_the_experts_and_the_head_train(cluster):
    model = parallelize_rank(create_model_with_only_trainable_experts(), cluster, 0, 1)
    model.lm_head.requires_grad_(True)
    with model.expert_parallelism, pytest.raises(hulmesh.Error, match="evaluation mode"):
        model(make_prompt(0)).logits.sum().backward()


def test_deepspeed_is_rejected(cluster):
    """This is the engine's last use of the modules before it broadcasts their parameters."""
    model = parallelize_rank(create_model(), cluster, 0, 1)
    with model.expert_parallelism, pytest.raises(hulmesh.InvalidArgument, match="DeepSpeed"):
        for module in model.modules():
            if hasattr(module, "set_deepspeed_parallelism"):
                module.set_deepspeed_parallelism(False)


def test_assigned_parameters_are_served(cluster):
    other = parallelize_rank(create_model(seed=1), cluster, 0, 1)
    other.expert_parallelism.close()
    model = parallelize_rank(create_model(), cluster, 0, 1)
    with model.expert_parallelism:
        model.load_state_dict(other.state_dict(), assign=True)
        assert_logits_are_close(compute_logits(model), compute_logits(create_model(seed=1)))


@pytest.mark.parametrize("name", ["lora_A.default.weight", "down_proj"])
def test_state_for_the_original_experts_is_rejected_before_anything_loads(cluster, name):
    model = parallelize_rank(create_model(), cluster, 0, 1)
    with model.expert_parallelism:
        state = {
            "inner.model.embed_tokens.weight": torch.zeros(100, 64),
            f"inner.model.layers.1.mlp.experts.{name}": torch.zeros(8, 64, 32),
        }
        with pytest.raises(hulmesh.InvalidArgument, match=f"experts.{name} cannot be loaded"):
            LossModule(model).load_state_dict(state, strict=False)
        assert_logits_are_close(compute_logits(model), compute_logits(create_model()))


@pytest.mark.parametrize("is_training", [False, True])
def test_functional_call_with_the_original_experts_raises(cluster, is_training):
    model, tokens = parallelize_rank(create_model(), cluster, 0, 1), torch.tensor([[1, 2, 3]])
    with model.expert_parallelism:
        state = {"model.layers.1.mlp.experts.down_proj": torch.zeros(8, 64, 32)}
        with pytest.raises(hulmesh.InvalidArgument, match=r"experts\.down_proj was assigned"):
            torch.func.functional_call(model.train(is_training), state, tokens)
        output = torch.func.functional_call(model.eval(), model.state_dict(), tokens)
        assert_logits_are_close(output.logits, create_model()(tokens).logits)


def test_tangent_of_an_expert_parameter_raises(cluster):
    model, forward_ad = parallelize_rank(create_model(), cluster, 0, 1), torch.autograd.forward_ad
    name = "model.layers.1.mlp.experts.local_experts.0.down_proj"
    with model.expert_parallelism, torch.no_grad(), forward_ad.dual_level():
        parameter = model.get_parameter(name)
        state = {name: forward_ad.make_dual(parameter, torch.ones_like(parameter))}
        with pytest.raises(hulmesh.InvalidArgument, match="forward-mode differentiation"):
            torch.func.functional_call(model, state, torch.tensor([[1, 2, 3]]))
        assert_logits_are_close(compute_logits(model), compute_logits(create_model()))


def test_adapter_on_the_experts_is_rejected_unless_it_was_merged(cluster):
    """PEFT lists its adapters in `peft_config`, and only warns about a target that is absent."""
    model, expected = create_model(), compute_logits(create_model())
    model.peft_config = {"merged": SimpleNamespace(target_parameters=["down_proj"])}
    with parallelize_rank(model, cluster, 0, 1).expert_parallelism:
        model.peft_config["router"] = SimpleNamespace(target_parameters=["mlp.gate.weight"])
        model.peft_config["attention"] = SimpleNamespace(target_parameters=None)
        assert_logits_are_close(compute_logits(model), expected)
        model.peft_config["late"] = SimpleNamespace(target_parameters=["mlp.experts.gate_up_proj"])
        with pytest.raises(hulmesh.InvalidArgument, match="adapter 'late' targets"):
            compute_logits(model)


def test_optimizer_from_before_parallelize_raises_until_it_has_the_experts():
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    with start_model_cluster(1) as cluster:
        parallelize_rank(model, cluster, 0, 1)
        with model.expert_parallelism:
            run_backward(model, 0)
            parameters = [each for each in model.parameters() if each.grad is not None]
            expected_values = [each.detach() - each.grad for each in parameters]
            with pytest.raises(hulmesh.Error, match="optimizer was created before parallelize"):
                optimizer.step()
            optimizer.add_param_group({"params": list_expert_parameters(model)})
            optimizer.step()
            assert all(map(torch.equal, parameters, expected_values))


def test_optimizer_from_before_parallelize_may_train_beside_frozen_experts():
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    with start_model_cluster(1) as cluster:
        parallelize_rank(model, cluster, 0, 1)
        with model.expert_parallelism:
            for parameter in list_expert_parameters(model):
                parameter.requires_grad_(False)
            run_backward(model, 0)
            weight = model.lm_head.weight
            expected_weight = weight.detach() - weight.grad
            optimizer.step()
            assert torch.equal(weight, expected_weight)


def test_parallelize_accepts_an_optimizer_wrapper_without_step_hooks():
    from torch.distributed.optim import PostLocalSGDOptimizer

    model = create_model()
    optimizer = PostLocalSGDOptimizer(torch.optim.SGD(model.parameters(), lr=1), averager=None)
    with start_model_cluster(1) as cluster:
        parallelize_rank(model, cluster, 0, 1)
        with model.expert_parallelism:
            run_backward(model, 0)
            with pytest.raises(hulmesh.Error, match="optimizer was created before parallelize"):
                optimizer.step()


def test_optimizer_from_before_parallelize_is_checked_with_a_closure_and_after_gc_freeze():
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    with start_model_cluster(1) as cluster:
        parallelize_rank(model, cluster, 0, 1)
        with model.expert_parallelism:
            with pytest.raises(hulmesh.Error, match="optimizer was created before parallelize"):
                optimizer.step(lambda: run_backward(model, 0))
            optimizer.add_param_group({"params": list_expert_parameters(model)})
            gc.freeze()
            try:
                optimizer.step()
            finally:
                gc.unfreeze()


def test_search_for_optimizers_does_not_break_an_unfinished_tuple():
    from hulmesh.transformers._stale_optimizers import collect_optimized_ids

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
