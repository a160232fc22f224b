"""A backward pass through `exchange` runs each hook once, and permits offloading."""

import contextlib
import functools
import gc
import threading
from pathlib import Path
from unittest import mock

import pytest

from python_support import define_cluster_fixture, run_script
from torch_support import torch

cluster = define_cluster_fixture("module", torus="1x1x1", top_k=1, expert_mode="client")


class ScalingLayer(torch.nn.Module):
    """Multiplies its rows by `weight` in expert 0."""

    def __init__(self, cluster):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.full((64,), 2.0))
        self.input_scale = torch.nn.Parameter(torch.ones(64))
        self.before_expert_call = lambda: None
        self.multiply = torch.mul
        self.client = cluster.connect(trainable=True, expert_fn=self.run_expert)

    def run_expert(self, layer, expert, rows):
        self.before_expert_call()
        return self.multiply(rows, self.weight.bfloat16())

    def run_plain_layer(self, x):
        return self.run_expert(0, 0, (x * self.input_scale).bfloat16())

    def forward(self, x, expert=0):
        rows = (x * self.input_scale).bfloat16()
        batch = (rows, torch.full((1, 1), expert), torch.ones(1, 1))
        return self.client.exchange({0: batch})[0].output


@pytest.fixture
def layer(cluster):
    layer = ScalingLayer(cluster)
    with layer.client:
        yield layer


def make_rows():
    return torch.ones(1, 64, requires_grad=True)


class Identity(torch.autograd.Function):
    """Calls `callback` in its backward function."""

    @staticmethod
    def forward(context, rows, callback):
        context.callback = callback
        return rows.clone()

    @staticmethod
    def backward(context, gradient):
        context.callback()
        return gradient, None


def run_with_checkpoint(function, *arguments):
    return torch.utils.checkpoint.checkpoint(function, *arguments, use_reentrant=True)


def configure_expert(layer, kind):
    if kind == "tensor_hook":
        layer.weight.register_hook(lambda gradient: gradient.clone())
    elif kind == "custom":
        layer.multiply = lambda rows, weight: Identity.apply(rows * weight, lambda: None)
    elif kind == "compiled":
        layer.multiply = torch.compile(lambda rows, weight: rows * weight, backend="aot_eager")
    elif kind == "checkpoint":
        layer.multiply = lambda rows, weight: run_with_checkpoint(torch.mul, rows, weight)
    elif kind == "branch":  # A row of zeros would not reach the parameter.
        layer.multiply = lambda rows, weight: rows * weight if rows.any() else rows
    elif kind == "bias_branch":
        bias = torch.zeros(64, dtype=torch.bfloat16, requires_grad=True)
        layer.multiply = lambda rows, weight: rows * weight + (bias if rows.any() else 0)


@pytest.mark.filterwarnings("ignore:None of the inputs have requires_grad")
@pytest.mark.parametrize(
    "kind", ["plain", "tensor_hook", "custom", "compiled", "checkpoint", "branch"]
)
def test_hooks_of_the_accumulator_run_once(layer, kind):
    def halve_gradient(*arguments):
        layer.weight.grad /= 2

    configure_expert(layer, kind)
    accumulator = torch.autograd.graph.get_gradient_edge(layer.weight).node
    accumulator.register_prehook(lambda gradients: (gradients[0] / 4,))
    accumulator.register_hook(halve_gradient)
    layer(make_rows()).sum().backward()
    assert layer.weight.grad.tolist() == [0.125] * 64


def train_data_parallel_layer(cluster, kind, has_outer_checkpoint):
    layer = ScalingLayer(cluster)
    configure_expert(layer, kind)
    if has_outer_checkpoint:
        layer.forward = functools.partial(run_with_checkpoint, layer.forward)
    model = torch.nn.parallel.DistributedDataParallel(layer)
    with layer.client:
        for _ in range(3):
            model(make_rows()).sum().backward()
    assert layer.weight.grad.tolist() == [3] * 64, kind


