"""Times each client interface alternately on the same cluster and the same shapes.

ninja -C build hulmesh hulmesh_python client_timing
PYTHONPATH=build/python python3 experiments/client_timing.py

The tensor and DeepEP cases need PyTorch. Each cell has the median milliseconds of a call, and in
parentheses the CPU milliseconds of the client processes.
"""

import argparse
import functools
import importlib.util
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import hulmesh
from hulmesh import reference

CPP_PROGRAM = Path(__file__).parent.parent / "build" / "bin" / "client_timing"
EXPERT_COUNT = 256
CASES = [
    "exchange:fp8",
    "exchange:bf16",
    "submit:bf16",
    "fetch:bf16",
    "expert_fn:bf16",
    "two_call:bf16",
    "deep_ep:bf16",
]


def make_batch(rank: int, token_count: int, hidden_size: int, is_fp8: bool, as_tensor: bool) -> Any:
    random = np.random.default_rng(rank)
    values = random.standard_normal((min(token_count, 64), hidden_size), np.float32)
    rows = np.arange(token_count) % len(values)
    parts = reference.quantize_fp8(values) if is_fp8 else [reference.round_to_bf16(values)]
    ids = np.argsort(random.random((token_count, EXPERT_COUNT)), axis=1)[:, :8].copy()
    arrays = [*(part[rows] for part in parts), ids, random.random(ids.shape, np.float32)]
    if as_tensor:
        import torch

        arrays = [torch.from_numpy(array) for array in arrays]
        arrays[0] = arrays[0].view(torch.float8_e4m3fn if is_fp8 else torch.bfloat16)
    return (tuple(arrays[:2]) if is_fp8 else arrays[0]), *arrays[-2:]


def time_calls(call: Callable[[], object], step_count: int) -> list[float]:
    """Returns the median wall and CPU milliseconds."""
    seconds = []
    for _ in range(step_count):
        start, cpu_start = time.perf_counter(), time.process_time()
        call()
        seconds.append((time.perf_counter() - start, time.process_time() - cpu_start))
    return list(1000 * np.median(seconds, axis=0))


def time_python(
    state_dir: Path, mode: str, token_count: int, step_count: int, as_tensor: bool
) -> list[float]:
    expert_fn = (lambda layer, expert, rows: rows) if mode == "expert_fn" else None
    with hulmesh.connect(state_dir) as client:
        settings = client.settings
    ranks = range(settings.machine_count)
    shape = (token_count, settings.hidden_size, settings.is_fp8, as_tensor)
    batches = {rank: make_batch(rank, *shape) for rank in ranks}
    with hulmesh.connect(state_dir, ranks, expert_fn=expert_fn, tensors=as_tensor) as client:
        if mode == "fetch":
            return time_calls(
                functools.partial(client.fetch, client.exchange(batches).step, 0), step_count
            )

        def run_step() -> list[object]:
            if mode == "two_call":
                handle = client.dispatch(batches)
                result = client.combine({rank: handle[rank].x for rank in handle}, handle)
            elif mode == "submit":
                result = client.submit(batches).result()
            else:
                result = client.exchange(batches)
            return [each.output for each in result.values()]

        return time_calls(run_step, step_count)


def time_cpp(state_dir: Path, mode: str, token_count: int, step_count: int) -> list[float]:
    command = [CPP_PROGRAM, state_dir, mode, str(token_count), str(step_count)]
    medians = json.loads(subprocess.check_output(command))
    return [medians["call"], medians["cpu"]]


def run_deep_ep_rank(
    rank: int, rank_count: int, state_dir: Path, directory: Path, options: argparse.Namespace
) -> None:
    import torch

    from hulmesh import deep_ep

    torch.set_num_threads(1)  # As torchrun does.
    torch.distributed.init_process_group(
        "gloo", f"file://{directory}/store", rank=rank, world_size=rank_count
    )
    buffer = deep_ep.Buffer(torch.distributed.group.WORLD, state_dir=state_dir)

    def run_step(x: Any, ids: Any, weights: Any) -> None:
        per_rank, _, per_expert, in_rank, _ = buffer.get_dispatch_layout(ids, EXPERT_COUNT)
        rows, *_, handle, _ = buffer.dispatch(
            x, None, per_rank, None, in_rank, per_expert, ids, weights
        )
        buffer.combine(rows, handle)

    times = []
    for token_count in options.tokens:
        batch = make_batch(rank, token_count, options.hidden, False, True)
        call = functools.partial(run_step, *batch)
        times.append([time_calls(call, options.steps) for _ in range(options.repeats)])
    np.save(directory / f"{rank}.npy", times)
    buffer.destroy()


def time_deep_ep(state_dir: Path, rank_count: int, options: argparse.Namespace) -> Any:
    """Returns [token count, repeat, wall or CPU] for one process a rank."""
    import torch

    with tempfile.TemporaryDirectory() as name:
        arguments = (rank_count, state_dir, Path(name), options)
        torch.multiprocessing.spawn(run_deep_ep_rank, arguments, rank_count)
        times = np.array([np.load(f"{name}/{rank}.npy") for rank in range(rank_count)])
    return np.stack([times[..., 0].max(axis=0), times[..., 1].sum(axis=0)], axis=-1)


def format_runs(interface: str, runs: Any) -> str:
    wall, cpu = np.median(runs, axis=0)
    return f"{interface} {wall:.2f} ({cpu:.2f}), worst run {np.max(runs, axis=0)[0]:.2f}"


def time_case(case: str, options: argparse.Namespace) -> None:
    mode, dtype = case.split(":")
    interfaces = {"C++": time_cpp, "NumPy": functools.partial(time_python, as_tensor=False)}
    if importlib.util.find_spec("torch"):
        interfaces["PyTorch"] = functools.partial(time_python, as_tensor=True)
    elif mode == "deep_ep":
        return
    with hulmesh.LocalCluster(
        options.torus,
        placement=[range(EXPERT_COUNT)],
        hidden=options.hidden,
        dispatch_dtype=dtype,
        link_rate="unlimited",
        expert_mode="builtin" if mode in ("exchange", "submit", "fetch") else "client",
    ) as cluster:
        if mode == "deep_ep":
            rank_count = int(np.prod([int(size) for size in options.torus.split("x")]))
            times = time_deep_ep(cluster.state_dir, rank_count, options)
            for token_count, runs in zip(options.tokens, times, strict=True):
                print(case, token_count, format_runs("PyTorch", runs), sep=" | ")
            return
        for token_count in options.tokens:
            arguments = (cluster.state_dir, mode, token_count, options.steps)
            times = [
                [measure(*arguments) for measure in interfaces.values()]
                for _ in range(options.repeats)
            ]
            cells = map(format_runs, interfaces, np.swapaxes(times, 0, 1))
            print(case, token_count, *cells, sep=" | ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--torus", default="2x2x2", help="the machine count must divide 256")
    parser.add_argument("--hidden", type=int, default=7168)
    parser.add_argument("--tokens", type=int, nargs="+", default=[1, 293])
    parser.add_argument("--steps", type=int, default=7)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cases", nargs="+", default=CASES)
    options = parser.parse_args()
    for case in options.cases:
        time_case(case, options)


if __name__ == "__main__":
    main()
