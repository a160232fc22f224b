"""Runs named checks of in-process engines, and writes each one's error to NAME.json.

They share a process, since importing vLLM takes longer than all of them.
"""

import contextlib
import gc
import json
import os
import sys
import traceback
from pathlib import Path
from unittest import mock

import pytest
import safetensors.torch
import torch
import vllm
from vllm.model_executor.layers.fused_moe.runner.moe_runner import MoERunner
from vllm_support import EXPERT_COUNT, PROMPTS, save_random_checkpoint, wait_until

import hulmesh

SIZES = {"experts": EXPERT_COUNT, "top_k": 3, "hidden": 128, "layers": 2}
OPTIONS = {
    "distributed_executor_backend": "uni",
    "enable_prefix_caching": False,
    "enforce_eager": True,
    "kv_cache_memory_bytes": 10_000_000,
    "max_model_len": 128,
    "max_num_batched_tokens": 128,
    "max_num_seqs": 2,
}


def create_engine(model, cluster=None):
    if cluster is None:
        return vllm.LLM(str(model), **OPTIONS)
    loader_options = {"state_dir": str(cluster.state_dir), "rank": 0}
    return vllm.LLM(
        str(model), load_format="hulmesh", model_loader_extra_config=loader_options, **OPTIONS
    )


@contextlib.contextmanager
def run_engine(model, cluster=None):
    engine = create_engine(model, cluster)
    try:
        yield engine
    finally:
        engine.llm_engine.engine_core.shutdown()


def score_prompt(engine):
    parameters = vllm.SamplingParams(max_tokens=1, prompt_logprobs=0)
    (output,) = engine.generate([{"prompt_token_ids": PROMPTS[2]}], parameters, use_tqdm=False)
    return torch.tensor([next(iter(each.values())).logprob for each in output.prompt_logprobs[1:]])


def check_unknown_calls(model, cluster):
    other_model = save_random_checkpoint(model.with_name("other"), seed=1)
    output_directory = model.with_name("saved")
    output_directory.mkdir()
    weights = [("lm_head.weight", torch.zeros(256, 128))]
    calls = [
        ("reload_weights", {"weights_path": str(other_model)}),
        ("save_sharded_state", {"path": str(output_directory)}),
        ("reset_weights", {}),
        ("compute_weight_checksums", {}),
        ("update_config", {"overrides": {"model_config": {"model": str(other_model)}}}),
        ("apply_model", {"fn": lambda model: model.lm_head.weight.data.zero_()}),
        ("load_model", {}),
        ("_compile_or_warm_up_model", {}),
        (lambda worker: worker.get_model().load_weights(weights), {}),
        (lambda worker: worker.get_model().state_dict(), {}),
        (lambda worker: worker.model_runner.reload_weights(weights_path=str(other_model)), {}),
    ]
    with run_engine(model, cluster) as engine:
        expected = score_prompt(engine)
        for method, options in calls:
            with pytest.raises(hulmesh.InvalidArgument, match="hulmesh does not support"):
                engine.collective_rpc(method, kwargs=options)
            assert torch.equal(score_prompt(engine), expected), method
    assert not list(output_directory.iterdir())


def check_later_engines(model, cluster):
    engine = create_engine(model, cluster)
    expected = score_prompt(engine)
    del engine
    gc.collect()
    wait_until(lambda: cluster.get_status()["absent_workers"], timeout_seconds=120)
    with run_engine(model) as plain:
        assert (score_prompt(plain) - expected).abs().median() < 0.01
        assert plain.apply_model(lambda model: hasattr(model, "hulmesh_engine")) == [False]
    with run_engine(model, cluster) as engine:
        assert torch.equal(score_prompt(engine), expected)


def check_bin_checkpoint(model, cluster):
    with run_engine(model, cluster) as engine:
        expected = score_prompt(engine)
    path = model / "pytorch_model.bin"
    torch.save(safetensors.torch.load((model / "model.safetensors").read_bytes()), path)
    (model / "model.safetensors").unlink()
    with run_engine(model, cluster) as engine:
        assert torch.equal(score_prompt(engine), expected)
        assert str(path) in Path("/proc/self/maps").read_text()


def check_copied_experts(model, cluster):
    from vllm.model_executor.model_loader import DefaultModelLoader

    get_weights = DefaultModelLoader.get_all_weights

    def copy_weights(*arguments):
        return ((name, tensor.clone()) for name, tensor in get_weights(*arguments))

    with (
        mock.patch.object(DefaultModelLoader, "get_all_weights", copy_weights),
        pytest.raises(hulmesh.InvalidArgument, match="every engine would keep"),
    ):
        create_engine(model, cluster)


def check_changed_layer(model, cluster):
    initialize_runner = MoERunner.__init__

    def change_activation_limit(runner, *arguments, **options):
        initialize_runner(runner, *arguments, **options)
        runner.routed_experts.moe_config.swiglu_limit = 0.1
        runner.routed_experts.register_buffer("norm_scale", torch.ones(1))

    with (
        mock.patch.object(MoERunner, "__init__", change_activation_limit),
        pytest.raises(hulmesh.InvalidArgument, match=r"norm_scale', 'moe_config\.swiglu_limit"),
    ):
        create_engine(model, cluster)


def check_truncated_checkpoint(model, cluster):
    with run_engine(model, cluster) as engine:
        expected = score_prompt(engine)
        os.truncate(model / "model.safetensors", 0)
        store = engine.collective_rpc(lambda worker: worker.get_model().hulmesh_engine._store)[0]
        with pytest.raises(hulmesh.Error, match="truncated"):
            store.drop_experts(0, [[0]])
        assert torch.equal(score_prompt(engine), expected)


def check_other_model(model, cluster):  # CN414, CN1076
    def connect_worker():
        return hulmesh.connect(cluster.state_dir, [1], expert_fn=print, model_id="other")

    with hulmesh.LocalCluster("2x1x1", expert_mode="client", **SIZES) as cluster:
        with run_engine(model, cluster) as engine, connect_worker() as worker:
            worker.exchange({})
            with pytest.raises(hulmesh.InvalidArgument, match="rank 1 serves other"):
                score_prompt(engine)
        with connect_worker(), pytest.raises(hulmesh.InvalidArgument, match="rank 1 serves other"):
            create_engine(model, cluster)


def main():
    directory = Path(sys.argv[1])
    for name in sys.argv[2:]:
        model = save_random_checkpoint(directory / name / "model")
        error = None
        try:
            with hulmesh.LocalCluster("1x1x1", expert_mode="client", copies=1, **SIZES) as cluster:
                globals()[f"check_{name}"](model, cluster)
        except (Exception, pytest.fail.Exception):
            error = traceback.format_exc()
        (directory / f"{name}.json").write_text(json.dumps(error))


if __name__ == "__main__":
    main()
