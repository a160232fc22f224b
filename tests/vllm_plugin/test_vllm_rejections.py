"""An engine that could not give plain vLLM's outputs through the cluster does not start."""

import importlib
import json
import os
import sys

import pytest
import transformers
from vllm_support import (
    EXPERT_COUNT,
    TIMEOUT_SECONDS,
    Server,
    make_environment,
    save_random_checkpoint,
    start_plain_server,
)

import hulmesh


@pytest.fixture(scope="module")
def checkpoint(tmp_path_factory):
    return save_random_checkpoint(tmp_path_factory.mktemp("checkpoint"))


@pytest.fixture(scope="module")
def dense_model(tmp_path_factory):
    path = tmp_path_factory.mktemp("dense")
    sizes = {"hidden_size": 128, "intermediate_size": 128, "num_attention_heads": 2}
    config = transformers.LlamaConfig(vocab_size=256, num_hidden_layers=1, **sizes)
    transformers.LlamaForCausalLM(config).save_pretrained(path)
    return path


def assert_start_fails(server, message):
    with server:
        assert server.process.wait(TIMEOUT_SECONDS) == 1
    assert message in server.read_log()


def test_start_fails_if_the_package_cannot_be_imported(tmp_path, checkpoint):
    environment = make_environment(tmp_path)
    (tmp_path / "hulmesh.py").write_text("raise ImportError('undefined symbol')")
    server = start_plain_server(tmp_path, environment, checkpoint, "--load-format=hulmesh")
    assert_start_fails(server, "Load format `hulmesh` is not supported")


def test_launcher_fails_and_leaves_no_directory_for_a_dense_model(tmp_path, dense_model):
    flags = ("--engines=1", "--skip-tokenizer-init")
    launcher = Server(tmp_path, make_environment(tmp_path), "hulmesh.vllm", dense_model, *flags)
    assert_start_fails(launcher, "the model has no layer of routed experts")
    assert not os.path.exists(os.path.dirname(launcher.get_state_dir()))


def test_start_fails_on_the_cluster_of_another_model(tmp_path, checkpoint):
    sizes = {"experts": EXPERT_COUNT, "top_k": 3, "hidden": 128, "layers": 3}
    with hulmesh.LocalCluster("2x1x1", expert_mode="client", **sizes) as cluster:
        options = json.dumps({"state_dir": str(cluster.state_dir), "rank": 0})
        flags = ("--load-format=hulmesh", f"--model-loader-extra-config={options}")
        server = start_plain_server(tmp_path, make_environment(tmp_path), checkpoint, *flags)
        assert_start_fails(server, "the cluster has --layers 3; the model needs 2")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"dtype": "float16"}, "pass --dtype bfloat16"),
        ({"enforce_eager": False}, "pass --enforce-eager"),
        ({"tensor_parallel_size": 2}, "an engine of 2 workers"),
        ({"enable_lora": True}, "--enable-lora"),
        ({"model_share_config": {"peers": []}}, "--model-share-config"),
        ({"safetensors_load_strategy": "eager"}, "--safetensors-load-strategy eager"),
    ],
)
def test_unsupported_option_is_named(monkeypatch, dense_model, options, message):
    monkeypatch.setenv("VLLM_TARGET_DEVICE", "cpu")
    monkeypatch.setenv("VLLM_PLUGINS", "")
    from vllm import EngineArgs

    from hulmesh.vllm._loader import check_engine_config

    defaults = {"dtype": "bfloat16", "enforce_eager": True, "skip_tokenizer_init": True}
    config = EngineArgs(str(dense_model), **defaults | options).create_engine_config()
    with pytest.raises(hulmesh.InvalidArgument, match=message):
        check_engine_config(config)


@pytest.fixture(params=["hulmesh.vllm.__main__", "hulmesh.vllm.expert_server"])
def parse_dtype(request, monkeypatch, tmp_path):
    """Returns a function that gives a program's dtype for a --config file and further flags."""
    monkeypatch.setenv("VLLM_TARGET_DEVICE", "cpu")
    monkeypatch.setenv("VLLM_PLUGINS", "")
    module = importlib.import_module(request.param)

    def parse_flags(config_text, *flags):
        (tmp_path / "vllm.yaml").write_text(config_text)
        flags = ["program", str(tmp_path), "--config", str(tmp_path / "vllm.yaml"), *flags]
        if request.param.endswith("expert_server"):
            monkeypatch.setattr(sys, "argv", [*flags, "--state-dir=state", "--rank=0"])
            return module.parse_engine_arguments().dtype
        monkeypatch.setattr(sys, "argv", [*flags, "--engines=1"])
        parser = module.make_arg_parser(module.FlexibleArgumentParser())
        return parser.parse_args(module.parse_arguments().vllm_flags).dtype

    return parse_flags


def test_programs_override_no_option_of_the_caller(parse_dtype, capsys):
    assert parse_dtype("seed: 1") == "bfloat16"
    assert parse_dtype("dtype: float32") == "float32"
    for arguments in (
        ("load_format: dummy",),
        ("seed: 1", "--load-form=dummy"),
        ("seed: 1", "--model-loader-extra-config.rank=1"),
    ):
        with pytest.raises(SystemExit):
            parse_dtype(*arguments)
        assert "itself; remove" in capsys.readouterr().err
