"""Two engines that hold half of a trained model's experts each answer as plain vLLM does."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import huggingface_hub
from vllm_support import (
    Server,
    complete_prompt,
    list_descendants,
    make_environment,
    post_request,
    start_plain_server,
)

MODEL_NAME = "ibm-granite/granite-3.1-1b-a400m-instruct"
EXPERT_BYTES = 24 * 32 * 3 * 1024 * 512 * 2
PROMPT = "Water boils at 100 degrees Celsius and freezes at 0 degrees. The capital of France is"


def get_worker_bytes(pid):
    """Returns the anonymous memory of the largest descendant of `pid`."""
    texts = (Path(f"/proc/{each}/status").read_text() for each in list_descendants(pid))
    return max(int(text.split("RssAnon:")[1].split()[0]) for text in texts) * 1024


def ask_question(url):
    messages = [{"role": "user", "content": "What is the capital of France?"}]
    return post_request(url, "/v1/chat/completions", messages=messages, max_tokens=2)["message"]


def test_engines_hold_half_of_the_experts_and_answer_as_plain_vllm(tmp_path):
    model = huggingface_hub.snapshot_download(MODEL_NAME)
    environment = make_environment(tmp_path)
    flags = ("--engines=2", "--replicas=1")
    with (
        Server(tmp_path, environment, "hulmesh.vllm", model, *flags) as launcher,
        start_plain_server(tmp_path, environment, model) as plain,
        ThreadPoolExecutor() as pool,
    ):
        plain.wait_for_port()
        pids = [launcher.wait_for_pid(rank) for rank in range(2)]
        sizes = list(map(get_worker_bytes, [plain.process.pid, *pids]))
        urls = [plain.get_url(), launcher.get_url(0), launcher.get_url(1)]
        expected, *answers = pool.map(lambda url: complete_prompt(url, PROMPT, 2), urls)
        messages = list(pool.map(ask_question, urls[:2]))
    assert max(sizes[1:]) < sizes[0] - 0.3 * EXPERT_BYTES
    assert messages[1]["content"] == messages[0]["content"]
    for tokens, values in answers:
        assert tokens == expected[0]
        # Plain vLLM in BF16 differs by 0.06 on average from plain vLLM in float32.
        assert abs(values - expected[1]).mean() < 0.1
