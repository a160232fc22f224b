"""Puts one node of a cluster under a CPU quota, and prints step times and the slow machines.

It needs root and the cpu controller of cgroup version 1. See journal/slow-machines.md.

    python3 experiments/slow_machine.py MACHINE PERCENT_OF_A_CORE [flags of hulmesh up]
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

PROGRAM = Path(__file__).resolve().parent.parent / "build/bin/hulmesh"
CONTROL_GROUP = Path("/sys/fs/cgroup/cpu/hulmesh-slow-machine")
STEP_COUNT = 6


def run_hulmesh(directory: Path, command: str, *arguments: object) -> str:
    words = [
        str(word) for word in (PROGRAM, command, "--state-dir", directory / "state", *arguments)
    ]
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def run_steps(directory: Path, label: str) -> None:
    run_hulmesh(directory, "bench", "--steps", STEP_COUNT, "--json", directory / "report.json")
    steps = json.loads((directory / "report.json").read_text())["steps"]
    status = json.loads(run_hulmesh(directory, "status", "--json"))
    seconds = " ".join(f"{step['step_seconds']:.2f}" for step in steps)
    print(f"{label}: {seconds} s; slow {status['slow_machines']}", flush=True)


def measure_quota(directory: Path, machine: int, percent: float, flags: list[str]) -> None:
    run_hulmesh(directory, "up", "--dispatch-dtype=fp8", *flags)
    run_steps(directory, "healthy")
    pid = (directory / f"state/machines/{machine}/pid").read_text().splitlines()[0]
    (CONTROL_GROUP / "cpu.cfs_quota_us").write_text(str(round(1000 * percent)))
    (CONTROL_GROUP / "cgroup.procs").write_text(pid)
    run_steps(directory, "quota")


def main() -> None:
    CONTROL_GROUP.mkdir()
    with tempfile.TemporaryDirectory(prefix="hulmesh-") as name:
        try:
            measure_quota(Path(name), int(sys.argv[1]), float(sys.argv[2]), sys.argv[3:])
        finally:
            run_hulmesh(Path(name), "down")
            CONTROL_GROUP.rmdir()


if __name__ == "__main__":
    main()
