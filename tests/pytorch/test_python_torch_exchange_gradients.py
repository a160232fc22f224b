"""`backward` gives exactly the requested gradients of the returned outputs, or raises."""

import contextlib
import threading
import time
from unittest import mock

import numpy as np
import pytest

import hulmesh
from python_support import run_script, start_small_cluster, wait_until
from torch_support import run_thread_ranks, torch

EXPERT_COUNT, HIDDEN_SIZE = 4, 32


@pytest.fixture(scope="module")
def cluster():
    flags = {"experts": EXPERT_COUNT, "top_k": 2, "hidden": HIDDEN_SIZE, "expert_mode": "client"}
    with start_small_cluster("2x1x1", placement=[range(EXPERT_COUNT)], **flags) as cluster:
        yield cluster


class Experts(torch.nn.Module):
    def __init__(self):
        super().__init__()
        shape = (EXPERT_COUNT, HIDDEN_SIZE, HIDDEN_SIZE)
        self.weights = torch.nn.Parameter(
            torch.randn(shape, generator=torch.Generator().manual_seed(0)) / 6
        )

    def forward(self, layer, expert, rows):
        return torch.tanh(rows.float() @ self.weights[expert]).bfloat16()

    def run_layer(self, x, ids, weights):
        outputs = torch.einsum("th,tkho->tko", x.float(), self.weights[ids]).tanh()
        return (outputs * weights[..., None]).sum(dim=1)


def make_batch(seed=0, requires_grad=False):
    generator = torch.Generator().manual_seed(seed)
    weights, ids = torch.rand(20, EXPERT_COUNT, generator=generator).topk(2)
    x = torch.randn(20, HIDDEN_SIZE, generator=generator).bfloat16()
    return x.requires_grad_(requires_grad), ids, weights


def compute_plain_gradients():
    """Returns those of x and of the experts."""
    experts, batch = Experts(), make_batch(requires_grad=True)
    return torch.autograd.grad(experts.run_layer(*batch).sum(), [batch[0], experts.weights])


def assert_is_close(actual, expected):
    assert (actual.float() - expected).norm() < 2**-6 * expected.float().norm()


def connect_worker(cluster, function, ranks=None, **options):
    return cluster.connect(ranks, expert_fn=function, tensors=True, model_id="test", **options)


@pytest.mark.filterwarnings("ignore:.*torch.jit.trace")
@pytest.mark.parametrize("kind", ["eager", "script", "compile", "checkpoint"])
def test_experts_get_their_gradient_if_the_inputs_are_frozen(cluster, kind):
    experts = Experts()
    function = torch.compile(experts, backend="aot_eager") if kind == "compile" else experts
    if kind == "script":
        script = torch.jit.trace(
            experts, (torch.tensor(0), torch.tensor(0), make_batch()[0]), check_trace=False
        )

        def function(layer, expert, rows):
            return script(torch.tensor(layer), torch.tensor(expert), rows)

    with connect_worker(cluster, function) as client:

        def run_layer(*batch):
            return client.exchange({0: batch})[0].output

        if kind == "checkpoint":
            output = torch.utils.checkpoint.checkpoint(
                run_layer, *make_batch(), use_reentrant=False
            )
        else:
            output = run_layer(*make_batch())
        output.sum().backward()
    assert_is_close(experts.weights.grad, compute_plain_gradients()[1])


def test_experts_that_are_compiled_as_one_graph_get_their_gradient(cluster):
    torch.compiler.reset()
    experts = Experts()
    function = torch.compile(experts, backend="aot_eager", fullgraph=True, dynamic=True)
    with connect_worker(cluster, function) as client:
        client.exchange({0: make_batch()})[0].output.sum().backward()
    assert_is_close(experts.weights.grad, compute_plain_gradients()[1])


@pytest.mark.parametrize("change", ["assign", "adapter"])
def test_parameters_that_are_added_after_an_exchange_get_their_gradient(cluster, change):
    def run_expert(layer, expert, rows):
        return modules[-1](layer, expert, rows)

    modules = [Experts().requires_grad_(False)]
    with connect_worker(cluster, run_expert) as client:
        client.exchange({0: make_batch()})
        if change == "assign":
            modules[0].load_state_dict(Experts().state_dict(), assign=True)
        else:
            modules.append(Experts())
        modules[-1].requires_grad_(True)
        client.exchange({0: make_batch()})[0].output.sum().backward()
    assert_is_close(modules[-1].weights.grad, compute_plain_gradients()[1])


def test_experts_that_arrive_with_a_placement_get_their_gradient():
    def run_expert(layer, expert, rows):
        return modules[expert](layer, expert, rows)

    modules = [Experts().requires_grad_(expert == 3) for expert in range(EXPERT_COUNT)]
    flags = {"experts": EXPERT_COUNT, "top_k": 2, "hidden": HIDDEN_SIZE, "expert_mode": "client"}
    with (
        start_small_cluster("2x1x1", placement=[range(EXPERT_COUNT)], **flags) as cluster,
        connect_worker(cluster, run_expert, [0]) as client,
    ):
        client.exchange({})
        client.apply_placement([[0, 1, 2, 3, -1, -1, -1, -1]])
        client.exchange({0: make_batch()})[0].output.sum().backward()
    assert_is_close(modules[3].weights.grad[3], compute_plain_gradients()[1][3])


def test_submit_does_not_wait_for_the_expert_function(cluster):
    def run_expert(layer, expert, rows):
        assert is_submitted.wait(30)
        return experts(layer, expert, rows)

    experts, is_submitted = Experts(), threading.Event()
    with connect_worker(cluster, run_expert) as client:
        step = client.submit({0: make_batch()})
        is_submitted.set()
        step.result()[0].output.sum().backward()
    assert_is_close(experts.weights.grad, compute_plain_gradients()[1])


@pytest.mark.parametrize(
    "has_gradients",
    [False, pytest.param(True, marks=pytest.mark.xfail(reason="the trace needs a slot (CN71)"))],
)
def test_result_of_a_finished_step_does_not_wait_for_a_later_one(cluster, has_gradients):
    def run_expert(layer, expert, rows):
        if is_finished.is_set() and not is_running.is_set():
            is_running.set()
            was_read.append(is_read.wait(10))
        return rows

    is_finished, is_running, is_read = (threading.Event() for _ in range(3))
    was_read = []
    with connect_worker(cluster, run_expert) as client, torch.set_grad_enabled(has_gradients):
        step = client.submit({0: make_batch()})
        while not step.done():
            time.sleep(0.01)
        is_finished.set()
        client.submit({0: make_batch()})
        assert is_running.wait(60)
        step.result(timeout=0)
        is_read.set()
    assert was_read == [True]


