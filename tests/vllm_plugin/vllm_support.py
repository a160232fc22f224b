"""Starts vLLM servers with and without the plug-in, and compares their answers."""

import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
import time
import tomllib
import urllib.request
from pathlib import Path

import numpy as np
import safetensors.torch
import tokenizers
import torch
import transformers

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
TIMEOUT_SECONDS = 1200
EXPERT_COUNT = 12
# The longer prompts exceed one batch.
PROMPTS = [np.random.default_rng(size).integers(0, 256, size).tolist() for size in (2, 9, 70, 150)]
ENGINE_FLAGS = (
    "--served-model-name=model",
    "--max-model-len=256",
    "--max-num-batched-tokens=64",
    "--kv-cache-memory-bytes=100000000",
    "--no-enable-prefix-caching",  # A repeated prompt must reach the experts again.
)


def make_environment(directory):
    """Declares the entry points of pyproject.toml for the package in the build directory."""
    project = tomllib.loads((SOURCE_DIRECTORY / "pyproject.toml").read_text())["project"]
    plugins = project["entry-points"]["vllm.general_plugins"]
    plugins["test_int8"] = "int8_quantization:register_plugin"
    paths = [directory, SOURCE_DIRECTORY / "build" / "python", Path(__file__).parent]
    metadata = directory / "hulmesh-0.dist-info"
    metadata.mkdir()
    (metadata / "METADATA").write_text("Metadata-Version: 2.1\nName: hulmesh\nVersion: 0\n")
    lines = ["[vllm.general_plugins]", *map(" = ".join, plugins.items())]
    (metadata / "entry_points.txt").write_text("\n".join(lines))
    return os.environ | {
        "PYTHONPATH": ":".join(map(str, paths)),
        "DO_NOT_TRACK": "1",
        "VLLM_NO_USAGE_STATS": "1",
        "HF_HUB_OFFLINE": "1",
        "VLLM_HOST_IP": "127.0.0.1",
        "GLOO_SOCKET_IFNAME": "lo",
        "VLLM_CACHE_ROOT": str(directory),
        "VLLM_TARGET_DEVICE": "cpu",
        "VLLM_CPU_OMP_THREADS_BIND": "nobind",
        "VLLM_ENGINE_READY_TIMEOUT_S": str(TIMEOUT_SECONDS),
        "OMP_NUM_THREADS": "1",
    }


def save_random_checkpoint(path, seed=0):
    """Has DeepSeek's routing, a shared expert, a dense layer, and INT8 routed experts."""
    torch.manual_seed(seed)
    config = transformers.Glm4MoeConfig(
        vocab_size=256,
        hidden_size=128,
        intermediate_size=128,
        moe_intermediate_size=64,
        num_hidden_layers=3,
        num_attention_heads=2,
        num_key_value_heads=2,
        head_dim=64,
        n_routed_experts=EXPERT_COUNT,
        num_experts_per_tok=3,
        n_group=2,
        routed_scaling_factor=2.5,
        initializer_range=0.1,
    )
    transformers.Glm4MoeForCausalLM(config).to(torch.bfloat16).save_pretrained(path)
    tensors = safetensors.torch.load((path / "model.safetensors").read_bytes())
    for name, tensor in list(tensors.items()):
        if ".experts." in name:
            scale = tensors[f"{name}_scale"] = tensor.abs().amax(1, keepdim=True) / 120
            tensors[name] = (tensor / scale).round().to(torch.int8)
    safetensors.torch.save_file(tensors, path / "model.safetensors")
    values = json.loads((path / "config.json").read_text())
    values["quantization_config"] = {"quant_method": "test_int8"}
    (path / "config.json").write_text(json.dumps(values))
    return save_tokenizer(path)


def save_tokenizer(path):
    vocabulary = tokenizers.models.WordLevel({str(each): each for each in range(256)}, "0")
    tokenizer = tokenizers.Tokenizer(vocabulary)
    transformers.PreTrainedTokenizerFast(tokenizer_object=tokenizer).save_pretrained(path)
    return path


def wait_until(predicate, timeout_seconds=TIMEOUT_SECONDS):
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return value


def list_descendants(pid):
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(each) for path in paths for each in path.read_text().split()]
    return [each for child in children for each in (child, *list_descendants(child))]


class Server:
    """Runs a Python module that serves on a loopback address of its own, from port 8000."""

    def __init__(self, directory, environment, *arguments, has_port=True):
        self.host = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
        self._log_path = directory / f"{self.host}.log"
        command = [sys.executable, "-m", *map(str, arguments), *ENGINE_FLAGS]
        command += [f"--host={self.host}"] if has_port else []
        with self._log_path.open("w") as log:
            self.process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.send_signal(signal.SIGTERM)
        self.process.wait(TIMEOUT_SECONDS)

    def read_log(self):
        return self._log_path.read_text(errors="replace")

    def wait_for_log(self, text):
        wait_until(lambda: text in self.read_log() or self.process.poll() is not None)
        assert text in self.read_log(), self.read_log()[-8000:]

    def get_url(self, rank=0):
        return f"http://{self.host}:{8000 + rank}"

    def get_state_dir(self):
        return re.search(r"state directory: (.*)", self.read_log())[1]

    def wait_for_pid(self, rank, start_count=1):
        """Returns the process group of an engine of `python -m hulmesh.vllm`, once it is ready."""

        def find_pid():
            assert self.process.poll() is None, self.read_log()[-8000:]
            pids = re.findall(rf"engine {rank} is ready at \S+ pid (\d+)\n", self.read_log())
            return len(pids) >= start_count and int(pids[-1])

        return wait_until(find_pid)

    def wait_for_port(self):
        def is_listening():
            assert self.process.poll() is None, self.read_log()[-8000:]
            with contextlib.suppress(OSError), socket.create_connection((self.host, 8000)):
                return True

        wait_until(is_listening)


def start_plain_server(directory, environment, model, *flags):
    arguments = ("vllm.entrypoints.cli.main", "serve", model, "--enforce-eager", *flags)
    return Server(directory, environment, *arguments)


def send_request(url, data=None):
    """Returns the response's body. Raises unless its status is 200."""
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=TIMEOUT_SECONDS) as response:
        return response.read().decode()


def post_request(url, path, **body):
    data = json.dumps({"model": "model", "temperature": 0, **body}).encode()
    return json.loads(send_request(url + path, data))["choices"][0]


def complete_prompt(url, prompt, token_count=4):
    """Returns the greedy tokens, and the log-probabilities of the prompt's and those tokens."""
    options = {"prompt_logprobs": 0, "logprobs": 0, "return_token_ids": True, "ignore_eos": True}
    choice = post_request(url, "/v1/completions", prompt=prompt, max_tokens=token_count, **options)
    values = [next(iter(each.values()))["logprob"] for each in choice["prompt_logprobs"][1:]]
    return choice["token_ids"], np.array(values + choice["logprobs"]["token_logprobs"])


def assert_equal_within_rounding(answers, plain_answers):
    """Compares the answers to PROMPTS. A rounding can change a token's experts, or a greedy token
    and all later ones, so the bounds apply to quantiles of the prompts' log-probabilities."""
    cases = zip(PROMPTS, answers, plain_answers, strict=True)
    errors = np.hstack([abs(own[1] - plain[1])[: len(prompt) - 1] for prompt, own, plain in cases])
    median, p90 = np.quantile(errors, [0.5, 0.9])
    assert median < 0.01 and p90 < 0.03
