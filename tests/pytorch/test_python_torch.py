"""PyTorch tensors and the examples. `scripts/test examples` runs these."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import hulmesh
from python_support import compute_expected, make_batch, run_script, start_small_cluster

torch = pytest.importorskip("torch")


def get_bits(tensor):
    return tensor.view(torch.int16).numpy().view(np.uint16)


def test_non_contiguous_bf16_tensors_with_gradients_round_trip():
    with (
        start_small_cluster(expert_mode="client") as cluster,
        cluster.connect(expert_fn=lambda layer, expert, rows: rows * 2, tensors=True) as client,
    ):
        x = torch.randn(64, 10, requires_grad=True).bfloat16().T
        ids = torch.tensor([[1, 7, -1, 12]]).expand(10, 4)
        result = client.exchange({0: (x, ids, torch.full((10, 4), 0.5, dtype=torch.bfloat16))})
        assert torch.equal(result[0].output, x * 3)
        assert result[0].refused.dtype == torch.bool and result[1].output.shape == (0, 64)
        assert torch.equal(client.fetch(result.step, 0).output, x * 3)
        with pytest.raises(hulmesh.InvalidArgument, match="rank 0: x has dtype float16"):
            client.exchange({0: (x.half(), ids, ids.float())})


def test_fp8_tensors_with_column_major_scales_equal_their_bits():
    with (
        start_small_cluster(dispatch_dtype="fp8", hidden=300) as cluster,
        cluster.connect() as client,
    ):
        (values, scales), ids, weights = batch = make_batch(client.settings, 7)
        x = (torch.tensor(values).view(torch.float8_e4m3fn), torch.tensor(scales.T.copy()).T)
        output = client.exchange({0: (x, torch.tensor(ids), torch.tensor(weights))})[0].output
        assert output.dtype == torch.bfloat16
        np.testing.assert_array_equal(get_bits(output), compute_expected(batch))


@pytest.mark.parametrize("mode", [torch.no_grad, torch.inference_mode])
def test_compiled_layer_gives_the_eager_bits(mode):
    def run_layer(x, ids, weights):
        first = client.exchange({0: (x * 2, ids, weights)})[0].output
        return client.submit({0: (first, ids, weights)}).result()[0].output + x

    torch.compiler.reset()
    compiled_layer = torch.compile(run_layer, backend="aot_eager")
    with start_small_cluster("2x1x1") as cluster, cluster.connect() as client, mode():
        for count in (5, 0, 1500):
            ids = torch.randint(16, (count, 4))
            batch = (torch.randn(count, 64).bfloat16(), ids, torch.rand(count, 4))
            assert torch.equal(compiled_layer(*batch), run_layer(*batch))


@pytest.mark.parametrize("name", ["deepseek_v3_moe.py", "deep_ep_layer.py"])
def test_example_passes_its_own_check(name):
    path = Path(__file__).parents[2] / "examples" / name
    environment = os.environ | {"PYTHONPATH": str(Path(hulmesh.__file__).parent.parent)}
    subprocess.run([sys.executable, path], env=environment, check=True, timeout=300)


def test_expert_thread_uses_the_thread_count_of_its_process(monkeypatch):
    monkeypatch.delenv("OMP_NUM_THREADS", raising=False)
    script = """
import torch
torch.set_num_threads(1)
matrix = torch.ones(2048, 2048).bfloat16()
def run_expert(layer, expert, rows):
    thread_count = len(os.listdir("/proc/self/task"))
    torch.nn.functional.linear(matrix[:1], matrix)
    print(len(os.listdir("/proc/self/task")) - thread_count)
    return rows
with hulmesh.connect(sys.argv[1], [0], expert_fn=run_expert, tensors=True) as client:
    client.exchange({0: (torch.ones(1, 64).bfloat16(), [[0, -1, -1, -1]], torch.ones(1, 4))})
"""
    with start_small_cluster("1x1x1", expert_mode="client") as cluster:
        assert run_script(script, cluster.state_dir).stdout.split() == ["0"]