def test_result_of_a_finished_step_does_not_wait_for_queued_expert_calls(cluster):
    def run_expert(layer, expert, rows):
        if is_finished.is_set():
            call_kinds.append("step" if rows.any() else "trace")
            if len(call_kinds) == 1:
                wait_until(lambda: client._worker._call_slots._cond._waiters)
        return rows

    is_finished = threading.Event()
    with connect_worker(cluster, run_expert) as client:
        for _ in range(10):
            is_finished.clear()
            call_kinds, step = [], client.submit({0: make_batch()})
            wait_until(step.done)
            is_finished.set()
            client.submit({0: make_batch()})
            wait_until(call_kinds.copy)
            step.result()
            client.synchronize()
            assert call_kinds[: EXPERT_COUNT + 2] == ["step", *["trace"] * EXPERT_COUNT, "step"]


def test_reused_output_is_copied_before_another_call_can_begin(cluster):
    @contextlib.contextmanager
    def reserve_and_overwrite(timeout):
        """Emulates a search for parameters that gets the slot as soon as it is free."""
        with reserve_call(timeout):
            yield
        buffer.zero_()

    def run_expert(layer, expert, rows):
        return buffer[: len(rows)].copy_(experts(layer, expert, rows))

    experts, batch = Experts(), make_batch()
    buffer = torch.empty_like(batch[0])
    with connect_worker(cluster, run_expert) as client, torch.no_grad():
        reserve_call = client._worker.reserve_call
        client._worker.reserve_call = reserve_and_overwrite
        assert_is_close(client.exchange({0: batch})[0].output, experts.run_layer(*batch))


def test_function_that_reuses_its_output_without_gradients_is_not_random(cluster):
    def run_expert(layer, expert, rows):
        output = experts(layer, expert, rows)
        return output if torch.is_grad_enabled() else buffer[: len(rows)].copy_(output)

    experts, batch = Experts(), make_batch()
    buffer = torch.empty_like(batch[0])
    with connect_worker(cluster, run_expert) as client:
        client.exchange({0: batch})[0].output.sum().backward()
    assert_is_close(experts.weights.grad, compute_plain_gradients()[1])


def test_expert_function_that_uses_numpy_is_not_recorded(cluster):
    def run_expert(layer, expert, rows):
        return torch.from_numpy(rows.float().numpy()).bfloat16()

    with connect_worker(cluster, run_expert) as client:
        assert not client.exchange({0: make_batch()})[0].output.requires_grad


def test_frozen_experts_are_not_recorded_until_they_are_trainable(cluster):
    experts = Experts().requires_grad_(False)
    with connect_worker(cluster, experts) as client:
        assert not client.exchange({0: make_batch()})[0].output.requires_grad
        experts.requires_grad_(True)
        client.exchange({0: make_batch()})[0].output.sum().backward()
    assert_is_close(experts.weights.grad, compute_plain_gradients()[1])


def test_experts_that_disable_gradients_are_not_recorded(cluster):
    with connect_worker(cluster, torch.no_grad()(Experts().forward)) as client:
        assert not client.exchange({0: make_batch()})[0].output.requires_grad


def test_backward_raises_for_trainable_experts_of_fp8_rows(cluster):
    experts = Experts()

    def run_expert(layer, expert, rows):
        return experts(layer, expert, rows[0].float() * rows[1])

    x, ids, weights = make_batch()
    with connect_worker(cluster, run_expert) as client:
        result = client.exchange(
            {0: ((x.to(torch.float8_e4m3fn), torch.ones(20, 1)), ids, weights)}
        )
        with pytest.raises(hulmesh.Error, match="FP8"):
            result[0].output.sum().backward()


def test_selected_gradients_leave_the_others_alone(cluster):
    experts, batch = Experts(), make_batch(requires_grad=True)
    expected = compute_plain_gradients()
    with connect_worker(cluster, experts) as client:
        loss = client.exchange({0: batch})[0].output.sum()
        for tensor, gradient in zip((batch[0], experts.weights), expected, strict=True):
            assert_is_close(torch.autograd.grad(loss, tensor, retain_graph=True)[0], gradient)
        assert experts.weights.grad is None and batch[0].grad is None
        loss.backward(inputs=[experts.weights], retain_graph=True)
        assert batch[0].grad is None
        loss.backward()
    assert_is_close(experts.weights.grad, 2 * expected[1])
    assert_is_close(batch[0].grad, expected[0])


@pytest.mark.parametrize("selects_rows", [True, False])
def test_selected_parameter_with_hooks_gets_its_gradient(cluster, selects_rows):
    experts, batch, hook = Experts(), make_batch(requires_grad=True), mock.Mock(return_value=None)
    experts.weights.register_hook(lambda gradient: 2 * gradient)
    experts.weights.register_post_accumulate_grad_hook(hook)
    with connect_worker(cluster, experts) as client:
        loss = client.exchange({0: batch})[0].output.sum()
        loss.backward(inputs=[batch[0]], retain_graph=True)
        assert experts.weights.grad is None
        loss.backward(inputs=[experts.weights, *batch[:selects_rows]], retain_graph=True)
        assert_is_close(experts.weights.grad, 2 * compute_plain_gradients()[1])
        assert hook.call_count == 1
        experts.zero_grad()
        gradients = torch.autograd.grad(loss, [experts.weights, *batch[:selects_rows]])
    assert_is_close(gradients[0], 2 * compute_plain_gradients()[1])
    assert experts.weights.grad is None and hook.call_count == 1


def test_post_accumulate_hook_of_a_selected_parameter_runs_in_each_iteration(cluster):
    experts, hook = Experts(), mock.Mock(return_value=None)
    experts.weights.register_post_accumulate_grad_hook(hook)
    with connect_worker(cluster, experts) as client:
        for _ in range(3):
            # The previous `loss` keeps the parameter's autograd node alive.
            loss = client.exchange({0: make_batch()})[0].output.sum()
            loss.backward(inputs=[experts.weights])
    assert hook.call_count == 3
    assert_is_close(experts.weights.grad, 3 * compute_plain_gradients()[1])


def test_hooks_of_a_parameter_also_get_its_gradient_from_outside_the_exchange(cluster):
    experts, hook = Experts(), mock.Mock(return_value=None)
    experts.weights.register_hook(lambda gradient: 2 * gradient)
    experts.weights.register_post_accumulate_grad_hook(hook)
    with connect_worker(cluster, experts) as client:
        client.exchange({0: make_batch()})[0].output.sum().backward()
        assert hook.call_count == 1
        (client.exchange({0: make_batch()})[0].output.sum() + experts.weights.sum()).backward()
    assert hook.call_count == 3
    assert_is_close(experts.weights.grad, 4 * compute_plain_gradients()[1] + 2)


