"""`backward` gives exactly the requested gradients of the returned outputs, or raises."""

import contextlib
import itertools
import threading
import time
from unittest import mock

import numpy as np
import pytest

import hulmesh
from python_support import RECORDED_TIMEOUT_SECONDS, run_script, start_small_cluster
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
    return cluster.connect(ranks, expert_fn=function, tensors=True, **options)


def connect_trainer(cluster, function, ranks=None, **options):
    return cluster.connect(ranks, expert_fn=function, trainable=True, **options)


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

    with connect_trainer(cluster, function) as client:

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
    with connect_trainer(cluster, function) as client:
        client.exchange({0: make_batch()})[0].output.sum().backward()
    assert_is_close(experts.weights.grad, compute_plain_gradients()[1])


@pytest.mark.parametrize("change", ["assign", "adapter"])
def test_parameters_that_are_added_after_an_exchange_get_their_gradient(cluster, change):
    def run_expert(layer, expert, rows):
        return modules[-1](layer, expert, rows)

    modules = [Experts().requires_grad_(False)]
    with connect_trainer(cluster, run_expert) as client:
        client.exchange({0: make_batch()})
        if change == "assign":
            modules[0].load_state_dict(Experts().state_dict(), assign=True)
        else:
            modules.append(Experts())
        modules[-1].requires_grad_(True)
        client.exchange({0: make_batch()})[0].output.sum().backward()
    assert_is_close(modules[-1].weights.grad, compute_plain_gradients()[1])


def test_trainable_client_fixes_the_placement_before_its_first_step(cluster):
    with connect_trainer(cluster, Experts()) as client, pytest.raises(hulmesh.Error, match="fixed"):
        client.apply_placement([[3, 2, 1, 0]])


def test_submit_does_not_wait_for_the_expert_function(cluster):
    def run_expert(layer, expert, rows):
        assert is_submitted.wait(30)
        return experts(layer, expert, rows)

    experts, is_submitted = Experts(), threading.Event()
    with connect_worker(cluster, run_expert) as client:
        step = client.submit({0: make_batch()})
        is_submitted.set()
        assert_is_close(step.result()[0].output, experts.run_layer(*make_batch()))


@pytest.mark.parametrize("has_gradients", [False, True])  # CN71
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


@pytest.mark.parametrize("connect", [connect_worker, connect_trainer])
def test_reused_output_is_copied_before_another_call_begins(cluster, connect):
    def run_expert(layer, expert, rows):
        return buffer[: len(rows)].copy_(experts(layer, expert, rows))

    experts, batch = Experts(), make_batch()
    buffer = torch.empty_like(batch[0])
    with connect(cluster, run_expert) as client:
        assert_is_close(client.exchange({0: batch})[0].output, experts.run_layer(*batch))


def test_trainable_expert_function_must_be_differentiable(cluster):
    def run_expert(layer, expert, rows):
        return torch.from_numpy(rows.detach().float().numpy()).bfloat16()

    with connect_trainer(cluster, run_expert) as client:
        with pytest.raises(hulmesh.Error, match="not a differentiable tensor"):
            client.exchange({0: make_batch()})
        with torch.no_grad():
            assert not client.exchange({0: make_batch()})[0].output.requires_grad


@pytest.mark.parametrize(
    "convert",
    [torch.Tensor.float, lambda rows: rows[:, 1:], lambda rows: np.zeros(rows.shape, "u2")],
)
def test_invalid_output_of_a_trainable_expert_is_named(cluster, convert):
    with (
        connect_trainer(cluster, lambda layer, expert, rows: convert(rows)) as client,
        pytest.raises(hulmesh.InvalidArgument, match=r"expected a torch\.bfloat16 tensor of shape"),
    ):
        client.exchange({0: make_batch()})


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"ranks": []}, "trainable=True needs ranks"),
        ({"load_fn": print}, "trainable=True fixes the placement"),
        ({"batched_expert_fn": print}, "both set"),
    ],
)
def test_trainable_rejects_the_options_of_a_worker(cluster, options, message):
    with pytest.raises(hulmesh.InvalidArgument, match=message):
        connect_trainer(cluster, Experts(), **options)


