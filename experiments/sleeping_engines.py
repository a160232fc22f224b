"""Times independent engines whose attention and experts only sleep, so they need no CPUs.

Usage: PYTHONPATH=build/python python3 experiments/sleeping_engines.py ENGINES REPLICAS TOKENS...

The times are those of Granite 3.1 1B-A400M in vLLM on one core. Engines start at different layers.
"""

import multiprocessing
import sys
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np

import hulmesh
from hulmesh._cluster_directory import ClusterDirectory
from hulmesh._model_cluster import start_model_cluster

LAYER_COUNT, ATTENTION, SAMPLING, CALL, EXPERT = 24, 2.3e-3, 12e-3, 0.4e-3, 0.3e-3
SECONDS = 5


def run_engine(
    state_dir: Path,
    rank: int,
    engine_count: int,
    token_counts: list[int],
    barrier: Any,
    results: Any,
) -> None:
    lock, random, counts = threading.Lock(), np.random.default_rng(rank), [0, 0]

    def run_experts(layer: int, experts: list[int], row_counts: list[int], rows: Any) -> Any:
        counts[0] += 1
        counts[1] += len(experts)
        with lock:
            time.sleep(CALL + EXPERT * len(experts))
        return rows

    with hulmesh.connect(
        state_dir, [rank], batched_expert_fn=run_experts, model_id="model", durable=False
    ) as client:
        for token_count in token_counts:
            x, weights = np.zeros((token_count, 1024), np.uint16), np.ones((token_count, 8), "f")
            barrier.wait()
            counts[:], times, first_layer = (
                [0, 0],
                [time.monotonic()],
                rank * LAYER_COUNT // engine_count,
            )
            layer_count = 0
            while times[-1] < times[0] + SECONDS:
                for layer in range(first_layer, LAYER_COUNT):
                    with lock:
                        time.sleep(ATTENTION)
                    ids = random.random((token_count, 32)).argsort()[:, :8].copy()
                    client.exchange({rank: (x, ids, weights)}, layer)
                    layer_count += 1
                with lock:
                    time.sleep(SAMPLING * random.uniform(0.7, 1.3))
                first_layer = 0
                times.append(time.monotonic())
            results.put((np.diff(times)[1:], counts[0] / layer_count, counts[1] / layer_count))
        barrier.wait()


if __name__ == "__main__":
    engine_count, replica_count, *token_counts = map(int, sys.argv[1:])
    directory = ClusterDirectory()
    state_dir = directory.path / "state"
    start_model_cluster(
        state_dir, engine_count, replica_count, experts=32, top_k=8, hidden=1024, layers=LAYER_COUNT
    )
    barrier, results = multiprocessing.Barrier(engine_count), multiprocessing.Queue()
    processes = [
        multiprocessing.Process(
            target=run_engine, args=(state_dir, rank, engine_count, token_counts, barrier, results)
        )
        for rank in range(engine_count)
    ]
    for process in processes:
        process.start()
    for token_count in token_counts:
        times, calls, experts = zip(*(results.get() for _ in processes), strict=True)
        times = 1e3 * np.hstack(times)
        print(
            f"engines={engine_count} replicas={replica_count} tokens={token_count}: "
            f"pass mean {times.mean():.0f} ms, "
            f"max {times.max():.0f}; a layer has {np.mean(calls):.2f} calls and "
            f"{np.mean(experts):.1f} experts"
        )
    for process in processes:
        process.join()
    directory.remove()