@pytest.mark.filterwarnings("ignore:.*modified in place")
@pytest.mark.parametrize("kind", ["clamp", "max_norm"])
def test_expert_that_writes_its_parameter_trains_with_two_micro_batches(cluster, kind):
    def run_expert(layer, expert, rows):
        if kind == "clamp":
            biases.detach().clamp_(-4, 4)
        indexes, max_norm = rows.argmax(dim=1), 1.0 if kind == "max_norm" else None
        bias = torch.nn.functional.embedding(indexes, biases, max_norm=max_norm)
        return (2 * rows + bias).bfloat16()

    biases = torch.ones(HIDDEN_SIZE, HIDDEN_SIZE, requires_grad=True)
    x = torch.eye(HIDDEN_SIZE, dtype=torch.bfloat16)[:2].requires_grad_()
    batches = [(rows, torch.tensor([[0, -1]]), torch.ones(1, 2)) for rows in x.split(1)]
    with connect_worker(cluster, run_expert) as client:
        sum(client.exchange({0: batch})[0].output.sum() for batch in batches).backward()
    assert (x.grad == 2).all()
    assert biases.grad.mean(dim=1).tolist() == [1, 1] + [0] * (HIDDEN_SIZE - 2)


@pytest.mark.filterwarnings("error:.*modified in place")
def test_hook_updates_a_parameter_that_has_a_slice_for_each_layer(cluster):
    def apply_update(parameter):
        parameter.detach().sub_(parameter.grad / 4)
        parameter.grad = None

    weights = torch.full((2, HIDDEN_SIZE), 2.0, requires_grad=True)
    hook = mock.Mock(side_effect=apply_update)
    weights.register_post_accumulate_grad_hook(hook)
    rows = x = torch.ones(1, HIDDEN_SIZE, dtype=torch.bfloat16, requires_grad=True)
    routing = torch.tensor([[0, -1]]), torch.ones(1, 2)
    with connect_worker(cluster, lambda layer, _, rows: rows * weights[layer].bfloat16()) as client:
        for layer in range(2):
            rows = client.exchange({0: (rows, *routing)}, layer)[0].output
        rows.sum().backward()
    assert (x.grad == 4).all()
    assert (weights == 1.5).all()
    assert hook.call_count == 1


def test_backward_warns_after_a_write_to_a_parameter(cluster):
    weight = torch.ones(HIDDEN_SIZE, requires_grad=True)
    with connect_worker(cluster, lambda layer, _, rows: rows * weight.bfloat16()) as client:
        loss = client.exchange({0: make_batch(requires_grad=True)})[0].output.sum()
        weight.detach().mul_(2)
        with pytest.warns(RuntimeWarning, match="modified in place"):
            loss.backward()


@pytest.mark.filterwarnings("ignore:.*modified in place")
@pytest.mark.xfail(reason="CN92: it only warns", raises=pytest.fail.Exception, strict=True)
def test_backward_raises_after_a_write_to_a_parameter(cluster):
    experts, batch = Experts(), make_batch(requires_grad=True)
    with connect_worker(cluster, experts) as client:
        loss = client.exchange({0: batch})[0].output.sum()
        experts.weights.detach().mul_(2)
        with pytest.raises(hulmesh.Error, match="modified in place"):
            loss.backward()
        experts.weights.detach().div_(2)
        client.exchange({0: batch})[0].output.sum().backward()
    assert_is_close(batch[0].grad, compute_plain_gradients()[0])


@pytest.mark.filterwarnings("ignore:.*torch.jit.trace")
@pytest.mark.parametrize("tracer", ["jit", "make_fx", "pre_dispatch"])
def test_trace_of_an_exchange_raises(cluster, tracer):
    def run_layer(*batch):
        return batch[0] + client.exchange({0: batch})[0].output

    make_fx = pytest.importorskip("torch.fx.experimental.proxy_tensor").make_fx
    trace_layer = make_fx(run_layer, pre_dispatch=tracer == "pre_dispatch")
    experts, batch = Experts(), make_batch()
    with connect_worker(cluster, experts) as client, torch.no_grad():
        with pytest.raises(hulmesh.InvalidArgument, match="as constants"):
            torch.jit.trace(run_layer, batch) if tracer == "jit" else trace_layer(*batch)
        assert_is_close(run_layer(*batch), batch[0] + experts.run_layer(*batch))


def test_pre_dispatch_trace_permits_the_exchange_of_another_thread(cluster):
    def run_other_thread(rows):
        results.extend(run_thread_ranks(1, lambda rank, comm: client.exchange({0: batch})[0]))
        return -rows

    make_fx = pytest.importorskip("torch.fx.experimental.proxy_tensor").make_fx
    experts, batch, results = Experts(), make_batch(), []
    with connect_worker(cluster, experts) as client:
        make_fx(run_other_thread, pre_dispatch=True)(torch.ones(1))
    assert_is_close(results[0].output, experts.run_layer(*batch))


def test_numpy_exchange_succeeds_while_another_thread_imports_torch():
    script = """
import threading
import numpy as np
batch = np.full((1, 64), 0x3F80, np.uint16), np.array([[0, 4]]), np.ones((1, 2), np.float32)
with hulmesh.connect(sys.argv[1], [0]) as client:
    expected = client.exchange({0: batch})[0].output
    assert "torch" not in sys.modules
    thread = threading.Thread(target=__import__, args=("torch",))
    thread.start()
    while thread.is_alive():
        assert np.array_equal(client.exchange({0: batch})[0].output, expected)
print("torch" in sys.modules)
"""
    with start_small_cluster("2x1x1", top_k=2, hidden=64) as cluster:
        process = run_script(script, cluster.state_dir, timeout=200)
    assert process.stdout == "True\n"


def test_result_with_gradients_needs_no_quorum_of_etcd():
    flags = {"experts": EXPERT_COUNT, "top_k": 2, "hidden": HIDDEN_SIZE, "expert_mode": "client"}
    flags |= {"placement": [range(EXPERT_COUNT)], "allow_faults": True}
    experts = Experts()
    with (
        start_small_cluster("2x2x1", **flags) as cluster,
        connect_worker(cluster, experts) as client,
    ):
        step = client.submit({0: make_batch()})
        client.synchronize()
        for member in range(2):
            cluster.inject_fault("pause", etcd_member=member)
        output = step.result()[0].output
        for member in range(2):
            cluster.inject_fault("resume", etcd_member=member)
        # After a timeout of the search for parameters, they would be no inputs of `output`.
        (gradient,) = torch.autograd.grad(output.sum(), experts.weights)
    assert_is_close(gradient, compute_plain_gradients()[1])


def test_second_derivative_raises(cluster):
    x, ids, weights = make_batch(requires_grad=True)
    with connect_worker(cluster, Experts()) as client:
        loss = (x + client.exchange({0: (x, ids, weights)})[0].output).square().sum()
        with pytest.raises(hulmesh.Error, match="no second derivative"):
            (gradient,) = torch.autograd.grad(loss, x, create_graph=True)
            torch.autograd.grad(gradient.square().sum(), x)