@pytest.mark.parametrize("has_outer_checkpoint", [False, True])  # CN98
def test_distributed_data_parallel_may_contain_the_experts(has_outer_checkpoint):
    kinds = ["plain", "tensor_hook", "custom", "compiled", "checkpoint", "branch", "bias_branch"]
    script = f"""
sys.path.append("../support")
from python_support import start_small_cluster
from test_python_torch_accumulator_hooks import torch, train_data_parallel_layer

store = torch.distributed.HashStore()
torch.distributed.init_process_group("gloo", store=store, rank=0, world_size=1)
with start_small_cluster("1x1x1", top_k=1, expert_mode="client") as cluster:
    for kind in {kinds}:
        train_data_parallel_layer(cluster, kind, {has_outer_checkpoint})
torch.distributed.destroy_process_group()
"""
    assert run_script(script, cwd=Path(__file__).parent, timeout=200).returncode == 0


def test_custom_backward_function_reads_the_accumulated_gradient(layer):
    """As that of a sharded module does, to reduce the gradient."""

    def read_gradient():
        gradients.append(layer.weight.grad.tolist())

    def multiply_rows(rows, weight):
        return (Identity.apply(rows, read_gradient) * layer.weight).bfloat16()

    gradients, layer.multiply = [], multiply_rows
    layer(make_rows()).sum().backward()
    assert gradients == [[1] * 64]


def test_hook_that_the_expert_function_registers_runs_once(layer):
    handles = []

    def replace_hook():
        if handles:
            handles.pop().remove()
        handles.append(layer.weight.register_hook(lambda gradient: gradient / 2))

    layer.before_expert_call = replace_hook
    layer(make_rows()).sum().backward()
    assert layer.weight.grad.tolist() == [0.5] * 64


def test_parameter_with_a_hook_may_be_frozen_after_the_forward_pass(layer):
    def run_passes(forward):
        hook, rows = mock.Mock(return_value=None), make_rows()
        layer.requires_grad_(True).zero_grad()
        with layer.weight.register_post_accumulate_grad_hook(hook):
            for is_trainable in (True, False):
                loss = forward(rows).sum()
                layer.weight.requires_grad_(is_trainable)
                loss.backward()
        return layer.weight.grad.tolist(), rows.grad.tolist(), hook.call_count

    assert run_passes(layer) == run_passes(layer.run_plain_layer)


def test_multi_gradient_hook_runs_for_selected_inputs(layer):
    hook, rows = mock.Mock(return_value=None), make_rows()
    torch.autograd.graph.register_multi_grad_hook([layer.weight], hook)
    layer(rows).sum().backward(inputs=[rows, layer.weight])
    assert hook.call_count == 1 and layer.weight.grad.tolist() == [1] * 64


@pytest.mark.parametrize("expert", [0, -1])
def test_multi_gradient_hook_gets_the_gradient_of_a_parameter_outside_the_experts(layer, expert):
    hook = mock.Mock(return_value=None)
    torch.autograd.graph.register_multi_grad_hook([layer.weight, layer.input_scale], hook)
    layer(make_rows(), expert).sum().backward()
    assert hook.call_args.args[0][1].tolist() == [2 if expert == 0 else 0] * 64


@pytest.mark.parametrize("is_selected", [True, False])
def test_parameter_that_a_row_of_zeros_does_not_reach_may_be_selected(layer, is_selected):
    configure_expert(layer, "branch")
    inputs = layer.parameters() if is_selected else [layer.input_scale]
    layer(make_rows()).sum().backward(inputs=list(inputs))
    assert layer.weight.grad.tolist() == [1] * 64 if is_selected else layer.weight.grad is None


@pytest.mark.parametrize("method", ["backward", "grad"])  # CN100
def test_parameter_that_a_row_of_zeros_does_not_reach_may_be_the_only_input(layer, method):
    configure_expert(layer, "branch")
    loss = layer(make_rows()).sum()
    if method == "grad":
        (layer.weight.grad,) = torch.autograd.grad(loss, layer.weight, allow_unused=True)
    else:
        loss.backward(inputs=[layer.weight])
    assert layer.weight.grad is not None and layer.weight.grad.tolist() == [1] * 64