@pytest.mark.parametrize("method", ["exchange", "submit"])
@pytest.mark.parametrize("has_input_gradient", [False, True])
def test_backward_without_trainable_names_the_option(cluster, method, has_input_gradient):
    """The loss has another path, so PyTorch itself would not notice the missing gradient."""
    head = torch.ones(HIDDEN_SIZE, requires_grad=True)
    function = mock.Mock(side_effect=Experts())
    with connect_worker(cluster, function) as client:
        result = getattr(client, method)({0: make_batch(requires_grad=has_input_gradient)})
        output = (result.get_outputs() if method == "submit" else result)[0].output
        with pytest.raises(hulmesh.Error, match="trainable=True"):
            (output * head).sum().backward()
    assert sum(len(call.args[2]) for call in function.call_args_list) == make_batch()[1].numel()


@pytest.mark.parametrize("is_fp8", [False, True])
def test_trainable_exchange_has_the_bits_of_a_worker(cluster, is_fp8):
    def run_expert(layer, expert, rows):
        return experts(layer, expert, rows[0].float() * rows[1] if is_fp8 else rows)

    experts, (x, ids, weights), outputs = Experts(), make_batch(), []
    rows = (x.to(torch.float8_e4m3fn), torch.rand(len(x), 1)) if is_fp8 else x
    for connect in (connect_worker, connect_trainer):
        with connect(cluster, run_expert) as client, torch.no_grad():
            for batch_ids in (ids, ids % 2):  # In the second batch, rank 1 receives no row.
                outputs.append(client.exchange({0: (rows, batch_ids, weights)})[0].output)
    assert all(map(torch.equal, outputs[:2], outputs[2:]))


def test_experts_run_once_on_the_calling_thread(cluster):
    def run_expert(layer, expert, rows):
        calls.append((threading.get_ident(), expert))
        return rows

    calls = []
    with connect_trainer(cluster, run_expert) as client:
        client.exchange({0: make_batch(requires_grad=True)})[0].output.sum().backward()
    assert calls == [(threading.get_ident(), expert) for expert in range(EXPERT_COUNT)]


def test_frozen_experts_get_no_gradient_until_they_are_trainable(cluster):
    experts = Experts().requires_grad_(False)
    with connect_trainer(cluster, experts) as client:
        client.exchange({0: make_batch()})[0].output.sum().backward()
        assert experts.weights.grad is None
        experts.requires_grad_(True)
        client.exchange({0: make_batch()})[0].output.sum().backward()
    assert_is_close(experts.weights.grad, compute_plain_gradients()[1])


def test_backward_raises_for_trainable_experts_of_fp8_rows(cluster):
    experts = Experts()

    def run_expert(layer, expert, rows):
        return experts(layer, expert, rows[0].float() * rows[1])

    x, ids, weights = make_batch()
    with connect_trainer(cluster, run_expert) as client:
        result = client.exchange(
            {0: ((x.to(torch.float8_e4m3fn), torch.ones(20, 1)), ids, weights)}
        )
        with pytest.raises(hulmesh.Error, match="FP8"):
            result[0].output.sum().backward()


def test_selected_gradients_leave_the_others_alone(cluster):
    experts, batch = Experts(), make_batch(requires_grad=True)
    expected = compute_plain_gradients()
    with connect_trainer(cluster, experts) as client:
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
    with connect_trainer(cluster, experts) as client:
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
    with connect_trainer(cluster, experts) as client:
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
    with connect_trainer(cluster, experts) as client:
        client.exchange({0: make_batch()})[0].output.sum().backward()
        assert hook.call_count == 1
        (client.exchange({0: make_batch()})[0].output.sum() + experts.weights.sum()).backward()
    assert hook.call_count == 2
    assert_is_close(experts.weights.grad, 4 * compute_plain_gradients()[1] + 2)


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
    with connect_trainer(cluster, run_expert) as client:
        sum(client.exchange({0: batch})[0].output.sum() for batch in batches).backward()
    assert (x.grad == 2).all()
    assert biases.grad.mean(dim=1).tolist() == [1, 1] + [0] * (HIDDEN_SIZE - 2)


