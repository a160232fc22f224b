"""Times the Python and the C++ client alternately on the same cluster and the same shapes.

ninja -C build hulmesh hulmesh_python client_timing
PYTHONPATH=build/python /usr/bin/python3 experiments/client_timing.py
"""

import argparse
import json
import subprocess
import time
from pathlib import Path

import numpy as np

import hulmesh

CPP_PROGRAM = Path(__file__).parent.parent / "build" / "bin" / "client_timing"


def time_python(
    cluster: hulmesh.LocalCluster, mode: str, token_count: int, step_count: int
) -> list[float]:
    """Returns the median wall and CPU milliseconds of a step that reads every result."""
    expert_fn = (lambda layer, expert, rows: rows) if mode == "expert_fn" else None
    with cluster.connect(expert_fn=expert_fn) as client:
        settings, random = client.settings, np.random.default_rng(1)
        batches = {}
        for rank in client.ranks:
            x: object = np.full((token_count, settings.hidden_size), 0x3C3C, np.uint16)
            if settings.is_fp8:
                scales = np.full((token_count, settings.scale_count), 0x3C3C3C3C, np.uint32)
                x = (np.full(np.shape(x), 0x3C, np.uint8), scales.view(np.float32))
            scores = random.random((token_count, settings.expert_count))
            ids = np.argsort(scores, axis=1)[:, : settings.top_k].copy()
            batches[rank] = (x, ids, np.full(ids.shape, 0.125, np.float32))

        def run_step() -> list[object]:
            if mode == "two_call":
                handle = client.dispatch(batches)
                result = client.combine({rank: handle[rank].x for rank in handle}, handle)
            else:
                result = client.exchange(batches)
            return [each.output for each in result.values()]

        seconds = []
        for _ in range(step_count):
            start, cpu_start = time.perf_counter(), time.process_time()
            run_step()
            seconds.append((time.perf_counter() - start, time.process_time() - cpu_start))
    return list(1000 * np.median(seconds, axis=0))


def time_cpp(
    cluster: hulmesh.LocalCluster, mode: str, token_count: int, step_count: int
) -> list[float]:
    command = [CPP_PROGRAM, cluster.state_dir, mode, str(token_count), str(step_count)]
    medians = json.loads(subprocess.check_output(command))
    return [medians["call"], medians["cpu"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--torus", default="2x2x2")
    parser.add_argument("--hidden", type=int, default=7168)
    parser.add_argument("--tokens", type=int, nargs="+", default=[1, 293])
    parser.add_argument("--steps", type=int, default=15)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--cases",
        nargs="+",
        default=["builtin:fp8", "builtin:bf16", "expert_fn:bf16", "two_call:bf16"],
    )
    options = parser.parse_args()
    for case in options.cases:
        mode, dtype = case.split(":")
        with hulmesh.LocalCluster(
            options.torus,
            hidden=options.hidden,
            dispatch_dtype=dtype,
            link_rate="unlimited",
            expert_mode="builtin" if mode == "builtin" else "client",
        ) as cluster:
            for token_count in options.tokens:
                arguments = (cluster, mode, token_count, options.steps)
                runs = [
                    (time_cpp(*arguments), time_python(*arguments)) for _ in range(options.repeats)
                ]
                for name, (cpp, python) in zip(("wall", "CPU"), np.round(runs, 1).T, strict=True):
                    ratio = np.median(python) / np.median(cpp)
                    print(case, token_count, name, f"C++ {cpp} Python {python} ratio {ratio:.2f}")


if __name__ == "__main__":
    main()
