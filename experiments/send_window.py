"""Times the steps that flow control can slow down, with the build in the working directory.

Each case prints one line, and checks its output. See journal/send-window.md.
"""

import argparse
import collections
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

os.environ.setdefault("HULMESH_LAUNCH_ID", "send_window")
sys.path.insert(0, str(Path("build/python").resolve()))

import numpy as np

import hulmesh

HIDDEN_SIZE = 7168
Batch = tuple[np.ndarray, np.ndarray, np.ndarray]


def make_batch(token_count: int, expert_ids: np.ndarray, hidden_size: int = HIDDEN_SIZE) -> Batch:
    rows = np.random.default_rng(0).integers(0x3C00, 0x4000, (token_count, hidden_size), np.uint16)
    return rows, expert_ids, np.ones(expert_ids.shape, np.float32)


def time_two_call_step(torus: str, latency: str, source_count: int) -> str:
    flags = {"experts": 216, "top_k": 1, "hidden": HIDDEN_SIZE, "link_rate": "unlimited"}
    with (
        hulmesh.LocalCluster(torus, link_latency=latency, expert_mode="client", **flags) as cluster,
        cluster.connect(model_id="v1") as client,
    ):
        batches = {
            rank: make_batch(count := 4096 * (rank < source_count), np.arange(count)[:, None] % 216)
            for rank in client.ranks
        }
        dispatch_seconds, step_seconds = [], []
        for _ in range(5):
            start_time = time.monotonic()
            handle = client.dispatch(batches)
            dispatch_seconds.append(time.monotonic() - start_time)
            result = client.combine({rank: tokens.x for rank, tokens in handle.items()}, handle)
            step_seconds.append(time.monotonic() - start_time)
            assert np.array_equal(result[0].output, batches[0][0])
    return (
        f"dispatch p50 {statistics.median(dispatch_seconds):.2f} s,"
        f" step p50 {statistics.median(step_seconds):.2f} s"
    )


def time_large_backup() -> str:
    flags = {"experts": 4, "top_k": 1, "hidden": HIDDEN_SIZE, "link_rate": "50Mbit"}
    with (
        hulmesh.LocalCluster("2x2x1", data_threads=1, compression="off", **flags) as cluster,
        cluster.connect([0], world=[0]) as client,
    ):
        batch = make_batch(5000, np.zeros((5000, 1), np.int64))
        start_time = time.monotonic()
        output = client.exchange({0: batch})[0].output
        seconds = time.monotonic() - start_time
        small_batch = make_batch(1, batch[1][:1])
        assert np.array_equal(client.exchange({0: small_batch})[0].output, output[:1])
    return f"{seconds:.1f} s"


def run_bench(flags: str) -> str:
    with tempfile.NamedTemporaryFile() as file:
        command = ["build/bin/hulmesh", "bench", "--optimize=0", "--json", file.name]
        subprocess.run([*command, *flags.split()], check=True, capture_output=True)
        steps = json.load(file)["steps"]
    figures = {key: [step[key] for step in steps] for key in ("step_seconds", "load_ratio")}
    return "; ".join(
        f"{key} first {values[0]:.3f} p50 {statistics.median(values):.3f} max {max(values):.3f}"
        for key, values in figures.items()
    )


def read_cpu_seconds(cluster: hulmesh.LocalCluster) -> float:
    ticks = 0
    for path in Path(cluster.state_dir).glob("machines/*/pid"):
        stat = Path(f"/proc/{path.read_text().split()[0]}/stat").read_text()
        ticks += sum(map(int, stat.rsplit(")", 1)[1].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


def time_full_windows(durable: bool, job_count: int = 32, window: int = 1024) -> str:
    flags = {"experts": 16, "top_k": 4, "hidden": 256, "link_rate": "unlimited", "window": window}
    with hulmesh.LocalCluster("2x1x1", data_threads=1, **flags) as cluster:
        clients = [cluster.connect(durable=durable, timeout=240) for _ in range(job_count)]
        batches = dict.fromkeys([0, 1], make_batch(8, np.arange(32).reshape(8, 4) % 16, 256))
        expected_output = clients[0].exchange(batches)[1].output
        figures = []
        for depth, step_count in ((16, 8192), (window, job_count * window)):
            start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(cluster)
            steps: collections.deque[hulmesh.PendingStep] = collections.deque()
            for client in clients * (step_count // job_count):
                if len(steps) >= depth * job_count:
                    steps.popleft().result()
                steps.append(client.submit(batches, copy=False))
            assert all(np.array_equal(step.result()[1].output, expected_output) for step in steps)
            milliseconds = (read_cpu_seconds(cluster) - start_cpu_seconds) * 1000 / step_count
            figures.append(
                f"depth {depth}: {milliseconds:.3f} CPU ms a step,"
                f" {step_count / (time.monotonic() - start_time):.0f} steps/s"
            )
        for client in clients:
            client.close()
    return "; ".join(figures)


FAST_FLAGS = "--hidden 7168 --link-rate unlimited --retain-steps 2 --torus 2x2x2 --tokens 4096"
CASES = {
    "two_call_latency": lambda: time_two_call_step("3x3x3", "25ms", 1),
    "two_call": lambda: time_two_call_step("2x2x2", "0", 8),
    "large_backup": time_large_backup,
    "fast": lambda: run_bench(f"{FAST_FLAGS} --steps 16 --seed 97"),
    "fast_inline": lambda: run_bench(f"{FAST_FLAGS} --steps 6 --seed 97 --data-threads 1"),
    "reference": lambda: run_bench("--link-rate 50Mbit --steps 6 --seed 83"),
    "durable_windows": lambda: time_full_windows(True),
    "non_durable_windows": lambda: time_full_windows(False),
    "many_durable_jobs": lambda: time_full_windows(True, 256, 128),
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    for name in parser.parse_args().cases:
        print(f"{name}: {CASES[name]()}", flush=True)
