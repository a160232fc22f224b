"""A random expert gets the gradients that plain PyTorch gives it with the same seeds (CN80)."""

import numpy as np
import pytest

from python_support import define_cluster_fixture
from torch_support import torch

checkpoint_module = pytest.importorskip("torch.utils.checkpoint")
cluster = define_cluster_fixture("module", torus="1x1x1", top_k=1, expert_mode="client")


class MaskedProduct(torch.autograd.Function):
    @staticmethod
    def forward(context, adapter, mask):
        context.mask = mask
        return adapter * mask

    @staticmethod
    def backward(context, gradient):
        return (gradient * context.mask).sum(0), None


class OtherCheckpoint(checkpoint_module.CheckpointFunction):
    """Stands for the reentrant checkpoint of another library."""


def run_with_checkpoint(function, rows):
    return checkpoint_module.checkpoint(function, rows, use_reentrant=True)


def multiply_in_float16(rows, mask, adapter):
    return rows.half() * mask * adapter.half()


def create_expert(kind, adapter):
    """Seeds all generators, so each call of this function gives an equal expert."""
    torch.manual_seed(0)
    generator, numpy_generator = torch.Generator().manual_seed(1), np.random.default_rng(2)
    factors, functional = iter([3]), torch.nn.functional

    def drop_with_forked_generator(rows):
        with torch.random.fork_rng(devices=[]):
            return functional.dropout(rows, 0.5) * adapter

    def compute_term(rows):
        mask = torch.from_numpy(numpy_generator.random(rows.shape) < 0.5)

        def apply_mask(rows):
            return rows * mask * adapter

        def apply_mask_and_transform(rows):
            return apply_mask(rows) * torch.func.grad(torch.sin)(torch.zeros(()))

        def compute_attention():
            return functional.scaled_dot_product_attention(rows, rows, rows, dropout_p=0.5)

        return {
            "dropout": lambda: functional.dropout(rows, 0.5) * adapter,
            "generator": lambda: rows * torch.rand(rows.shape, generator=generator) * adapter,
            "forked_generator": lambda: drop_with_forked_generator(rows),
            "attention": lambda: compute_attention() * adapter,
            "numpy_mask": lambda: apply_mask(rows),
            "numpy_scalar": lambda: rows * adapter * numpy_generator.random(),
            "rare_choice": lambda: rows * adapter * next(factors, 1),
            "custom_function": lambda: MaskedProduct.apply(adapter, mask),
            "custom_function_in_float16": lambda: MaskedProduct.apply(adapter.half(), mask),
            "compiled_in_float16": lambda: torch.compile(multiply_in_float16, backend="aot_eager")(
                rows, mask, adapter
            ),
            "checkpoint": lambda: run_with_checkpoint(apply_mask, rows),
            "nested_checkpoints": lambda: run_with_checkpoint(
                lambda rows: run_with_checkpoint(apply_mask, rows), rows
            ),
            "checkpoint_with_transform": lambda: run_with_checkpoint(
                apply_mask_and_transform, rows
            ),
            "other_checkpoint": lambda: OtherCheckpoint.apply(apply_mask, True, rows),
        }[kind]()

    return lambda layer, expert, rows: (rows + compute_term(rows)).bfloat16()


@pytest.mark.filterwarnings("ignore:None of the inputs have requires_grad")
@pytest.mark.parametrize("scale", [0.0, 0.5])  # The outputs of a new adapter do not show its mask.
@pytest.mark.parametrize(
    "kind",
    [
        *("dropout", "generator", "forked_generator", "attention", "rare_choice"),
        *("numpy_mask", "numpy_scalar", "custom_function"),
        *("custom_function_in_float16", "compiled_in_float16"),
        *("checkpoint", "nested_checkpoints", "checkpoint_with_transform", "other_checkpoint"),
    ],
)
def test_gradients_have_the_bits_of_plain_pytorch(cluster, kind, scale):
    def run_exchange(function, x):
        with cluster.connect(expert_fn=function, trainable=True) as client:
            batch = (x, torch.zeros(len(x), 1, dtype=torch.long), torch.ones(len(x), 1))
            return run_backward(client.exchange({0: batch})[0].output)

    def run_backward(output):
        output.sum().backward()
        return output

    def compute_results(run_pass):
        x = torch.linspace(-1, 1, 8 * 64).view(8, 64).bfloat16().requires_grad_()
        adapter = torch.full([64], scale, requires_grad=True)
        output = run_pass(create_expert(kind, adapter), x)
        assert adapter.grad.any()
        return output.tolist(), x.grad.tolist(), adapter.grad.tolist()

    expected = compute_results(lambda function, x: run_backward(function(0, 0, x)))
    assert compute_results(run_exchange) == expected
