"""Writes the fixture of a storage format into a new directory. format_1 comes from commit 51d1da9.

Usage: PYTHONPATH=build/python:tools:tests/support:tests/storage
       python3 tests/data/generate_fixture.py PROGRAM DIRECTORY

With `--invalid-placement` at the end, the last request has rows of unequal length. Commit 615ae9a
records them truncated, and then cannot start any more.
"""

import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from history_checker.etcd_gateway import post_to_etcd
from test_stored_format import ALL_KEYS, CLUSTER_FLAGS, TOKEN_COUNT

import hulmesh
from python_support import make_batch


def write_fixture(program: str, state_directory: Path, fixture_directory: Path) -> None:
    def run_program(*arguments: object) -> None:
        subprocess.run([program, *map(str, arguments), "--state-dir", state_directory], check=True)

    def make_batches(client: hulmesh.Client, step: int) -> dict[int, object]:
        return {
            rank: make_batch(client.settings, TOKEN_COUNT, [step, rank]) for rank in client.ranks
        }

    has_invalid_placement = "--invalid-placement" in sys.argv
    fixture_directory.mkdir()
    # 128 is the smallest hidden size that is compressed.
    run_program("up", *CLUSTER_FLAGS, "--hidden", 128, "--layers", 1 + has_invalid_placement)
    try:
        with hulmesh.connect(state_directory, ranks=range(4)) as client:
            for step in range(134):
                client.exchange(make_batches(client, step))
            client.release(133)
            run_program("fault", "kill", "--machine", 3)
            client.exchange(make_batches(client, 134), allow_refused=True)
            arrays = {
                f"{step}-{rank}-{field}": getattr(client.fetch(step, rank), field)
                for step, ranks in ((132, range(4)), (134, range(3)))
                for rank in ranks
                for field in ("output", "refused_experts")
            }
            time.sleep(3)  # The nodes sync their checkpoints and remove their spare files.
            np.savez(fixture_directory / "results.npz", **arrays)
            if has_invalid_placement:
                path = state_directory / "rows.json"
                rows = [[*range(8)], [*[-1] * 8, *range(8)]]
                path.write_text(json.dumps({"physical_to_logical_map": rows}))
                with contextlib.suppress(subprocess.CalledProcessError):
                    run_program("place", "--placement", path, "--apply", "--timeout", 3)
        entries = post_to_etcd(state_directory, 0, "/v3/kv/range", ALL_KEYS)["kvs"]
    finally:
        run_program("down")
    lines = [json.dumps({"key": entry["key"], "value": entry["value"]}) for entry in entries]
    (fixture_directory / "etcd.jsonl").write_text("\n".join(lines) + "\n")
    shutil.copy(state_directory / "cluster.json", fixture_directory)
    for path in (state_directory / "machines").glob("*/data"):
        shutil.copytree(path, fixture_directory / "machines" / path.parent.name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        write_fixture(sys.argv[1], Path(directory) / "state", Path(sys.argv[2]))
