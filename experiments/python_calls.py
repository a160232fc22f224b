"""Times small calls from Python, with and without padding. Results: journal/padding.md and
journal/decode-handoffs.md.

Usage: PYTHONPATH=build/python python3 experiments/python_calls.py [one_token] [padding]
"""

import sys
import time
from collections.abc import Callable
from typing import Any

import numpy as np

import hulmesh

HIDDEN_SIZE, CALL_COUNT = 7168, 200


def make_batches(ranks: list[int], token_count: int, row_count: int) -> dict[int, Any]:
    """The rows after the first `token_count` are padding."""
    generator = np.random.default_rng(0)
    batches = {}
    for rank in ranks:
        expert_ids = generator.random((row_count, 256)).argsort()[:, :8].copy()
        expert_ids[token_count:] = -1
        rows = generator.integers(0x3C00, 0x4000, (row_count, HIDDEN_SIZE), np.uint16)
        batches[rank] = (rows, expert_ids, np.full((row_count, 8), 0.125, np.float32))
    return batches


def measure_calls(call: Callable[[], object]) -> str:
    """Returns the p50 and the p99 in microseconds."""
    seconds = []
    for _ in range(CALL_COUNT):
        start_time = time.perf_counter()
        call()
        seconds.append(time.perf_counter() - start_time)
    return "/".join(f"{1e6 * value:.0f}" for value in np.percentile(seconds[20:], [50, 99]))


def measure_client(client: hulmesh.Client, token_count: int, row_count: int) -> str:
    batches = make_batches(client.ranks, token_count, row_count)
    exchange_times = measure_calls(lambda: client.exchange(batches))
    submit_times = measure_calls(lambda: client.submit(batches).get_outputs())
    client.synchronize()
    return f"exchange {exchange_times} submit {submit_times}"


def main() -> None:
    cases = sys.argv[1:] or ["one_token", "padding"]
    for expert_mode in ("builtin", "client") if "one_token" in cases else ():
        flags = {"hidden": HIDDEN_SIZE, "link_rate": "unlimited", "expert_mode": expert_mode}
        with hulmesh.LocalCluster("2x2x2", **flags) as cluster:
            if expert_mode == "client":
                worker = cluster.connect(batched_expert_fn=lambda layer, ids, counts, rows: rows)
            for ranks in ([0], range(8)):
                for durable in (True, False):
                    with cluster.connect(ranks, durable=durable) as client:
                        times = measure_client(client, 1, 1)
                    print(f"{expert_mode} ranks={len(ranks)} {durable=}: {times}", flush=True)
            if expert_mode == "client":
                worker.close()
    if "padding" not in cases:
        return
    with hulmesh.LocalCluster("4x4x1", hidden=HIDDEN_SIZE, link_rate="10Gbit") as cluster:
        for ranks in ([0], range(16)):
            with cluster.connect(ranks) as client:
                for row_count in (4, 128):
                    times = measure_client(client, 4, row_count)
                    print(f"ranks={len(ranks)} 4 in {row_count} rows: {times}", flush=True)


if __name__ == "__main__":
    main()
