"""Measures tokens a second and the time between tokens of running OpenAI-compatible servers.

Usage: tools/measure_serving.py http://127.0.0.1:8000 http://127.0.0.1:8001 --concurrency 1 16

Each server gets `concurrency` streams, each of which sends `requests` greedy completions in turn.
Prompts are random tokens, so no prefix is cached. Tokens a second count generated tokens on all
servers, over a time that includes the prompts. One untimed request precedes each measurement.
"""

import argparse
import json
import random
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import numpy as np

_TIMEOUT_SECONDS = 600
_PROMPT_TOKEN_IDS = range(32, 256)  # In every vocabulary.


def time_completion(url: str, prompt_token_count: int, output_token_count: int) -> list[float]:
    """Returns the arrival time of each generated token."""
    body = {
        "prompt": random.choices(_PROMPT_TOKEN_IDS, k=prompt_token_count),
        "max_tokens": output_token_count,
        "temperature": 0,
        "ignore_eos": True,
        "return_token_ids": True,
        "stream": True,
    }
    headers = {"Content-Type": "application/json"}
    request = urllib.request.Request(f"{url}/v1/completions", json.dumps(body).encode(), headers)
    times: list[float] = []
    with urllib.request.urlopen(request, timeout=_TIMEOUT_SECONDS) as response:
        for line in response:
            if line.startswith(b"data: {"):
                event = json.loads(line.removeprefix(b"data: "))
                if "choices" not in event:
                    raise RuntimeError(f"{url} has answered {event}")
                times += [time.monotonic()] * len(event["choices"][0]["token_ids"] or ())
    if len(times) != output_token_count:
        raise RuntimeError(f"{url} has sent {len(times)} tokens; expected {output_token_count}")
    return times


def measure_case(arguments: argparse.Namespace, concurrency: int) -> dict[str, float]:
    def run_stream(url: str) -> list[list[float]]:
        counts = (arguments.prompt_tokens, arguments.output_tokens)
        return [time_completion(url, *counts) for _ in range(arguments.requests)]

    urls = arguments.urls * concurrency
    with ThreadPoolExecutor(len(urls)) as pool:
        list(pool.map(lambda url: time_completion(url, arguments.prompt_tokens, 2), arguments.urls))
        start_time = time.monotonic()
        times = np.vstack(list(pool.map(run_stream, urls)))
    median, p99 = np.percentile(np.diff(times), [50, 99]) * 1000
    return {
        "concurrency": concurrency,
        "token_count": times.size,
        "tokens_per_second": round(times.size / (times.max() - start_time), 1),
        "p50_between_tokens_ms": round(median, 1),
        "p99_between_tokens_ms": round(p99, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("urls", nargs="+")
    parser.add_argument("--concurrency", type=int, nargs="+", default=[1, 16])
    parser.add_argument("--requests", type=int, default=2)
    parser.add_argument("--prompt-tokens", type=int, default=32)
    parser.add_argument("--output-tokens", type=int, default=32)
    arguments = parser.parse_args()
    counts = (*arguments.concurrency, arguments.requests, arguments.prompt_tokens)
    if min(counts) < 1 or arguments.output_tokens < 2:
        parser.error("--output-tokens must be at least 2, and the other counts at least 1")
    for concurrency in arguments.concurrency:
        print(json.dumps(measure_case(arguments, concurrency)), flush=True)


if __name__ == "__main__":
    main()
