"""No caller has an alias of a served expert. These tests use a GPU if there is one."""

import contextlib
import copy
import io
import pickle

import numpy as np
import pytest

import hulmesh
from torch_support import spawn_ranks, torch
from transformers_support import (
    EXPERT_NAME,
    apply_row,
    assert_expert_gradients_are_plain,
    assert_logits_are_close,
    compute_logits,
    create_model,
    create_scaled_model,
    define_checkpoint_fixture,
    get_plain_experts,
    make_prompt,
    make_row,
    parallelize_rank,
    run_model_ranks,
    scale_experts,
    start_model_cluster,
)

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
save_checkpoint = define_checkpoint_fixture()


@pytest.fixture(scope="module")
def cluster():
    with start_model_cluster(1) as cluster:
        yield cluster


@pytest.fixture
def model(cluster):
    model = parallelize_rank(create_model(), cluster, 0, 1, device=DEVICE)
    with model.expert_parallelism:
        yield model


def compute_device_logits(model):
    with torch.no_grad():
        return model(make_prompt(0).to(model.device)).logits.float().cpu()


def step_optimizer(parameter, **options):
    parameter.grad = torch.ones_like(parameter)
    torch.optim.AdamW([parameter], lr=1, **options).step()


# `p` is a parameter, and `old` an entry of a state_dict from before any update.
WRITES = [
    "p.zero_()",
    "p.data.zero_()",
    "p.data[1:-1] = 0",
    "p.data = torch.zeros_like(p)",
    "p.detach().view(-1)[5:900].zero_()",
    "p.data.T.chunk(2)[1].zero_()",
    "p.to(p.dtype).cpu().contiguous().reshape(-1).zero_()",
    "torch.as_tensor(p).zero_()",
    "torch.nn.Parameter(p.detach()).data.zero_()",
    "old.zero_()",
    "old.unbind()[3].fill_(9)",
    "with torch.inference_mode(): old.reshape(-1).zero_()",
    "with torch.inference_mode(): p.to(p.dtype).zero_()",
    "p.mul_(p.new_tensor(0.5))",  # CN400
    "p.add_(p.new(p.shape).fill_(1))",
    "p.mul_(torch.zeros_like(p, device='meta'))",
    "torch.mul(p, 0, out=p.data)",
    "torch._foreach_zero_([p])",
    "torch.nn.init.normal_(p)",
    "step_optimizer(p, fused=True)",
    "step_optimizer(p, foreach=True)",
    "torch.nn.utils.vector_to_parameters(p.new_zeros(p.numel()), [p])",
    "torch.compile(lambda t: t.zero_(), backend='aot_eager')(p.data)",
    "p.detach().numpy()[:] = 0",
    "np.asarray(old)[:] = 0",
    "old.view(torch.int16).numpy()[:] = 0",
    "torch.from_dlpack(old).zero_()",
    "p.untyped_storage().fill_(0)",
    "p.new_empty(0).set_(old).zero_()",
    "p.set_(torch.zeros_like(p))",
    "old.as_subclass(torch.Tensor).zero_()",
    "copy.copy(old).zero_()",
    "model.load_state_dict({EXPERT_NAME: torch.zeros_like(p)}, strict=False, assign=True)",
    "model.model.load_state_dict({EXPERT_NAME[6:]: torch.zeros_like(p)}, strict=False)",
    "setattr(module, 'down_proj', torch.nn.Parameter(torch.zeros_like(p)))",
    "torch.func.functional_call(model, {EXPERT_NAME: p * 0}, make_prompt(0).to(p.device))",
    "module.half()",
    "weights['down_proj'] = torch.zeros_like(p)",
    "p.data = p.data.float() * 0",
    "torch.asarray(old).zero_()",
    "torch.Tensor.numpy(old)[:] = 0",
    "torch.Tensor.untyped_storage(old).fill_(0)",
    "torch.from_dlpack(torch.utils.dlpack.to_dlpack(old)).zero_()",
    "other = torch.empty_like(p); other.data = old; other.zero_()",
    "torch.vmap(lambda t: t.zero_())(old)",
    "old.view(torch.uint8).zero_()",
    "torch.nn.functional.embedding(old.new_ones(1).long(), old, max_norm=0.01)",
    "torch.nn.functional.batch_norm(old.new_ones(4, 32), old[0], old[1], training=True)",
    "torch.utils.swap_tensors(p, torch.nn.Parameter(torch.zeros_like(p)))",
]