@pytest.mark.parametrize("index", [0, 2], ids=["x", "topk_weights"])
@pytest.mark.parametrize("stride", [1, 2])
def test_forward_mode_differentiation_raises(cluster, index, stride):
    forward_ad, batch = torch.autograd.forward_ad, [each[::stride] for each in make_batch()]
    with connect_worker(cluster, Experts()) as client, torch.no_grad(), forward_ad.dual_level():
        batch[index] = forward_ad.make_dual(batch[index], torch.ones_like(batch[index]))
        with pytest.raises(hulmesh.InvalidArgument, match="forward-mode differentiation"):
            client.exchange({0: batch})
        batch[index] = batch[index].detach()
        assert_is_close(client.exchange({0: batch})[0].output, Experts().run_layer(*batch))


def test_hook_of_an_expert_applies_once(cluster):
    experts, hook = Experts(), mock.Mock(side_effect=lambda gradient: 3 * gradient)
    experts.weights.register_hook(hook)
    with connect_worker(cluster, experts) as client:
        client.exchange({0: make_batch()})[0].output.sum().backward()
    assert_is_close(experts.weights.grad, 3 * compute_plain_gradients()[1])
    assert hook.call_count == 1


@pytest.mark.parametrize("generator", [None, torch.Generator()])
def test_backward_through_random_experts_raises(cluster, generator):
    def run_expert(layer, expert, rows):
        return rows * (torch.rand(rows.shape, generator=generator) > 0.1)

    with connect_worker(cluster, run_expert) as client:
        output = client.exchange({0: make_batch(requires_grad=True)})[0].output
        with pytest.raises(hulmesh.Error, match="is random"):
            output.sum().backward()


@pytest.mark.parametrize(
    ("scale", "generator"),
    [(0.0, None), (2**-8, None), (0.0, torch.Generator()), (2**-8, torch.Generator())],
)
@pytest.mark.parametrize("is_compiled", [False, True])
def test_backward_through_dropout_of_a_small_adapter_raises(cluster, scale, generator, is_compiled):
    def run_expert(layer, expert, rows):
        if generator is None:
            return (rows + torch.nn.functional.dropout(rows, 0.1) * adapter).bfloat16()
        mask = torch.rand(rows.shape, generator=generator) > 0.1
        return (rows + rows * mask * adapter).bfloat16()

    adapter = torch.full([HIDDEN_SIZE], scale, requires_grad=True)
    torch.compiler.reset()
    options = {"backend": "aot_eager", "dynamic": True, "fullgraph": generator is None}
    function = torch.compile(run_expert, **options) if is_compiled else run_expert
    with connect_worker(cluster, function) as client:
        output = client.exchange({0: make_batch()})[0].output
        with pytest.raises(hulmesh.Error, match="is random"):
            output.sum().backward()
    assert adapter.grad is None


def test_backward_through_dropout_with_a_forked_generator_raises(cluster):
    def run_expert(layer, expert, rows):
        with torch.random.fork_rng(devices=[]):
            torch.set_rng_state(states.pop())
            dropped = torch.nn.functional.dropout(rows, 0.5)
            states.append(torch.get_rng_state())
        return (rows + dropped * adapter).bfloat16()

    adapter, states = torch.zeros(HIDDEN_SIZE, requires_grad=True), [torch.get_rng_state()]
    with connect_worker(cluster, run_expert) as client:
        output = client.exchange({0: make_batch()})[0].output
        with pytest.raises(hulmesh.Error, match="is random"):
            output.sum().backward()
    assert adapter.grad is None


def test_backward_through_numpy_dropout_of_a_new_adapter_raises(cluster):
    def run_expert(layer, expert, rows):
        mask = torch.from_numpy(generator.random(rows.shape) < 0.5)
        return (rows + rows * mask * adapter).bfloat16()

    adapter, generator = torch.zeros(HIDDEN_SIZE, requires_grad=True), np.random.default_rng(0)
    with connect_worker(cluster, run_expert) as client:
        output = client.exchange({0: make_batch()})[0].output
        with pytest.raises(hulmesh.Error, match="is random"):
            output.sum().backward()


def test_backward_through_numpy_dropout_behind_a_reentrant_checkpoint_raises(cluster):
    def add_adapter(rows, weights):
        return rows + rows * torch.from_numpy(generator.random(rows.shape) < 0.5) * weights

    def run_expert(layer, expert, rows):
        return checkpoint(add_adapter, rows, adapter, use_reentrant=True).bfloat16()

    checkpoint = pytest.importorskip("torch.utils.checkpoint").checkpoint
    adapter, generator = torch.zeros(HIDDEN_SIZE, requires_grad=True), np.random.default_rng(0)
    with connect_worker(cluster, run_expert) as client:
        output = client.exchange({0: make_batch()})[0].output
        with pytest.raises(hulmesh.Error, match="is random"):
            output.sum().backward()


def run_with_checkpoint(function, rows):
    checkpoint = pytest.importorskip("torch.utils.checkpoint").checkpoint
    return checkpoint(function, rows, use_reentrant=True)


@pytest.mark.filterwarnings("ignore:None of the inputs have requires_grad")
def test_backward_through_a_mask_in_the_closure_of_nested_checkpoints_raises(cluster):
    def run_expert(layer, expert, rows):
        def add_adapter(rows):
            return (rows + rows * mask * adapter).bfloat16()

        mask = torch.from_numpy(generator.random(rows.shape) < 0.5)
        return run_with_checkpoint(lambda rows: run_with_checkpoint(add_adapter, rows), rows)

    adapter, generator = torch.zeros(HIDDEN_SIZE, requires_grad=True), np.random.default_rng(0)
    with connect_worker(cluster, run_expert) as client:
        output = client.exchange({0: make_batch(requires_grad=True)})[0].output
        with pytest.raises(hulmesh.Error, match="is random"):
            output.sum().backward()
    assert adapter.grad is None


@pytest.mark.filterwarnings("ignore:None of the inputs have requires_grad")
@pytest.mark.parametrize("has_transform", [False, True])
def test_unused_mask_behind_a_reentrant_checkpoint_changes_no_gradient(cluster, has_transform):
    def run_expert(layer, expert, rows):
        def compute_rows(rows):
            term = (rows * torch.from_numpy(generator.random(rows.shape))).sum()
            if has_transform:  # A non-reentrant checkpoint rejects it.
                term = term + torch.func.grad(torch.sin)(torch.zeros(()))
            return experts(layer, expert, rows) + 0 * term

        return run_with_checkpoint(compute_rows, rows)

    experts, generator, batch = Experts(), np.random.default_rng(0), make_batch(requires_grad=True)
    with connect_worker(cluster, run_expert) as client:
        client.exchange({0: batch})[0].output.sum().backward()
    assert_is_close(batch[0].grad, compute_plain_gradients()[0])
    assert_is_close(experts.weights.grad, compute_plain_gradients()[1])
    assert run_with_checkpoint(torch.neg, batch[0]).grad_fn.name() == "CheckpointFunctionBackward"


