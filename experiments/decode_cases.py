"""Times pipelined passes in the cases that `hulmesh bench` lacks. Results: journal/time-decode.md.

Usage: PYTHONPATH=build/python python3 experiments/decode_cases.py
"""

import os
import statistics
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import hulmesh

HIDDEN_SIZE, LAYER_COUNT, RANK_COUNT, PASS_COUNT = 7168, 58, 8, 7


def make_batches(token_counts: list[int]) -> dict[int, Any]:
    generator = np.random.default_rng(0)
    return {
        rank: (
            generator.integers(0x3C00, 0x4000, (count, HIDDEN_SIZE), np.uint16),
            generator.random((count, 256)).argsort()[:, :8].copy(),
            np.full((count, 8), 0.125, np.float32),
        )
        for rank, count in enumerate(token_counts)
    }


def measure_pass(client: hulmesh.Client, batches: Any, layer_count: int = LAYER_COUNT) -> float:
    start_time = time.perf_counter()
    for layer in range(layer_count):
        client.submit(batches, layer, copy=False).get_outputs()
    client.synchronize()
    return time.perf_counter() - start_time


def measure_cpu_seconds(state_dir: Path) -> float:
    ticks = 0
    for path in state_dir.glob("*/*/pid"):
        process_id = next(word for word in path.read_text().split() if word.isdigit())
        fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
        ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")


def print_case(name: str, measure: Callable[[], float], prepare: Callable[[], object]) -> None:
    seconds = []
    for _ in range(PASS_COUNT):
        prepare()
        seconds.append(measure())
    print(f"{name}: p50 {1e3 * statistics.median(seconds):.0f} ms, max {1e3 * max(seconds):.0f}")


def main() -> None:
    small, large = make_batches([1] * RANK_COUNT), make_batches([512] * RANK_COUNT)
    even, uneven = make_batches([8] * RANK_COUNT), make_batches([57] + [1] * (RANK_COUNT - 1))
    flags = {"hidden": HIDDEN_SIZE, "layers": LAYER_COUNT, "link_rate": "unlimited"}
    with hulmesh.LocalCluster("2x2x2", **flags) as cluster, cluster.connect() as client:

        def run_small() -> float:
            return measure_pass(client, small)

        def run_large() -> float:
            return measure_pass(client, large, layer_count=2)

        print_case("1 token after itself", run_small, run_small)
        print_case("1 token after 512", run_small, run_large)
        print_case("512 tokens after themselves", run_large, run_large)
        print_case("512 tokens after 1", run_large, run_small)
        print_case("8 tokens on each rank", lambda: measure_pass(client, even), run_small)
        print_case("57 tokens on one rank", lambda: measure_pass(client, uneven), run_small)
        initial_seconds = measure_cpu_seconds(cluster.state_dir)
        time.sleep(2)
        idle_seconds = measure_cpu_seconds(cluster.state_dir) - initial_seconds
        print(f"idle: {idle_seconds / 2:.2f} CPUs")


if __name__ == "__main__":
    main()
