"""Measures steps with a slow worker, and the replicas' shares when computing is the limit.

Each machine of a 2x2x2 torus has a worker in a thread of its own, whose experts sleep per row.
"""

import collections
import contextlib
import sys
import time
from functools import partial
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "build" / "python"))

import hulmesh

EXPERT_COUNT, TOP_K, TOKEN_COUNT = 16, 4, 32


def run_steps(
    client: hulmesh.Client, step_count: int, row_counts: collections.Counter[int]
) -> tuple[list[int], float]:
    """Returns the steps' milliseconds, and the busiest machine's share in the last five."""
    random = np.random.default_rng(1)
    milliseconds = []
    for step in range(step_count):
        if step == step_count - 5:
            row_counts.clear()
        batches = {}
        for rank in client.ranks:
            experts = np.argsort(random.random((TOKEN_COUNT, EXPERT_COUNT)))[:, :TOP_K]
            rows = np.full((TOKEN_COUNT, 64), 0x3F80, np.uint16)
            batches[rank] = (rows, experts, np.full(experts.shape, 1 / TOP_K, np.float32))
        start = time.monotonic()
        result = client.exchange(batches)
        milliseconds.append(round(1e3 * (time.monotonic() - start)))
        assert all((result[rank].output == 0x3F80).all() for rank in batches)
    return milliseconds, round(8 * max(row_counts.values()) / row_counts.total(), 2)


def measure_case(name: str, seconds_per_row: list[float]) -> None:
    row_seconds = [0.0] * 8
    row_counts = collections.Counter()

    def run_expert(machine: int, layer: int, expert: int, rows: np.ndarray) -> np.ndarray:
        row_counts[machine] += len(rows)
        time.sleep(row_seconds[machine] * len(rows))
        return rows

    flags = {"experts": EXPERT_COUNT, "top_k": TOP_K, "hidden": 64, "replicas": 2}
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            hulmesh.LocalCluster("2x2x2", expert_mode="client", link_rate="unlimited", **flags)
        )
        for machine in range(8):
            expert_fn = partial(run_expert, machine)
            stack.enter_context(cluster.connect([machine], expert_fn=expert_fn, model_id="model"))
        client = stack.enter_context(cluster.connect(range(3)))
        before, _ = run_steps(client, 10, row_counts)
        row_seconds[:] = seconds_per_row
        after, share = run_steps(client, 12, row_counts)
        slow_workers = cluster.get_status()["slow_workers"]
        print(f"{name}: {before[-3:]} ms, then {after}; share {share}; named {slow_workers}")


if __name__ == "__main__":
    measure_case("one worker at 10 ms a row", [0, 0.01, 0, 0, 0, 0, 0, 0])
    measure_case("all at 2 ms a row", [0.002] * 8)
    measure_case("one at 5 ms, the others at 2", [0.002, 0.005] + [0.002] * 6)