@pytest.mark.parametrize("is_selective", [True, False])
def test_hook_runs_once_after_a_custom_function_that_accumulates_by_itself(layer, is_selective):
    class FusedBias(torch.autograd.Function):
        @staticmethod
        def forward(context, rows, weight):
            return rows + weight.bfloat16()

        @staticmethod
        def backward(context, gradient):
            layer.weight.grad = gradient.float().sum(0)
            return gradient, None

    hook = mock.Mock(return_value=None)
    layer.weight.register_post_accumulate_grad_hook(hook)
    layer.multiply = lambda rows, weight: FusedBias.apply(rows, layer.weight)
    loss = sum(layer(make_rows(), expert).sum() for expert in (-1, 0, -1))
    loss.backward(inputs=[layer.weight] if is_selective else None)
    assert hook.call_count == 1 and layer.weight.grad.tolist() == [1] * 64


def test_hooks_of_selected_inputs_run_once_for_two_calls(layer):
    hook = mock.Mock(return_value=None)
    layer.weight.register_hook(lambda gradient: gradient.clamp(max=1.5))
    layer.weight.register_post_accumulate_grad_hook(hook)
    (layer(make_rows()) + layer(make_rows())).sum().backward(inputs=[layer.weight])
    assert hook.call_count == 1 and layer.weight.grad.tolist() == [1.5] * 64


def test_overlapping_passes_of_two_threads_restore_a_hook(layer):
    def pause_first_pass():
        is_paused.set()
        may_resume.wait(60)

    def finish_first_pass():
        may_resume.set()
        thread.join()

    is_paused, may_resume = threading.Event(), threading.Event()
    hook = mock.Mock(return_value=None)
    layer.weight.register_hook(hook)
    first_loss = layer(Identity.apply(make_rows(), pause_first_pass)).sum()
    thread = threading.Thread(target=first_loss.backward)
    thread.start()
    assert is_paused.wait(60)
    layer(Identity.apply(make_rows(), finish_first_pass)).sum().backward()
    assert hook.call_count == 2 and list(layer.weight._backward_hooks.values()) == [hook]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("kind", ["plain", "custom"])
def test_expert_gets_its_gradient_under_compiled_autograd(layer, kind):
    pytest.importorskip("hulmesh.transformers")  # It registers a hook for all modules.
    configure_expert(layer, kind)
    try:
        with pytest.importorskip("torch._dynamo.config").patch(compiled_autograd=True):
            run_backward = torch.compile(lambda loss: loss.backward(), backend="aot_eager")
            run_backward(layer(make_rows()).sum())
    finally:
        torch.compiler.reset()
    assert layer.weight.grad is not None and layer.weight.grad.tolist() == [1] * 64


@pytest.mark.parametrize("expert", [0, -1])  # CN98
def test_hook_runs_once_under_compiled_autograd(layer, expert):
    gradients = []
    layer.weight.register_hook(lambda gradient: gradients.append(gradient))
    loss = layer(make_rows(), expert).sum()
    compiled_autograd = pytest.importorskip("torch._dynamo.compiled_autograd")
    try:
        with compiled_autograd._enable(lambda graph: graph):
            loss.backward()
    finally:
        torch.compiler.reset()
    assert len(gradients) == (1 if expert == 0 else 0)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("expert", [0, -1])  # CN98
def test_gradients_of_two_calls_are_summed_under_compiled_autograd(layer, expert):
    try:
        with pytest.importorskip("torch._dynamo.config").patch(compiled_autograd=True):
            run_backward = torch.compile(lambda loss: loss.backward(), backend="aot_eager")
            run_backward(layer(make_rows()).sum() + layer(make_rows(), expert).sum())
    finally:
        torch.compiler.reset()
    assert layer.weight.grad.tolist() == [2 if expert == 0 else 1] * 64