def test_hook_updates_a_parameter_that_has_a_slice_for_each_layer(cluster):
    def apply_update(parameter):
        parameter.detach().sub_(parameter.grad / 4)
        parameter.grad = None

    weights = torch.full((2, HIDDEN_SIZE), 2.0, requires_grad=True)
    hook = mock.Mock(side_effect=apply_update)
    weights.register_post_accumulate_grad_hook(hook)
    rows = x = torch.ones(1, HIDDEN_SIZE, dtype=torch.bfloat16, requires_grad=True)
    routing = torch.tensor([[0, -1]]), torch.ones(1, 2)
    with connect_trainer(
        cluster, lambda layer, _, rows: rows * weights[layer].bfloat16()
    ) as client:
        for layer in range(2):
            rows = client.exchange({0: (rows, *routing)}, layer)[0].output
        rows.sum().backward()
    assert (x.grad == 4).all()
    assert (weights == 1.5).all()
    assert hook.call_count == 1


def test_backward_raises_after_a_write_to_a_parameter(cluster):  # CN92
    experts, batch = Experts(), make_batch(requires_grad=True)
    with connect_trainer(cluster, experts) as client:
        loss = client.exchange({0: batch})[0].output.sum()
        experts.weights.detach().mul_(2)
        with pytest.raises(RuntimeError, match="modified by an inplace operation"):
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
    with connect_trainer(cluster, experts) as client, torch.no_grad():
        with pytest.raises(hulmesh.InvalidArgument, match="as constants"):
            torch.jit.trace(run_layer, batch) if tracer == "jit" else trace_layer(*batch)
        assert_is_close(run_layer(*batch), batch[0] + experts.run_layer(*batch))


def test_pre_dispatch_trace_permits_the_exchange_of_another_thread(cluster):
    def run_other_thread(rows):
        results.extend(run_thread_ranks(1, lambda rank, comm: client.exchange({0: batch})[0]))
        return -rows

    make_fx = pytest.importorskip("torch.fx.experimental.proxy_tensor").make_fx
    experts, batch, results = Experts(), make_batch(), []
    with connect_trainer(cluster, experts) as client:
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
        connect_trainer(cluster, experts) as client,
    ):
        step = client.submit({0: make_batch()})
        client.synchronize()
        for member in range(2):
            cluster.inject_fault("pause", etcd_member=member)
        output = step.result()[0].output
        for member in range(2):
            cluster.inject_fault("resume", etcd_member=member)
        (gradient,) = torch.autograd.grad(output.sum(), experts.weights)
    assert_is_close(gradient, compute_plain_gradients()[1])


def test_second_derivative_raises(cluster):
    x, ids, weights = make_batch(requires_grad=True)
    with connect_trainer(cluster, Experts()) as client:
        loss = (x + client.exchange({0: (x, ids, weights)})[0].output).square().sum()
        with pytest.raises(hulmesh.Error, match="no second derivative"):
            (gradient,) = torch.autograd.grad(loss, x, create_graph=True)
            torch.autograd.grad(gradient.square().sum(), x)


@pytest.mark.parametrize("index", [0, 2], ids=["x", "topk_weights"])
@pytest.mark.parametrize("stride", [1, 2])
def test_forward_mode_differentiation_raises(cluster, index, stride):
    forward_ad, batch = torch.autograd.forward_ad, [each[::stride] for each in make_batch()]
    with connect_trainer(cluster, Experts()) as client, torch.no_grad(), forward_ad.dual_level():
        batch[index] = forward_ad.make_dual(batch[index], torch.ones_like(batch[index]))
        with pytest.raises(hulmesh.InvalidArgument, match="forward-mode differentiation"):
            client.exchange({0: batch})
        batch[index] = batch[index].detach()
        assert_is_close(client.exchange({0: batch})[0].output, Experts().run_layer(*batch))


