"""Starts eight machines, sends tokens through experts written in NumPy, and checks the result."""

import numpy as np

import hulmesh
from hulmesh import reference


def run_expert(layer: int, expert: int, rows: reference.Rows) -> reference.Bf16Array:
    assert not isinstance(rows, tuple)  # A pair is FP8.
    return reference.round_to_bf16(np.tanh(reference.convert_bf16_to_float(rows) + expert))


random = np.random.default_rng(0)
x = reference.round_to_bf16(random.standard_normal((100, 256)))
topk_idx = random.integers(0, 16, (100, 4))
topk_weights = random.random((100, 4), np.float32)

with (
    hulmesh.LocalCluster("2x2x2", experts=16, top_k=4, hidden=256, expert_mode="client") as cluster,
    cluster.connect(expert_fn=run_expert) as client,
):
    result = client.exchange({0: (x, topk_idx, topk_weights)})

expected = reference.run_exchange(x, topk_idx, topk_weights, expert_fn=run_expert)
np.testing.assert_array_equal(result[0].output, expected)
print(f"step {result.step}: {len(expected)} tokens equal the reference")
