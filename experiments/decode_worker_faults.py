"""Times pipelined passes of 58 layers while one worker process is killed or paused.

Each plane of a 4x4x4 torus has one worker, and each expert has replicas in two planes. One process
submits a token for each of 16 ranks. For faults of machines, use `hulmesh bench --pipelined`.
"""

import argparse
import contextlib
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "build" / "python"))

import hulmesh

LAYER_COUNT, PASS_COUNT, FAULT_PASS = 58, 6, 3
EXPERT_COUNT, TOP_K, HIDDEN_SIZE, PLANE_SIZE = 256, 8, 1024, 16
BF16_ONE = 0x3F80
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


def serve_plane(state_directory: str, plane: int) -> None:
    ranks = range(plane * PLANE_SIZE, (plane + 1) * PLANE_SIZE)
    with hulmesh.connect(
        state_directory, ranks, expert_fn=lambda layer, expert, rows: rows, model_id="model"
    ) as client:
        print("connected", flush=True)
        sys.stdin.read()
        client.close(wait=False)


def time_passes(client: hulmesh.Client, worker: subprocess.Popen[bytes], fault: str) -> list[int]:
    random = np.random.default_rng(1)
    rows = np.full((1, HIDDEN_SIZE), BF16_ONE, np.uint16)
    weights = np.full((1, TOP_K), 1 / TOP_K, np.float32)
    layers = [
        {
            rank: (rows, random.permutation(EXPERT_COUNT)[None, :TOP_K], weights)
            for rank in client.ranks
        }
        for _ in range(LAYER_COUNT)
    ]
    milliseconds = []
    for pass_index in range(PASS_COUNT):
        start = time.monotonic()
        for layer, batches in enumerate(layers):
            if (pass_index, layer) == (FAULT_PASS, LAYER_COUNT // 2):
                worker.send_signal(SIGNALS[fault])
            outputs = client.submit(batches, layer).get_outputs()
            assert all((outputs[rank].output == BF16_ONE).all() for rank in batches)
        client.synchronize()
        milliseconds.append(round(1e3 * (time.monotonic() - start)))
    return milliseconds


def measure_fault(fault: str) -> None:
    flags = {"layers": LAYER_COUNT, "replicas": 2, "link_rate": "unlimited"}
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(hulmesh.LocalCluster("4x4x4", expert_mode="client", **flags))
        for plane in range(4):
            command = [sys.executable, __file__, "--serve", str(cluster.state_dir), str(plane)]
            worker = stack.enter_context(
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            )
            stack.callback(worker.kill)
            worker.stdout.readline()
        client = stack.enter_context(cluster.connect(range(0, 4 * PLANE_SIZE, 4)))
        print(f"{fault} in pass {FAULT_PASS}: {time_passes(client, worker, fault)} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--serve", nargs=2, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.serve:
        serve_plane(options.serve[0], int(options.serve[1]))
        return
    for fault in SIGNALS:
        measure_fault(fault)


if __name__ == "__main__":
    main()