def test_hook_of_an_expert_applies_once(cluster):
    experts, hook = Experts(), mock.Mock(side_effect=lambda gradient: 3 * gradient)
    experts.weights.register_hook(hook)
    with connect_trainer(cluster, experts) as client:
        client.exchange({0: make_batch()})[0].output.sum().backward()
    assert_is_close(experts.weights.grad, 3 * compute_plain_gradients()[1])
    assert hook.call_count == 1


def test_expert_function_stays_compiled_after_backward(cluster):
    def run_expert(layer, expert, rows):
        return rows * (2 if torch.compiler.is_compiling() else 1)

    torch.compiler.reset()
    function = torch.compile(run_expert, backend="aot_eager", dynamic=True)
    with connect_trainer(cluster, function) as client:
        output = client.exchange({0: make_batch(requires_grad=True)})[0].output
        output.sum().backward()
        assert torch.equal(client.exchange({0: make_batch()})[0].output, output)


@pytest.mark.parametrize("has_optimizer", [True, False])
def test_next_exchange_has_the_updated_experts_of_a_slower_rank(cluster, has_optimizer):
    def run_rank(rank, comm):
        experts = Experts()
        optimizer = torch.optim.SGD(experts.parameters(), lr=0.05)
        with connect_trainer(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            loss = client.exchange({rank: make_batch(rank, True)}, label=0)[rank].output.sum()
            if has_optimizer:
                loss.backward()
                time.sleep(rank)
                optimizer.step()
            else:
                (gradient,) = torch.autograd.grad(loss, experts.weights)
                time.sleep(rank)
                experts.weights.data -= 0.05 * gradient
            output = client.exchange({rank: make_batch(rank)}, label=0)[rank].output
        return experts.weights.data[2 * rank : 2 * rank + 2], output

    weights, outputs = zip(*run_thread_ranks(2, run_rank), strict=True)
    updated = Experts()
    updated.weights.data = torch.cat(weights)
    for rank, output in enumerate(outputs):
        assert_is_close(output, updated.run_layer(*make_batch(rank)))


@pytest.mark.parametrize("requires_grad", [True, False])
@pytest.mark.parametrize("kind", ["trainable", "worker_in_iteration", "worker"])
def test_exchange_after_a_two_call_backward_has_the_updated_experts(cluster, kind, requires_grad):
    def run_rank(rank, comm):
        scale = torch.ones(1, requires_grad=True)
        optimizer = torch.optim.SGD([scale], lr=1)

        def run_expert(layer, expert, rows):
            return (rows * scale).bfloat16()

        connect = connect_trainer if kind == "trainable" else connect_worker
        with connect(cluster, run_expert, [rank], world=range(2)) as client:
            x, ids, weights = make_spread_batch()
            with client.run_iteration(0):
                handle = client.dispatch(
                    {rank: (x.requires_grad_(requires_grad), ids, weights)}, label=0
                )
                terms = {rank: run_expert(0, None, handle[rank].x)}
                client.combine(terms, handle)[rank].output.sum().backward()
            if kind == "worker":
                with pytest.raises(hulmesh.InvalidArgument, match="trainable=True, or enter run_"):
                    client.exchange({rank: (x, ids, weights)}, label=0)
            time.sleep(rank)
            optimizer.step()
            with torch.no_grad(), contextlib.ExitStack() as scope:
                if kind != "trainable":
                    scope.enter_context(client.run_iteration(1))
                return (
                    client.exchange({rank: (x, ids, weights)}, label=0)[rank]
                    .output.unique()
                    .tolist()
                )

    expected_scale = 1 - 6 * HIDDEN_SIZE
    assert run_thread_ranks(2, run_rank) == [[2 * expected_scale]] * 2


@pytest.mark.parametrize("failure", ["invalid_call", "reject_step", "timeout"])
def test_calls_stay_paired_if_the_first_one_after_a_backward_pass_fails(cluster, failure):
    def run_rank(rank, comm):
        experts, batch = Experts(), make_batch(rank)
        with connect_trainer(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            client.exchange({rank: batch}, label=0)[rank].output.sum().backward()
            if rank == 0:
                with pytest.raises(hulmesh.StepFailed):
                    client.exchange(
                        {0: batch},
                        timeout=RECORDED_TIMEOUT_SECONDS if failure == "timeout" else None,
                        label=0,
                    )
            if failure == "timeout":
                comm.Barrier()
            if rank == 1 and failure == "reject_step":
                client.reject_step("no batch")
            elif rank == 1:
                with pytest.raises((hulmesh.InvalidArgument, hulmesh.StepFailed)):
                    client.exchange({1: batch if failure == "timeout" else None}, label=0)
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
        with connect_trainer(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            rows = [x]
            for _ in range(2):
                rows.append(client.exchange({rank: (rows[-1], ids, weights)}, label=0)[rank].output)
            if rank == 1:
                rows[2 - finished_layer_count].register_hook(raise_error)
                with pytest.raises(MemoryError):
                    rows[2].sum().backward()
                client.reject_step("out of memory")
            else:
                with pytest.raises(hulmesh.StepFailed, match="out of memory"):
                    rows[2].sum().backward()
                    client.exchange({}, label=0)
            comm.Barrier()
            assert_calls_are_paired(client, rank, experts)

    run_thread_ranks(2, run_rank)


def test_calls_stay_paired_if_one_rank_misses_the_outcome_of_a_backward_pass(cluster):
    def run_rank(rank, comm):
        def take_step_without_outcome(*arguments):
            hulmesh.Client._take_empty_step(client, *arguments)
            raise hulmesh.OutcomeUnknown("the acknowledgement is late", (0, 0))

        experts = Experts()
        with connect_trainer(cluster, experts, [rank], world=range(2)) as client:
            comm.Barrier()
            loss = client.exchange({rank: make_batch(rank)}, label=0)[rank].output.sum()
            if rank == 1:
                client._take_empty_step = take_step_without_outcome
                with pytest.raises(hulmesh.OutcomeUnknown):
                    loss.backward()
                del client._take_empty_step
            else:
                loss.backward()
            assert_calls_are_paired(client, rank, experts)

    run_thread_ranks(2, run_rank)


@pytest.mark.parametrize("method", ["exchange", "submit"])
@pytest.mark.parametrize("sends_to_peer", [False, True])
def test_exception_of_a_trainable_expert_fails_the_pass_of_the_peer(cluster, method, sends_to_peer):
    def run_rank(rank, comm):
        def run_expert(layer, expert, rows):
            if (rank, layer) == (1, 1):
                raise MemoryError
            return experts(layer, expert, rows)

        experts, (x, ids, weights) = Experts(), make_batch(rank)
        batch = (x, ids if sends_to_peer else ids % 2 + 2 * rank, weights)
        with connect_trainer(cluster, run_expert, [rank], world=range(2)) as client:
            if rank == 1:
                with pytest.raises(MemoryError):
                    getattr(client, method)({1: batch}, layer=1, label=0)
            else:
                expectation = pytest.raises(hulmesh.TokensRefused)
                with expectation if sends_to_peer else contextlib.nullcontext():
                    client.exchange({0: batch}, layer=1, label=0)
            with pytest.raises(hulmesh.StepFailed):
                client.exchange({rank: batch}, label=0)
            assert_calls_are_paired(client, rank, experts)

    run_thread_ranks(2, run_rank)


def test_rank_without_tokens_or_parameters_takes_part_in_the_backward_pass(cluster):
    def run_rank(rank, comm):
        experts = Experts().requires_grad_(rank == 1)
        with connect_trainer(cluster, experts, [rank], world=range(2)) as client:
            client.exchange({1: make_batch()} if rank == 1 else {}, label=0)[
                rank
            ].output.sum().backward()
        return experts.weights.grad

    assert_is_close(run_thread_ranks(2, run_rank)[1][2:], compute_plain_gradients()[1][2:])


def test_job_with_one_trainable_client_and_one_worker_fails(cluster):
    def run_rank(rank, comm):
        connect = [connect_trainer, connect_worker][rank]
        with connect(cluster, Experts(), [rank], world=range(2)) as client:
            with pytest.raises(hulmesh.StepFailed) as failure:
                client.exchange({rank: make_batch()}, label=0)
            assert failure.value.reason == hulmesh.FailureReason.MISMATCH

    run_thread_ranks(2, run_rank)


@pytest.mark.parametrize("selects_weights", [False, True])
def test_repeated_iterations_give_the_weights_of_a_run_without_exceptions(cluster, selects_weights):
    """With `selects_weights`, each backward pass leaves its last step open."""
    locations = ["start", "expert", "between", "loss", "expert_backward", "between_backward", "end"]
    schedule = list(itertools.product(locations, range(2)))

    def train_rank(rank, faults):
        def raise_at(location):
            if faults.get(index) == (location, rank):
                del faults[index]
                raise MemoryError

        def run_expert(layer, expert, rows):
            raise_at("expert")
            outputs = experts(layer, expert, rows)
            outputs.register_hook(lambda gradient: raise_at("expert_backward"))
            return outputs

        experts, index, failure_count = Experts(), 0, 0
        optimizer = torch.optim.SGD(experts.parameters(), lr=0.01)
        with connect_trainer(cluster, run_expert, [rank], world=range(2)) as client:
            while index < len(schedule):
                optimizer.zero_grad()
                x, ids, weights = make_batch(2 * index + rank)
                try:
                    with client.run_iteration(index):
                        raise_at("start")
                        x = client.exchange({rank: (x, ids, weights)})[rank].output
                        raise_at("between")
                        x.register_hook(lambda gradient: raise_at("between_backward"))
                        loss = client.exchange({rank: (x, ids, weights)}, 1)[rank].output.sum()
                        raise_at("loss")
                        loss.backward(inputs=[experts.weights] if selects_weights else None)
                        raise_at("end")
                except (MemoryError, hulmesh.IterationFailed):
                    failure_count += 1
                    assert failure_count <= len(schedule)
                else:
                    optimizer.step()
                    index += 1
        return experts.weights.tolist(), failure_count

    expected = run_thread_ranks(2, lambda rank, comm: train_rank(rank, {})[0])
    actual = run_thread_ranks(2, lambda rank, comm: train_rank(rank, dict(enumerate(schedule))))
    assert actual == [(each, len(schedule)) for each in expected]


def test_inputs_may_change_after_submit(cluster):
    experts, (leaf, ids, weights) = Experts(), make_batch(requires_grad=True)
    with connect_trainer(cluster, experts) as client:
        x = leaf.clone()
        step = client.submit({0: (x, ids, weights)})
        x *= 3
        weights.zero_()
        step.get_outputs()[0].output.sum().backward()
    for actual, expected in zip((leaf, experts.weights), compute_plain_gradients(), strict=True):
        assert_is_close(actual.grad, expected)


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
        with cluster.connect([rank], world=range(2), model_id="model") as client:
            handles = [client.dispatch({rank: batch}, label=0) for batch in batches]
            for scale, handle in list(enumerate(handles, 1))[::order]:
                step = client.submit_combine({rank: scale * handle[rank].x}, handle)
                loss += step.get_outputs()[rank].output.sum()
            loss.backward()
        return [batch[0].grad.unique().tolist() for batch in batches]

    assert run_thread_ranks(2, run_rank) == [[[2], [4], [6]]] * 2