def test_trace_records_an_autograd_function_that_calls_exchange(layer):
    class Wrapper(torch.autograd.Function):
        @staticmethod
        def forward(context, x):
            return layer(x)

    layer.requires_grad_(False)
    with torch.no_grad():
        traced = torch.jit.trace(lambda x: x + Wrapper.apply(x), torch.ones(1, 64))
        assert traced(torch.full((1, 64), 5.0)).tolist() == [[15] * 64]


def test_accumulator_prehook_applies_to_a_parameter_with_a_post_accumulate_hook(layer):
    hook = mock.Mock(return_value=None)
    layer.weight.register_post_accumulate_grad_hook(hook)
    accumulator = torch.autograd.graph.get_gradient_edge(layer.weight).node
    accumulator.register_prehook(lambda values: None if values[0] is None else (values[0] / 2,))
    layer(make_rows()).sum().backward()
    assert layer.weight.grad.tolist() == [0.5] * 64 and hook.call_count == 1


def test_parameter_may_change_its_dtype_after_the_forward_pass(layer):
    def run_pass(forward):
        layer.zero_grad()
        data = layer.weight.data
        layer.weight.data = data.bfloat16()
        loss = forward(make_rows()).sum()
        layer.weight.data = data
        loss.backward()
        return layer.weight.grad.dtype, layer.weight.grad.tolist()

    assert run_pass(layer) == run_pass(layer.run_plain_layer)


def test_hooks_of_an_expert_run_only_if_it_has_tokens(layer):
    hooks = [mock.Mock(return_value=None) for _ in range(5)]
    accumulator = torch.autograd.graph.get_gradient_edge(layer.weight).node
    accumulator.register_prehook(hooks[0])
    accumulator.register_hook(hooks[1])
    layer.weight.register_hook(hooks[2])
    layer.weight.register_post_accumulate_grad_hook(hooks[3])
    torch.autograd.graph.register_multi_grad_hook([layer.weight], hooks[4])
    for expert, call_count in ((-1, 0), (0, 1), (-1, 1), (0, 2)):
        layer(make_rows(), expert).sum().backward()
        assert [hook.call_count for hook in hooks] == [call_count] * 5


@pytest.mark.parametrize("scope", ["pass", "selected_inputs", "expert"])
def test_backward_pass_under_save_on_cpu_frees_the_activations(cluster, scope):
    references, save_on_cpu = [], torch.autograd.graph.save_on_cpu

    def run_expert(layer, expert, rows):
        with save_on_cpu() if scope == "expert" else contextlib.nullcontext():
            hidden = (rows * weight).relu()
        references.append(torch.multiprocessing.reductions.StorageWeakRef(hidden.untyped_storage()))
        return 2 * hidden.bfloat16()

    x, weight = make_rows(), make_rows()
    batch = (x.bfloat16(), torch.zeros(1, 1, dtype=torch.long), torch.ones(1, 1))
    with (
        cluster.connect(trainable=True, expert_fn=run_expert) as client,
        contextlib.nullcontext() if scope == "expert" else save_on_cpu(),
    ):
        loss = client.exchange({0: batch})[0].output.sum()
        loss.backward(inputs=[x] if scope == "selected_inputs" else None)
    gc.collect()
    assert x.grad.tolist() == [[2] * 64]
    assert all(each.expired() for each in references)


def test_parameter_may_be_an_empty_placeholder_between_the_passes(cluster):
    data = torch.ones(64)
    weight = torch.nn.Parameter(data)
    placeholder = torch.empty(0)

    def run_expert(layer, expert, rows):
        weight.data = data
        output = (rows * weight).bfloat16()
        weight.data = placeholder
        return output

    batch = (make_rows().bfloat16(), torch.zeros(1, 1, dtype=torch.long), torch.ones(1, 1))
    with cluster.connect(trainable=True, expert_fn=run_expert) as client:
        loss = client.exchange({0: batch})[0].output.sum()
        placeholder = weight.data = data
        loss.backward()
    assert weight.grad.tolist() == [1] * 64