@pytest.mark.filterwarnings("ignore:None of the inputs have requires_grad")
@pytest.mark.xfail(reason="CN80: the graph is hidden", raises=pytest.fail.Exception, strict=True)
@pytest.mark.parametrize("kind", ["other_library", "transform"])
def test_backward_through_numpy_dropout_behind_an_unconverted_checkpoint_raises(cluster, kind):
    class OtherCheckpoint(torch.utils.checkpoint.CheckpointFunction):
        pass

    def add_adapter(rows):
        factor = torch.func.grad(torch.sin)(torch.zeros(())) if kind == "transform" else 1
        mask = torch.from_numpy(generator.random(rows.shape) < 0.5)
        return (rows + rows * mask * factor * adapter).bfloat16()

    def run_expert(layer, expert, rows):
        if kind == "transform":
            return run_with_checkpoint(add_adapter, rows)
        return OtherCheckpoint.apply(add_adapter, True, rows)

    adapter, generator = torch.zeros(HIDDEN_SIZE, requires_grad=True), np.random.default_rng(0)
    with connect_worker(cluster, run_expert) as client:
        output = client.exchange({0: make_batch(requires_grad=True)})[0].output
        with pytest.raises(hulmesh.Error, match="is random"):
            output.sum().backward()


class MaskedProduct(torch.autograd.Function):
    @staticmethod
    def forward(context, adapter, mask):
        context.mask = mask
        return adapter * torch.from_numpy(mask)

    @staticmethod
    def backward(context, gradient):
        return (gradient * torch.from_numpy(context.mask)).sum(0), None


@pytest.mark.parametrize("kind", ["shared_buffer", "custom_function", "scalar", "compiled"])
def test_backward_through_a_random_gradient_raises(cluster, kind):
    def run_expert(layer, expert, rows):
        mask = generator.random(out=buffer[: len(rows)])
        if kind == "custom_function":
            return (rows + MaskedProduct.apply(adapter, mask.copy())).bfloat16()
        factor = generator.random() if kind == "scalar" else torch.from_numpy(mask)
        return add_adapter(rows, factor)

    def add_adapter(rows, factor):
        return (rows + rows * adapter * factor).bfloat16()

    if kind == "compiled":
        add_adapter = torch.compile(add_adapter, backend="aot_eager", dynamic=True, fullgraph=True)
    adapter, generator = torch.zeros(HIDDEN_SIZE, requires_grad=True), np.random.default_rng(0)
    buffer = np.empty((20, HIDDEN_SIZE))
    with connect_worker(cluster, run_expert) as client:
        output = client.exchange({0: make_batch()})[0].output
        with pytest.raises(hulmesh.Error, match="is random"):
            output.sum().backward()
    assert adapter.grad is None


@pytest.mark.xfail(reason="CN80: the probe underflows", raises=pytest.fail.Exception, strict=True)
@pytest.mark.parametrize("is_compiled", [False, True])
def test_backward_through_a_random_gradient_in_float16_raises(cluster, is_compiled):
    def run_expert(layer, expert, rows):
        mask = generator.random(rows.shape).astype(np.float16)
        if is_compiled:
            return add_adapter(rows, torch.from_numpy(mask))
        return (rows + MaskedProduct.apply(adapter.half(), mask)).bfloat16()

    @torch.compile(backend="aot_eager", dynamic=True, fullgraph=True)
    def add_adapter(rows, mask):
        return (rows + rows.half() * mask * adapter.half()).bfloat16()

    adapter, generator = torch.zeros(HIDDEN_SIZE, requires_grad=True), np.random.default_rng(0)
    with connect_worker(cluster, run_expert) as client:
        output = client.exchange({0: make_batch()})[0].output
        with pytest.raises(hulmesh.Error, match="is random"):
            output.sum().backward()
    assert adapter.grad is None


@pytest.mark.xfail(reason="CN80: no two calls differ", raises=pytest.fail.Exception, strict=True)
def test_backward_after_a_rare_random_choice_of_the_forward_pass_raises(cluster):
    def run_expert(layer, expert, rows):
        return experts(layer, expert, rows) * next(factors, 1)

    experts, factors = Experts(), iter([0])
    with connect_worker(cluster, run_expert) as client:
        output = client.exchange({0: make_batch()})[0].output
        with pytest.raises(hulmesh.Error, match="is random"):
            output.sum().backward()


def run_backward_through_incomparable_graphs(cluster, mask_weight):
    """Returns the experts' gradient, which a random mask changes unless `mask_weight` is 0."""

    class ReentrantIdentity(torch.autograd.Function):
        @staticmethod
        def forward(context, rows):
            return rows.clone()

        @staticmethod
        def backward(context, gradient):
            if not torch.autograd._is_checkpoint_valid():
                raise RuntimeError("autograd.grad is not supported")
            return gradient

    def run_expert(layer, expert, rows):
        outputs = experts(layer, expert, rows)
        mask = torch.from_numpy(generator.random(rows.shape) < 0.5)
        return ReentrantIdentity.apply(outputs + (outputs - outputs.detach()) * mask * mask_weight)

    experts, generator = Experts(), np.random.default_rng(0)
    with connect_worker(cluster, run_expert) as client:
        client.exchange({0: make_batch()})[0].output.sum().backward()
    return experts.weights.grad


def test_backward_warns_if_different_graphs_have_no_comparable_gradients(cluster):
    with pytest.warns(RuntimeWarning, match="different autograd graphs"):
        gradient = run_backward_through_incomparable_graphs(cluster, mask_weight=0)
    assert_is_close(gradient, compute_plain_gradients()[1])


@pytest.mark.filterwarnings("ignore:.*different autograd graphs")
@pytest.mark.xfail(reason="CN80: it only warns", raises=pytest.fail.Exception, strict=True)
def test_backward_through_a_random_function_without_comparable_gradients_raises(cluster):
    with pytest.raises(hulmesh.Error, match="is random"):
        run_backward_through_incomparable_graphs(cluster, mask_weight=1)


