"""`vllm serve` and an expert server join a running cluster, with vLLM's Transformers back end."""

import contextlib
import json

import torch
import transformers
from vllm_support import (
    PROMPTS,
    Server,
    assert_equal_within_rounding,
    complete_prompt,
    make_environment,
    save_tokenizer,
    start_plain_server,
)

import hulmesh


def save_model(path):
    torch.manual_seed(0)
    config = transformers.OlmoeConfig(
        vocab_size=256,
        hidden_size=128,
        intermediate_size=64,
        num_hidden_layers=2,
        num_attention_heads=2,
        num_experts=4,
        num_experts_per_tok=2,
        eos_token_id=0,
        initializer_range=0.1,
    )
    model = save_tokenizer(path)
    transformers.OlmoeForCausalLM(config).to(torch.bfloat16).save_pretrained(model)
    return model


@contextlib.contextmanager
def start_engine_and_expert_server(tmp_path, environment, model):
    sizes = {"experts": 4, "top_k": 2, "hidden": 128, "layers": 2}
    with hulmesh.LocalCluster("2x1x1", expert_mode="client", **sizes) as cluster:
        options = json.dumps({"state_dir": str(cluster.state_dir), "rank": 1})
        flags = ("--load-format=hulmesh", f"--model-loader-extra-config={options}")
        server_arguments = ("hulmesh.vllm.expert_server", model, "--rank=0")
        server_arguments += (f"--state-dir={cluster.state_dir}",)
        with (
            start_plain_server(tmp_path, environment, model, *flags) as engine,
            Server(tmp_path, environment, *server_arguments, has_port=False) as expert_server,
        ):
            yield engine, expert_server


def test_engine_beside_an_expert_server_answers_as_plain_vllm(tmp_path):
    model = save_model(tmp_path / "model")
    environment = make_environment(tmp_path)
    with (
        start_engine_and_expert_server(tmp_path, environment, model) as (engine, expert_server),
        start_plain_server(tmp_path, environment, model) as plain,
    ):
        expert_server.wait_for_log("rank=0 serves model_id=olmoe-")
        answers = []
        for server in (engine, plain):
            server.wait_for_port()
            answers.append([complete_prompt(server.get_url(), each) for each in PROMPTS])
    assert "rank=1 serves model_id=olmoe-" in engine.read_log()
    assert expert_server.process.returncode == 0
    assert "Hulmesh:" not in plain.read_log()
    assert_equal_within_rounding(*answers)
