"""Checks that whole state directories of an earlier commit open with the current build.

Usage: /usr/bin/python3 tools/check_upgrade.py COMMIT...
Each commit is built in build-COMMIT; a build directory can take its place. Its program and client
write a cluster on one host and one on three, with a dead machine and a changed placement. The
current ones must find all of it, and a host that then loses its disk must rejoin with its first
command, although defaults have changed.
"""

import os
import random
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CLUSTER_FLAGS = "--torus=3x2x2 --experts=12 --top-k=4 --hidden=256 --retain-steps=8 --allow-faults"
# The clients run in other interpreters, since each build has its own Python package.
CLIENT_PRELUDE = """
import subprocess, sys
from pathlib import Path
import numpy as np
import hulmesh
from hulmesh import reference

program, state_directory, record_path = sys.argv[1:]
ranks = sorted(int(path.name) for path in Path(state_directory, "machines").iterdir())
placement = [list(reversed(range(12)))]

def make_batch(*seed):
    random = np.random.default_rng(seed)
    x = reference.round_to_bf16(random.standard_normal((40, 256)))
    return x, random.integers(0, 12, (40, 4)), random.random((40, 4), np.float32)
"""
OLD_CLIENT = """
arrays = {}
with hulmesh.connect(state_directory, ranks=ranks) as client:
    client.apply_placement(placement)
    for step in range(200):
        if step == 198:
            kill = ["fault", "kill", "--state-dir", state_directory, "--machine", str(ranks[-1])]
            subprocess.run([program, *kill], check=True, stdout=subprocess.DEVNULL)
        result = client.exchange({r: make_batch(step, r) for r in ranks}, allow_refused=True)
        assert result.step == step
        if step >= 192:
            arrays |= {f"{step}-{rank}": result[rank].output for rank in result}
np.savez(record_path, **arrays)
"""
NEW_CLIENT = """
arrays = np.load(record_path)
assert len(arrays) == 8 * len(ranks) - 2
with hulmesh.connect(state_directory, ranks=ranks) as client:
    for name, expected in arrays.items():
        np.testing.assert_array_equal(client.fetch(*map(int, name.split("-"))).output, expected)
    assert client.get_placement() == placement
    result = client.exchange({0: make_batch(0)})
    assert result.step == 200 and not result.lost_ranks
    np.testing.assert_array_equal(result[0].output, reference.run_exchange(*make_batch(0)))
"""


def run_command(*command: object, environment: dict[str, str] | None = None) -> None:
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL, env=environment)


def build_commit(commit: str) -> Path:
    """Returns the build directory."""
    directory = ROOT / f"build-{commit}"
    if not directory.exists():
        archive = subprocess.check_output(["git", "-C", ROOT, "archive", commit])
        directory.mkdir()
        subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    run_command(directory / "scripts/build")
    return directory / "build"


def run_cluster(build: Path, host_flags: dict[Path, list[str]], script: str, record: Path) -> None:
    """Starts all hosts, runs the client `script` on the first, and stops them."""
    program = build / "bin/hulmesh"

    def start_host(directory: Path) -> None:
        run_command(program, "up", "--state-dir", directory, *host_flags[directory])

    try:
        with ThreadPoolExecutor(len(host_flags)) as executor:
            list(executor.map(start_host, host_flags))
        arguments = (CLIENT_PRELUDE + script, program, next(iter(host_flags)), record)
        environment = os.environ | {"PYTHONPATH": str(build / "python")}
        run_command(sys.executable, "-c", *arguments, environment=environment)
    finally:
        for directory in host_flags:
            run_command(program, "down", "--state-dir", directory)


def check_rebuilt_host(host_flags: dict[Path, list[str]]) -> None:
    program = ROOT / "build/bin/hulmesh"
    *others, rebuilt = host_flags
    shutil.rmtree(rebuilt)
    try:
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda path: run_command(program, "up", "--state-dir", path), others))
        run_command(program, "up", "--state-dir", rebuilt, *host_flags[rebuilt])  # Needs all links.
    finally:
        for directory in host_flags:
            run_command(program, "down", "--state-dir", directory)


def check_upgrade(old_build: Path, host_names: str, parent: Path) -> None:
    host_flags = {parent / name: CLUSTER_FLAGS.split() for name in host_names}
    if len(host_names) > 1:
        network = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
        lines = [f"{name} {network}.{index + 1}\n" for index, name in enumerate(host_names)]
        (parent / "hosts").write_text("".join(lines))
        host_file = f"--host-file={parent / 'hosts'}"
        run_command(
            old_build / "bin/hulmesh", "credentials", host_file, "--output", parent / "keys"
        )
        usage = subprocess.check_output([old_build / "bin/hulmesh", "up", "--help"], text=True)
        for directory, flags in host_flags.items():
            flags += ["--create"] if "--create" in usage else []
            flags += [host_file, f"--host={directory.name}", f"--credentials={parent / 'keys'}"]
    record = parent / "results.npz"
    run_cluster(old_build, host_flags, OLD_CLIENT, record)
    run_cluster(ROOT / "build", {directory: [] for directory in host_flags}, NEW_CLIENT, record)
    if len(host_names) > 1:
        check_rebuilt_host(host_flags)


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    for commit in sys.argv[1:]:
        old_build = Path(commit).resolve() if Path(commit).is_dir() else build_commit(commit)
        for host_names in ("a", "abc"):
            with tempfile.TemporaryDirectory(prefix="hulmesh-") as parent:
                check_upgrade(old_build, host_names, Path(parent))
            print(f"The data of {commit} on {len(host_names)} host(s) has opened whole.")


if __name__ == "__main__":
    main()