@pytest.mark.parametrize("dtype_name", ["bfloat16", "float16"])
@pytest.mark.parametrize("buffer_dtype_name", ["bfloat16", "float16", "float32"])
def test_unused_saved_values_change_no_gradient(cluster, dtype_name, buffer_dtype_name):
    class BiasWithWorkspace(torch.autograd.Function):
        """Saves undefined values, and accumulates the gradient of a bias of 0 by itself."""

        @staticmethod
        def forward(context, rows):
            context.save_for_backward(torch.from_numpy(generator.random(4)))
            return rows.clone()

        @staticmethod
        def backward(context, gradient):
            bias_gradient.add_(gradient.float().sum(0))
            return gradient

    def run_expert(layer, expert, rows):
        outputs = experts(layer, expert, rows).to(getattr(torch, dtype_name))
        return BiasWithWorkspace.apply(outputs).bfloat16()

    experts, generator, batch = Experts(), np.random.default_rng(0), make_batch()
    bias_gradient = torch.zeros(HIDDEN_SIZE, dtype=getattr(torch, buffer_dtype_name))
    loss_scale = 2**-17
    with connect_worker(cluster, run_expert) as client:
        (client.exchange({0: batch})[0].output.sum() * loss_scale).backward()
    assert_is_close(experts.weights.grad / loss_scale, compute_plain_gradients()[1])
    assert_is_close(bias_gradient / loss_scale, batch[2].sum().expand(HIDDEN_SIZE))


@pytest.mark.parametrize("kind", ["batch_norm", "unused_mask"])
def test_comparison_of_gradients_calls_no_hook_of_a_parameter(cluster, kind):
    def run_expert(layer, expert, rows):
        if kind == "batch_norm":
            term = norm(rows.float().repeat(2, 1)).sum()
        else:
            term = (rows * torch.from_numpy(generator.random(rows.shape))).sum()
        return experts(layer, expert, rows) + 0 * term

    experts, norm, generator = (
        Experts(),
        torch.nn.BatchNorm1d(HIDDEN_SIZE),
        np.random.default_rng(0),
    )
    hook = mock.Mock(side_effect=lambda gradient: gradient + 1e-6 * torch.randn_like(gradient))
    experts.weights.register_hook(hook)
    with connect_worker(cluster, run_expert) as client:
        client.exchange({0: make_batch()})[0].output.sum().backward()
    assert_is_close(experts.weights.grad, compute_plain_gradients()[1])
    assert hook.call_count == 1


def run_in_branch(function, rows):
    return torch.cond(torch.tensor(True), function, torch.neg, [rows])


def attend_to_own_row(rows):
    heads = rows[:, None, None]
    return torch.nn.functional.scaled_dot_product_attention(heads, heads, heads)[:, 0, 0]


@pytest.mark.parametrize(
    "identity",
    [
        pytest.param(lambda rows: torch.nn.functional.rrelu(rows, 1, 1), id="rrelu"),
        pytest.param(attend_to_own_row, id="attention"),
        pytest.param(lambda rows: run_in_branch(torch.clone, rows), id="cond"),
    ],
)
def test_unused_generator_of_an_operation_does_not_fail_backward(cluster, identity):
    def run_expert(layer, expert, rows):
        thread = threading.Thread(target=torch.rand, args=[1])
        thread.start()
        thread.join()
        return identity(experts(layer, expert, rows))

    torch.compiler.reset()
    experts, batch = Experts(), make_batch(requires_grad=True)
    with connect_worker(cluster, run_expert) as client:
        client.exchange({0: batch})[0].output.sum().backward()
    assert_is_close(batch[0].grad, compute_plain_gradients()[0])


@pytest.mark.parametrize("kind", ["attention", "cond"])
def test_backward_through_rare_dropout_in_an_operation_raises(cluster, kind):
    """No two calls differ, so only the operation's arguments show the dropout."""

    def run_expert(layer, expert, rows):
        if kind == "cond":
            return run_in_branch(lambda rows: torch.nn.functional.dropout(rows, 1e-9), rows)
        return torch.nn.functional.scaled_dot_product_attention(rows, rows, rows, dropout_p=1e-9)

    torch.compiler.reset()
    with connect_worker(cluster, run_expert) as client:
        output = client.exchange({0: make_batch(requires_grad=True)})[0].output
        with pytest.raises(hulmesh.Error, match="is random"):
            output.sum().backward()


def test_random_numbers_with_a_constant_seed_do_not_fail_backward(cluster):
    def run_expert(layer, expert, rows):
        return Experts()(layer, expert, rows)

    batch = make_batch(requires_grad=True)
    with connect_worker(cluster, run_expert) as client:
        client.exchange({0: batch})[0].output.sum().backward()
    assert_is_close(batch[0].grad, compute_plain_gradients()[0])


def test_expert_function_stays_compiled_after_backward(cluster):
    def run_expert(layer, expert, rows):
        return rows * (2 if torch.compiler.is_compiling() else 1)

    torch.compiler.reset()
    function = torch.compile(run_expert, backend="aot_eager", dynamic=True)
    with connect_worker(cluster, function) as client:
        output = client.exchange({0: make_batch(requires_grad=True)})[0].output
        output.sum().backward()
        assert torch.equal(client.exchange({0: make_batch()})[0].output, output)


def test_random_numbers_of_another_thread_do_not_fail_backward(cluster):
    def run_expert(layer, expert, rows):
        thread = threading.Thread(target=torch.rand, args=[1])
        thread.start()
        thread.join()
        return experts(layer, expert, rows)

    experts = Experts()
    with connect_worker(cluster, run_expert) as client:
        client.exchange({0: make_batch()})[0].output.sum().backward()
    assert_is_close(experts.weights.grad, compute_plain_gradients()[1])


def test_calls_for_gradients_respect_expert_concurrency(cluster):
    def run_expert(layer, expert, rows):
        if not lock.acquire(blocking=False):
            overlaps.append(expert)
            return experts(layer, expert, rows)
        time.sleep(0.01)
        lock.release()
        return experts(layer, expert, rows)

    def send_tokens():
        with cluster.connect([1]) as other:
            while not is_finished.is_set():
                other.exchange({1: make_batch()})
                is_sending.set()

    experts, lock, overlaps = Experts(), threading.Lock(), []
    is_sending, is_finished = threading.Event(), threading.Event()
    with connect_worker(cluster, run_expert) as client:
        thread = threading.Thread(target=send_tokens)
        thread.start()
        try:
            assert is_sending.wait(60)
            client.exchange({0: make_batch(requires_grad=True)})[0].output.sum().backward()
            experts.zero_grad()
        finally:
            is_finished.set()
        thread.join()
    assert not overlaps


