"""A backward pass through `exchange` runs each hook once, and permits offloading."""

import gc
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
        self.client = cluster.connect(tensors=True, expert_fn=self.run_expert)

    def run_expert(self, layer, expert, rows):
        self.before_expert_call()
        return rows * self.weight.bfloat16()

    def forward(self, x):
        rows = (x * self.input_scale).bfloat16()
        batch = (rows, torch.zeros(1, 1, dtype=torch.long), torch.ones(1, 1))
        return self.client.exchange({0: batch})[0].output


@pytest.fixture
def layer(cluster):
    layer = ScalingLayer(cluster)
    with layer.client:
        yield layer


def make_rows():
    return torch.ones(1, 64, requires_grad=True)


@pytest.mark.parametrize(
    "has_tensor_hook",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="CN98"))],
)
def test_hook_of_the_accumulator_runs_once(layer, has_tensor_hook):
    def halve_gradient(*arguments):
        layer.weight.grad /= 2

    if has_tensor_hook:
        layer.weight.register_hook(lambda gradient: gradient)
    accumulator = torch.autograd.graph.get_gradient_edge(layer.weight).node
    accumulator.register_hook(halve_gradient)
    layer(make_rows()).sum().backward()
    assert layer.weight.grad.tolist() == [0.5] * 64


def test_distributed_data_parallel_may_contain_the_experts():
    script = """
from python_support import start_small_cluster
from test_python_torch_accumulator_hooks import ScalingLayer, make_rows, torch

store = torch.distributed.HashStore()
torch.distributed.init_process_group("gloo", store=store, rank=0, world_size=1)
with start_small_cluster("1x1x1", top_k=1, expert_mode="client") as cluster:
    layer = ScalingLayer(cluster)
    model = torch.nn.parallel.DistributedDataParallel(layer)
    with layer.client:
        for _ in range(3):
            model(make_rows()).sum().backward()
torch.distributed.destroy_process_group()
assert layer.weight.grad.tolist() == [3] * 64
"""
    assert run_script(script, cwd=Path(__file__).parent, timeout=200).returncode == 0


def test_hook_that_the_expert_function_registers_runs_once(layer):
    handles = []

    def replace_hook():
        if handles:
            handles.pop().remove()
        handles.append(layer.weight.register_hook(lambda gradient: gradient / 2))

    loss = layer(make_rows()).sum()
    layer.before_expert_call = replace_hook
    loss.backward()
    assert layer.weight.grad.tolist() == [0.5] * 64


def test_parameter_with_a_hook_may_be_frozen_after_the_forward_pass(layer):
    hook, rows = mock.Mock(return_value=None), make_rows()
    layer.weight.register_post_accumulate_grad_hook(hook)
    for is_trainable in (True, False):
        loss = layer(rows).sum()
        layer.weight.requires_grad_(is_trainable)
        loss.backward()
    assert layer.weight.grad.tolist() == [1] * 64 and rows.grad.tolist() == [[4] * 64]
    assert hook.call_count == 1


@pytest.mark.xfail(strict=True, reason="CN98")
def test_multi_gradient_hook_runs_for_selected_inputs(layer):
    hook, rows = mock.Mock(return_value=None), make_rows()
    torch.autograd.graph.register_multi_grad_hook([layer.weight], hook)
    layer(rows).sum().backward(inputs=[rows, layer.weight])
    assert hook.call_count == 1 and layer.weight.grad.tolist() == [1] * 64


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
    data = layer.weight.data
    layer.weight.data = data.bfloat16()
    loss = layer(make_rows()).sum()
    layer.weight.data = data
    loss.backward()
    assert layer.weight.grad.dtype == torch.float32


@pytest.mark.xfail(strict=True, reason="CN98")
def test_accumulator_hook_of_an_expert_without_tokens_does_not_run(layer):
    hook = mock.Mock(return_value=None)
    accumulator = torch.autograd.graph.get_gradient_edge(layer.weight).node
    accumulator.register_hook(hook)
    batch = (make_rows().bfloat16(), torch.full((1, 1), -1), torch.ones(1, 1))
    layer.client.exchange({0: batch})[0].output.sum().backward()
    assert hook.call_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CN99")
def test_backward_pass_under_save_on_cpu_frees_the_activations(cluster):
    references = []

    def run_expert(layer, expert, rows):
        hidden = rows.relu()
        references.append(torch.multiprocessing.reductions.StorageWeakRef(hidden.untyped_storage()))
        return 2 * hidden

    batch = (make_rows().bfloat16(), torch.zeros(1, 1, dtype=torch.long), torch.ones(1, 1))
    with (
        cluster.connect(tensors=True, expert_fn=run_expert) as client,
        torch.autograd.graph.save_on_cpu(),
    ):
        client.exchange({0: batch})[0].output.sum().backward()
    gc.collect()
    assert all(each.expired() for each in references)


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="CN99")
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
    with cluster.connect(tensors=True, expert_fn=run_expert) as client:
        loss = client.exchange({0: batch})[0].output.sum()
        placeholder = weight.data = data
        loss.backward()
    assert weight.grad.tolist() == [1] * 64
