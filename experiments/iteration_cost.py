"""Times `run_iteration` and a differentiable `exchange` for journal/iterations.md.

Run it with a build's `python` directory in PYTHONPATH. Each of two processes has one rank.
`--released` measures version 0.4.0, which has neither `trainable` nor `run_iteration`.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch

import hulmesh

RANK_COUNT, EXPERT_COUNT, TOP_K = 2, 8, 2


def measure_rank(state_dir: Path, rank: int, arguments: argparse.Namespace) -> dict[str, float]:
    """Returns the median milliseconds of each case."""
    torch.set_num_threads(1)
    torch.manual_seed(rank)
    hidden_size = arguments.hidden
    experts = [
        torch.nn.Sequential(torch.nn.Linear(hidden_size, 256), torch.nn.Linear(256, hidden_size))
        for _ in range(EXPERT_COUNT)
    ]
    weights, ids = torch.rand(arguments.tokens, EXPERT_COUNT).topk(TOP_K)
    x = torch.randn(arguments.tokens, hidden_size).bfloat16().requires_grad_()

    def run_expert(layer: int, expert: int, rows: torch.Tensor) -> torch.Tensor:
        return experts[expert](rows.float()).bfloat16()

    def run_forward() -> torch.Tensor:
        return client.exchange({rank: (x, ids, weights)}, label=0)[rank].output

    def run_training() -> None:
        run_forward().sum().backward()

    indexes = itertools.count()

    def time_case(function: Callable[[], object], has_scope: bool = False) -> float:
        durations = []
        for index in itertools.islice(indexes, arguments.repeats + 2):
            start_time = time.perf_counter()
            with client.run_iteration(index) if has_scope else contextlib.nullcontext():
                function()
            durations.append(time.perf_counter() - start_time)
        return round(1000 * statistics.median(durations[2:]), 1)

    options = (
        {"tensors": True}
        if arguments.released
        else {"trainable": True, "launch_id": "iteration_cost"}
    )
    with hulmesh.connect(
        state_dir,
        [rank],
        world=range(RANK_COUNT),
        expert_fn=run_expert,
        model_id="model",
        **options,
    ) as client:
        times = {
            "empty_step": time_case(lambda: client.exchange({})),
            "no_grad": time_case(torch.no_grad()(run_forward)),
            "forward": time_case(run_forward),
            "training": time_case(run_training),
        }
        if not arguments.released:
            times["empty_scope"] = time_case(lambda: None, has_scope=True)
            times["training_in_scope"] = time_case(run_training, has_scope=True)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tokens", type=int, default=4)
    parser.add_argument("--hidden", type=int, default=256)
    parser.add_argument("--repeats", type=int, default=30)
    parser.add_argument("--released", action="store_true")
    arguments = parser.parse_args()
    flags = {"experts": EXPERT_COUNT, "top_k": TOP_K, "hidden": arguments.hidden}
    with (
        hulmesh.LocalCluster("2x1x1", expert_mode="client", link_rate="unlimited", **flags) as mesh,
        ProcessPoolExecutor(RANK_COUNT, multiprocessing.get_context("spawn")) as pool,
    ):
        runs = [pool.submit(measure_rank, mesh.state_dir, r, arguments) for r in range(RANK_COUNT)]
        print(runs[0].result())


if __name__ == "__main__":
    main()
