"""The memory of an engine's experts across placement changes."""

import subprocess
import sys

from vllm_support import ENGINE_FLAGS, TIMEOUT_SECONDS, make_environment, save_random_checkpoint

import hulmesh

# vLLM freezes the objects that exist at its start, so the collector never visits those.
SCRIPT = """
import gc, torch
from hulmesh.vllm.expert_server import UniProcExecutor, parse_engine_arguments

def count_tensor_bytes():
    tensors = [each for each in gc.get_objects() if issubclass(type(each), torch.Tensor)]
    storages = [each.untyped_storage() for each in tensors]
    return sum({each.data_ptr(): each.nbytes() for each in storages}.values())

config = parse_engine_arguments().create_engine_config()
store = UniProcExecutor(config).driver_worker.get_model().hulmesh_engine._store
gc.disable()
byte_counts = []
for expert in range(4):
    store.load_experts(0, [[expert, expert + 1]])
    store.run_experts(0, [expert], [1], torch.ones(1, 128, dtype=torch.bfloat16))
    store.drop_experts(0, [[expert]])
    byte_counts.append(count_tensor_bytes())
assert len(set(byte_counts)) == 1, byte_counts
"""


def test_replaced_layer_is_freed_without_the_garbage_collector(tmp_path):
    model = save_random_checkpoint(tmp_path / "model")
    sizes = {"experts": 12, "top_k": 3, "hidden": 128, "layers": 2}
    with hulmesh.LocalCluster("2x1x1", expert_mode="client", **sizes) as cluster:
        command = [sys.executable, "-c", SCRIPT, model, f"--state-dir={cluster.state_dir}"]
        command += ["--rank=0", *ENGINE_FLAGS]
        subprocess.run(command, env=make_environment(tmp_path), timeout=TIMEOUT_SECONDS, check=True)