@pytest.mark.parametrize("statement", WRITES)
def test_write_raises_outside_of_an_update_and_is_never_lost_within_one(model, statement):
    def try_write(context):
        """Returns whether the statement has raised, and whether the served weights have changed."""
        try:
            with context, torch.no_grad():
                exec(statement, globals() | {"np": np, "copy": copy} | values)
        except Exception:
            is_rejected = True
        else:
            is_rejected = False
        served = parallelism._experts.store.served[0, 0]["down_proj"]
        return is_rejected, not torch.equal(served, original)

    parallelism, module = model.expert_parallelism, model.get_submodule(EXPERT_NAME[:-10])
    values = {"model": model, "module": module, "p": module.down_proj}
    values["old"] = model.state_dict()[EXPERT_NAME]
    values["weights"] = parallelism.get_expert_parameters()[0, 0]
    original, version = values["old"].clone(), parallelism.get_version()
    is_rejected, is_changed = try_write(contextlib.nullcontext())
    if statement.startswith("model.load_state_dict"):  # It is an update.
        assert (is_rejected, is_changed) == (False, True)
    else:
        assert (is_rejected, is_changed) == (True, False)
        is_rejected, is_changed = try_write(parallelism.update_experts())
        assert is_rejected != is_changed
    assert is_changed == (parallelism.get_version() != version)


def test_errors_name_the_upgrade_step(model):
    parameter, expected = model.get_parameter(EXPERT_NAME), compute_device_logits(model)
    with pytest.raises(hulmesh.InvalidArgument, match=r"update_experts\(\)"):
        parameter.data.zero_()
    with pytest.raises(hulmesh.InvalidArgument, match=r"clone\(\)"):
        parameter.detach().numpy()
    with pytest.raises(hulmesh.InvalidArgument, match=r"pass dtype=torch\.float16"):
        model.half()
    assert {each.dtype for each in model.parameters()} == {torch.bfloat16}
    assert torch.equal(compute_device_logits(model), expected)


def test_write_may_read_another_view_of_its_parameter(model):  # CN703
    parameter = model.get_parameter(EXPERT_NAME)
    original = parameter.detach().clone()
    with model.expert_parallelism.update_experts():
        parameter.data.add_(parameter.data, alpha=-0.5)
        torch.mul(parameter.data, 4, out=parameter.data)
    assert torch.equal(parameter, 2 * original)


@pytest.mark.parametrize(
    "statement",
    [
        "torch._foreach_add_([p.data, q.data], [q.data, p.data])",
        "torch._foreach_copy_([p.data, q.data], [q.data, p.data])",
        "torch._foreach_lerp_([p.data, q.data], [q.data, p.data], 0.25)",
        "torch._foreach_add_([p.data[0], p.data[1]], [p.data[1], p.data[0]])",
    ],
)
def test_operator_reads_its_own_earlier_writes(model, statement):  # CN1160
    experts = model.expert_parallelism.get_expert_parameters()
    handles = {"p": experts[0, 0]["down_proj"], "q": experts[0, 1]["down_proj"]}
    expected = {name: each.detach().clone() for name, each in handles.items()}
    exec(statement, {"torch": torch, **expected})
    with model.expert_parallelism.update_experts():
        exec(statement, {"torch": torch, **handles})
    assert all(torch.equal(each, expected[name]) for name, each in handles.items())


def test_factory_methods_return_tensors_with_values(model):  # CN400
    parameter = model.get_parameter(EXPERT_NAME)
    for tensor in (parameter.new_tensor([2]), parameter.new([2]), parameter.new_full([1], 2)):
        assert (tensor.dtype, tensor.device) == (parameter.dtype, parameter.device)
        assert tensor.tolist() == [2]


@pytest.mark.parametrize(
    "expression",
    [
        "getattr(view, 'const_data_ptr', view.data_ptr)()",
        "torch._neg_view(view)",
        "torch.view_as_complex(view.view(torch.float32).view(-1, 2)).conj()",
        "torch.zeros_like(view).map_(view, max)",
    ],
)
def test_read_that_a_handle_cannot_represent_raises(model, expression):  # CN700
    with pytest.raises(hulmesh.InvalidArgument, match=r"clone\(\)"):
        eval(expression, globals() | {"view": model.get_parameter(EXPERT_NAME).data})