@pytest.mark.parametrize("has_optimizer", [True, False])
def test_next_exchange_has_the_updated_experts_of_a_slower_rank(cluster, has_optimizer):
    def run_rank(rank, comm):
        experts = Experts()
        optimizer = torch.optim.SGD(experts.parameters(), lr=0.05)
        with connect_worker(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            loss = client.exchange({rank: make_batch(rank, True)})[rank].output.sum()
            if has_optimizer:
                loss.backward()
                time.sleep(rank)
                optimizer.step()
            else:
                (gradient,) = torch.autograd.grad(loss, experts.weights)
                time.sleep(rank)
                experts.weights.data -= 0.05 * gradient
            output = client.exchange({rank: make_batch(rank)})[rank].output
        return experts.weights.data[2 * rank : 2 * rank + 2], output

    weights, outputs = zip(*run_thread_ranks(2, run_rank), strict=True)
    updated = Experts()
    updated.weights.data = torch.cat(weights)
    for rank, output in enumerate(outputs):
        assert_is_close(output, updated.run_layer(*make_batch(rank)))


@pytest.mark.parametrize("requires_grad", [True, False])
def test_exchange_after_a_two_call_backward_has_the_updated_experts(cluster, requires_grad):
    def run_rank(rank, comm):
        scale = torch.ones(1, requires_grad=True)
        optimizer = torch.optim.SGD([scale], lr=1)

        def run_expert(layer, expert, rows):
            return (rows * scale).bfloat16()

        with connect_worker(cluster, run_expert, [rank], world=range(2)) as client:
            x, ids, weights = make_spread_batch()
            handle = client.dispatch({rank: (x.requires_grad_(requires_grad), ids, weights)})
            terms = {rank: run_expert(0, None, handle[rank].x)}
            client.combine(terms, handle)[rank].output.sum().backward()
            time.sleep(rank)
            optimizer.step()
            with torch.no_grad():
                return client.exchange({rank: (x, ids, weights)})[rank].output.unique().tolist()

    expected_scale = 1 - 6 * HIDDEN_SIZE
    assert run_thread_ranks(2, run_rank) == [[2 * expected_scale]] * 2


@pytest.mark.parametrize("kind", ["manual_update", "autograd_grad", "router_only"])
@pytest.mark.parametrize("has_barrier", [True, False])
def test_other_job_is_served_after_a_backward_pass(cluster, kind, has_barrier):
    """Without the barrier, rank 1 is in its next exchange during the other job's step."""

    def run_rank(rank, comm):
        experts, batch = Experts(), make_batch(rank)
        optimizer = torch.optim.SGD([batch[2].requires_grad_()], lr=0)
        with connect_worker(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            loss = client.exchange({rank: batch})[rank].output.sum()
            if kind == "autograd_grad":
                torch.autograd.grad(loss, batch[2])
            else:
                loss.backward()
            if kind == "manual_update":
                experts.weights.data -= 0 * experts.weights.grad
            optimizer.step()
            comm.Barrier()
            if rank == 0:
                with cluster.connect([0], timeout=20) as other:
                    output = other.exchange({0: make_batch()})[0].output
                assert_is_close(output, experts.run_layer(*make_batch()))
            if has_barrier:
                comm.Barrier()
            assert_is_close(client.exchange({rank: batch})[rank].output, experts.run_layer(*batch))

    run_thread_ranks(2, run_rank)


@pytest.mark.parametrize("failure", ["invalid_call", "reject_step", "timeout"])
def test_calls_stay_paired_if_the_first_one_after_a_backward_pass_fails(cluster, failure):
    def run_rank(rank, comm):
        experts, batch = Experts(), make_batch(rank)
        with connect_worker(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            client.exchange({rank: batch})[rank].output.sum().backward()
            if rank == 0:
                with pytest.raises(hulmesh.StepFailed):
                    client.exchange({0: batch}, timeout=5 if failure == "timeout" else None)
            if failure == "timeout":
                comm.Barrier()
            if rank == 1 and failure == "reject_step":
                client.reject_step("no batch")
            elif rank == 1:
                with pytest.raises((hulmesh.InvalidArgument, hulmesh.StepFailed)):
                    client.exchange({1: batch if failure == "timeout" else None})
            for label in (1, 2):
                output = client.exchange({rank: batch}, label=label)[rank].output
                assert_is_close(output, experts.run_layer(*batch))

    run_thread_ranks(2, run_rank)


def assert_calls_are_paired(client, rank, experts):
    batch = make_batch(rank)
    for label in (1, 2):
        output = client.exchange({rank: batch}, label=label)[rank].output
        assert_is_close(output, experts.run_layer(*batch))


@pytest.mark.parametrize("finished_layer_count", [0, 1, 2])
def test_rejection_in_a_backward_pass_fails_one_call(cluster, finished_layer_count):
    """After both layers, it fails the first call after the backward pass of rank 0."""

    def raise_error(gradient):
        raise MemoryError

    def run_rank(rank, comm):
        experts, (x, ids, weights) = Experts(), make_batch(rank, True)
        with connect_worker(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            rows = [x]
            for _ in range(2):
                rows.append(client.exchange({rank: (rows[-1], ids, weights)})[rank].output)
            if rank == 1:
                rows[2 - finished_layer_count].register_hook(raise_error)
                with pytest.raises(MemoryError):
                    rows[2].sum().backward()
                client.reject_step("out of memory")
            else:
                with pytest.raises(hulmesh.StepFailed, match="out of memory"):
                    rows[2].sum().backward()
                    client.exchange({})
            comm.Barrier()
            assert_calls_are_paired(client, rank, experts)

    run_thread_ranks(2, run_rank)


def test_calls_stay_paired_if_one_rank_misses_the_outcome_of_a_backward_pass(cluster):
    def run_rank(rank, comm):
        def exchange_without_outcome(*arguments, **options):
            hulmesh.Client.exchange(client, *arguments, **options)
            raise hulmesh.OutcomeUnknown("the acknowledgement is late", (0, 0))

        experts = Experts()
        with connect_worker(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            loss = client.exchange({rank: make_batch(rank)})[rank].output.sum()
            if rank == 1:
                client.exchange = exchange_without_outcome
                with pytest.raises(hulmesh.OutcomeUnknown):
                    loss.backward()
                del client.exchange
            else:
                loss.backward()
            with pytest.raises(hulmesh.StepFailed) as failure:
                client.exchange({})
            assert failure.value.reason == hulmesh.FailureReason.MISMATCH
            assert_calls_are_paired(client, rank, experts)

    run_thread_ranks(2, run_rank)


def test_synchronize_raises_the_failure_of_a_dropped_step_after_a_backward_pass(cluster):
    def run_rank(rank, comm):
        experts = Experts()
        with connect_worker(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            client.exchange({rank: make_batch(rank)})[rank].output.sum().backward()
            if rank == 1:
                client.reject_step("no batch")
            else:
                client.submit({})
                with pytest.raises(hulmesh.StepFailed, match="no batch"):
                    client.synchronize()
            assert_calls_are_paired(client, rank, experts)

    run_thread_ranks(2, run_rank)


def fail_outcome_queries(client, errors):
    """The next queries for the outcome of a barrier step raise `errors`."""

    def get_outcome(ticket, timeout):
        if errors:
            raise errors.pop()
        return hulmesh.Client.get_outcome(client._placement_pin, ticket, timeout=timeout)

    client._placement_pin.get_outcome = get_outcome


def try_batch(client, rank, experts, label, method):
    """Returns whether the call succeeds. Its `label` fails it if it pairs with another batch."""
    batch = make_batch(rank)
    try:
        if method == "dispatch":
            handle = client.dispatch({rank: batch}, label=label)
            client.combine({rank: handle[rank].x}, handle)
            return True
        result = getattr(client, method)({rank: batch}, label=label)
        output = (result.result() if method == "submit" else result)[rank].output
    except (hulmesh.StepFailed, hulmesh.Unavailable, KeyboardInterrupt):
        return False
    assert_is_close(output, experts.run_layer(*batch))
    return True


@pytest.mark.parametrize(
    "error",
    [hulmesh.OutcomeUnknown("no machine has answered", (0, 0)), KeyboardInterrupt()],
    ids=["no_outcome", "interrupt"],
)
@pytest.mark.parametrize(
    ("method", "error_count", "synchronizes"),
    [
        ("exchange", 1, False),
        ("submit", 1, False),
        ("dispatch", 1, False),
        ("exchange", 2, False),
        ("exchange", 1, True),
    ],
)
def test_calls_stay_paired_if_one_rank_misses_the_failure_of_the_barrier_step(
    cluster, error, method, error_count, synchronizes
):
    def run_rank(rank, comm):
        experts = Experts()
        with connect_worker(cluster, experts, [rank], world=range(2), timeout=20) as client:
            comm.Barrier()
            client.exchange({rank: make_batch(rank)})[rank].output.sum().backward()
            if rank == 1:
                client.reject_step("no batch")
            else:
                fail_outcome_queries(client, [error] * error_count)
                assert not try_batch(client, rank, experts, 0, "exchange")
            if synchronizes:
                with contextlib.suppress(hulmesh.StepFailed):
                    client.synchronize()
            return [try_batch(client, rank, experts, label, method) for label in range(1, 5)]

    failure_count = 0 if synchronizes else error_count
    expected = [False] * failure_count + [True] * (4 - failure_count)
    assert run_thread_ranks(2, run_rank) == [expected] * 2


def test_interrupt_in_a_barrier_step_that_commits_fails_one_call(cluster):
    def run_rank(rank, comm):
        experts = Experts()
        with connect_worker(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            client.exchange({rank: make_batch(rank)})[rank].output.sum().backward()
            if rank == 0:
                fail_outcome_queries(client, [KeyboardInterrupt()])
            return [try_batch(client, rank, experts, label, "exchange") for label in range(3)]

    assert run_thread_ranks(2, run_rank) == [[False, True, True]] * 2


@pytest.mark.parametrize("is_committed", [False, True])
def test_expired_outcome_of_a_barrier_step_fails_no_further_call(cluster, is_committed):
    def run_rank(rank, comm):
        experts = Experts()
        with connect_worker(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            client.exchange({rank: make_batch(rank)})[rank].output.sum().backward()
            if rank == 0:
                expired = hulmesh.ResultExpired("the history has no outcome")
                fail_outcome_queries(client, [expired] * 3 + [KeyboardInterrupt()])
            if rank == 0 or is_committed:
                assert not try_batch(client, rank, experts, 0, "exchange")
            else:
                client.reject_step("no batch")
            return [try_batch(client, rank, experts, label, "exchange") for label in range(1, 4)]

    assert run_thread_ranks(2, run_rank) == [[is_committed, True, True]] * 2


def test_join_after_a_barrier_step_without_an_outcome_fails_no_further_call(cluster):
    """The mock is a client that has missed steps, so neither of the call's steps has an index."""

    def raise_join(*arguments):
        raise hulmesh.StepFailed("this client has joined", None, hulmesh.FailureReason.JOIN)

    with cluster.connect() as client:
        native = client._native
        client._native = mock.Mock(exchange=raise_join)
        client._native.submit.return_value.get_ticket.return_value = (0, 0, 0)
        client._placement_pin, client._needs_barrier = cluster.connect(), True
        fail_outcome_queries(client, [hulmesh.OutcomeUnknown("no machine has answered", (0, 0))])
        with pytest.raises(hulmesh.StepFailed, match="has joined"):
            client.exchange({})
        client._native = native
        assert list(client.exchange({})) == [0, 1]


def test_inputs_may_change_after_submit(cluster):
    experts, (leaf, ids, weights) = Experts(), make_batch(requires_grad=True)
    with connect_worker(cluster, experts) as client:
        x = leaf.clone()
        step = client.submit({0: (x, ids, weights)})
        x *= 3
        weights.zero_()
        step.get_outputs()[0].output.sum().backward()
    for actual, expected in zip((leaf, experts.weights), compute_plain_gradients(), strict=True):
        assert_is_close(actual.grad, expected)


@pytest.mark.parametrize("method", ["exchange", "submit"])
def test_failure_to_clone_the_inputs_fails_the_step_of_the_peer(cluster, method):
    with (
        connect_worker(cluster, Experts(), [0], world=range(2)) as client,
        connect_worker(cluster, Experts(), [1], world=range(2)) as peer,
    ):
        with (
            mock.patch("hulmesh._client_gradients._clone_inputs", side_effect=MemoryError),
            pytest.raises(MemoryError),
        ):
            getattr(client, method)({0: make_batch(requires_grad=True)})
        step = client.submit({})
        with pytest.raises(hulmesh.StepFailed, match="MemoryError"):
            peer.exchange({})
        assert peer.exchange({}).step == step.result().step


def make_spread_batch():
    """Each token has an expert on each rank."""
    x = torch.ones(3, HIDDEN_SIZE, dtype=torch.bfloat16, requires_grad=True)
    return x, torch.tensor([[0, 3]] * 3), torch.ones(3, 2)


def test_terms_may_change_after_submit_combine(cluster):
    with cluster.connect() as client:
        batch = make_spread_batch()
        handle = client.dispatch({0: batch})
        terms = {rank: 2 * handle[rank].x for rank in handle}
        step = client.submit_combine(terms, handle)
        terms[0] *= 3
        step.get_outputs()[0].output.sum().backward()
    assert (batch[0].grad == 4).all()


@pytest.mark.parametrize("order", [1, -1])
def test_overlapped_micro_batches_have_their_gradients(cluster, order):
    def run_rank(rank, comm):
        batches, loss = [make_spread_batch() for _ in range(3)], 0
        with cluster.connect([rank], world=range(2)) as client:
            handles = [client.dispatch({rank: batch}) for batch in batches]
            for scale, handle in list(enumerate(handles, 1))[::order]:
                step = client.submit_combine({rank: scale * handle[rank].x}, handle)
                loss += step.get_outputs()[rank].output.sum()
            loss.backward()
        return [batch[0].grad.unique().tolist() for batch in batches]

    assert run_thread_ranks(2, run_rank) == [[[2], [4], [6]]] * 2