@pytest.mark.parametrize("method", ["data", "assign", "assign_in_training"])
def test_assignment_leaves_earlier_views_unchanged(model, method):  # CN403
    def assign_state(state):
        with parallelism.update_experts():
            if method != "data":
                model.load_state_dict(state, assign=True)
            for name, parameter in model.named_parameters() if method == "data" else ():
                parameter.data = state[name]

    parallelism, backup = model.expert_parallelism, model.state_dict()
    expected, original = compute_device_logits(model), backup[EXPERT_NAME].clone()
    if method == "assign_in_training":
        parallelism.begin_training()
    assign_state({name: -each for name, each in backup.items()})
    assert torch.equal(backup[EXPERT_NAME], original)
    assert torch.equal(model.get_parameter(EXPERT_NAME), -original)
    assign_state(backup)
    assert torch.equal(compute_device_logits(model), expected)


def test_write_that_would_miss_the_parameter_raises(model):  # CN403
    parameter = model.get_parameter(EXPERT_NAME)
    view = parameter.data
    with model.expert_parallelism.update_experts():
        with pytest.raises(hulmesh.InvalidArgument, match=r"use copy_\(\)"):
            view.data = -view
        parameter.data = -view
        with pytest.raises(hulmesh.InvalidArgument, match="take a new view"):
            view.zero_()
    assert view.any() and torch.equal(parameter, -view)


def test_handle_cannot_become_the_data_of_another_tensor(model):
    """A read of that tensor would dereference a null pointer."""
    parameter = model.get_parameter(EXPERT_NAME)
    other = torch.nn.Parameter(torch.zeros_like(parameter))
    with pytest.raises(RuntimeError, match="incompatible tensor type"):
        other.data = parameter.data
    assert not other.any()


def test_reads_and_copies_have_the_values(model, tmp_path):
    parameter, file = model.get_parameter(EXPERT_NAME), io.BytesIO()
    expected = get_plain_experts(create_model(), 0).down_proj[0].detach().to(DEVICE)
    assert (parameter.device, parameter.is_cuda) == (expected.device, expected.is_cuda)
    assert not parameter.is_meta and isinstance(parameter, torch.nn.Parameter)
    assert torch.equal(parameter.T[3:7] @ expected, expected.T[3:7] @ expected)
    assert parameter.tolist() == expected.tolist()
    torch.save([model.state_dict(), model.expert_parallelism.get_expert_parameters()], file)
    state, experts = torch.load(io.BytesIO(file.getvalue()))
    assert torch.equal(state[EXPERT_NAME], expected)
    assert torch.equal(experts[0, 0]["down_proj"], expected)
    model.save_pretrained(tmp_path)
    assert (tmp_path / "model.safetensors").exists()


def test_local_experts_can_be_copied_and_pickled(model):
    experts = get_plain_experts(model, 1).local_experts
    for duplicate in (copy.deepcopy(experts), pickle.loads(pickle.dumps(experts))):
        for name, tensor in duplicate.state_dict().items():
            assert torch.equal(tensor, experts.state_dict()[name])
        assert {each.dtype for each in duplicate.half().parameters()} == {torch.float16}
    assert {each.dtype for each in experts.parameters()} == {torch.bfloat16}
    replica = experts._replicate_for_data_parallel()
    assert list(map(id, replica.parameters())) == list(map(id, experts.parameters()))


def test_conversion_to_a_wider_dtype_or_another_device_keeps_the_parameters(model):
    parameter, expected = model.get_parameter(EXPERT_NAME), compute_device_logits(model)
    old_entry = parameter.detach()
    for device in ("cpu", DEVICE):
        assert_logits_are_close(compute_device_logits(model.to(device).float()), expected)
        assert model.get_parameter(EXPERT_NAME) is parameter
        assert (parameter.dtype, parameter.device.type) == (torch.float32, device)
    with pytest.raises(hulmesh.InvalidArgument, match="converted"):
        old_entry.clone()
    scale_experts(model, -2)
    assert_logits_are_close(compute_device_logits(model), compute_logits(create_scaled_model(-2)))


def test_update_includes_the_writes_of_another_stream(model):
    with model.expert_parallelism.update_experts(), contextlib.ExitStack() as stream:
        if DEVICE == "cuda":
            stream.enter_context(torch.cuda.stream(torch.cuda.Stream()))
        for _ in range(2):  # The second round follows the staging of all experts.
            scale_experts(model, -1.5)
            if DEVICE == "cuda":
                torch.cuda._sleep(10**9)
        scale_experts(model, -1)
    expected = compute_logits(create_scaled_model(-2.25))
    assert_logits_are_close(compute_device_logits(model), expected)


def test_updated_experts_move_and_train_on_the_device(checkpoint, tmp_path):
    def check_rank(rank, model, barrier):
        with torch.inference_mode():
            scale_experts(model, -2)
        if rank == 0:
            apply_row(cluster, make_row(range(6), [6, 7]))
        barrier()
        assert_logits_are_close(compute_device_logits(model), expected)
        model.expert_parallelism.begin_training(requires_grad=True)
        prompt = make_prompt(rank).to(DEVICE)
        with model.expert_parallelism.run_iteration(0):
            model.train()(prompt, labels=prompt).loss.backward()
        assert {each.device.type for each in model.parameters()} == {DEVICE}
        assert_expert_gradients_are_plain(model, plain)
        with model.eval().expert_parallelism.join_passes():
            if rank == 0:
                assert_logits_are_close(compute_device_logits(model), expected)

    plain = create_scaled_model(-2).to(DEVICE)
    expected = compute_device_logits(plain)
    for prompt in (make_prompt(rank).to(DEVICE) for rank in range(2)):
        plain.train()(prompt, labels=prompt).loss.backward()
    options = {"checkpoint": checkpoint, "version_directory": tmp_path / "versions"}
    with start_model_cluster(row=make_row(range(4), range(4, 8))) as cluster:
        run_model_ranks(cluster, check_rank, device=DEVICE, **options)


def test_training_keeps_the_identity_attributes_and_hooks_of_the_parameters(model):
    optimizer, hook_calls = torch.optim.SGD(model.parameters(), lr=0.5), []
    parameter, prompt = model.get_parameter(EXPERT_NAME), make_prompt(0).to(DEVICE)
    old_entry, original = parameter.detach(), parameter.detach().clone()
    parameter.group_name = "experts"
    parameter.register_hook(hook_calls.append)
    parameter.register_post_accumulate_grad_hook(hook_calls.append)
    model.train()(prompt, labels=prompt).loss.backward()
    optimizer.step()
    assert type(parameter) is torch.nn.Parameter and parameter.group_name == "experts"
    assert torch.equal(old_entry, parameter) and not torch.equal(parameter, original)
    assert len(hook_calls) == 2


def test_training_begins_once_no_view_holds_a_handle(model):
    views = [model.get_parameter(EXPERT_NAME)[index] for index in range(2)]
    with pytest.raises(hulmesh.InvalidArgument, match=r"begin_training\(\) before"):
        model.expert_parallelism.begin_training()
    views.clear()
    model.expert_parallelism.begin_training()
    assert set(map(type, model.parameters())) == {torch.nn.Parameter}


def test_gradient_of_a_term_from_before_the_first_training_pass_is_not_lost(model):
    penalty = model.get_parameter(EXPERT_NAME).sum()
    loss = model.train()(make_prompt(0).to(DEVICE)).logits.sum() + penalty
    with pytest.raises(hulmesh.InvalidArgument, match=r"begin_training\(\) first"):
        loss.backward()


def run_broadcast_rank(rank, state_dir):
    from hulmesh.transformers import parallelize

    distributed, model = torch.distributed, parallelize(create_model(), state_dir)
    source = torch.full((64, 32), 3, dtype=torch.bfloat16)
    with model.expert_parallelism as parallelism:
        weight = model.get_parameter(EXPERT_NAME).data if rank == 0 else source
        for index, is_awaited in enumerate((False, True)):
            original = weight.clone()
            with parallelism.update_experts(index):
                if rank == 0 or is_awaited:
                    work = distributed.broadcast(weight, 1, async_op=True)
                if is_awaited:
                    work.wait()
            if not is_awaited:
                work.wait() if rank == 0 else distributed.broadcast(source, 1)
            assert torch.equal(weight, source if is_awaited else original)
        if rank == 0:
            with pytest.raises(hulmesh.InvalidArgument, match="update_experts"):
                distributed.broadcast(weight, 1)


def test_broadcast_changes_the_weights_only_within_an_update():
    with start_model_cluster() as cluster:
        spawn_ranks(2, run_broadcast_rank, cluster.state_dir)
