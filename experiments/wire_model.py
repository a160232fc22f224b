"""Compares the step time of `hulmesh simulate` with that of real processes, at several link rates.

The time of a record and of a commit are fitted to one run on unlimited links.
See journal/wire-model.md.

    python3 experiments/wire_model.py RATE[,RATE...] [flags of hulmesh bench]
"""

import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

PROGRAM = Path(__file__).resolve().parent.parent / "build/bin/hulmesh"
RUN_COUNT = 3
TRIAL_MICROSECONDS = 4


def run_workload(command: str, *flags: str) -> Any:
    with tempfile.NamedTemporaryFile(suffix=".json") as file:
        words = [str(PROGRAM), command, "--optimize=0", "--json", file.name, *flags]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
        return json.loads(Path(file.name).read_text())


def get_median_seconds(report: Any) -> float:
    return float(report["summary"]["step_seconds_p50"])


def calibrate_model(flags: list[str]) -> list[str]:
    """Returns the flags with which `simulate` matches this host on unlimited links."""
    flags = ["--link-rate=unlimited", *flags]
    report = run_workload("bench", *flags)
    commit_seconds = statistics.median(
        step["time_breakdown"]["backup_and_commit_seconds"] for step in report["steps"]
    )
    commit_flag = f"--commit-latency={round(1e6 * commit_seconds)}us"
    trial = run_workload("simulate", *flags, commit_flag, f"--record-time={TRIAL_MICROSECONDS}us")
    scale = (get_median_seconds(report) - commit_seconds) / (
        get_median_seconds(trial) - commit_seconds
    )
    return [f"--record-time={scale * TRIAL_MICROSECONDS:.2f}us", commit_flag]


def main() -> None:
    rates, flags = sys.argv[1].split(","), sys.argv[2:]
    model_flags = calibrate_model(flags)
    print(*model_flags)
    for rate in rates:
        rate_flags = [f"--link-rate={rate}", *flags]
        real = [get_median_seconds(run_workload("bench", *rate_flags)) for _ in range(RUN_COUNT)]
        ideal = get_median_seconds(run_workload("simulate", *rate_flags))
        calibrated = get_median_seconds(run_workload("simulate", *rate_flags, *model_flags))
        median = statistics.median(real)
        print(
            f"{rate}: bench {' '.join(f'{seconds:.4f}' for seconds in real)} s;"
            f" simulate {ideal:.4f} s ({ideal / median - 1:+.0%}),"
            f" calibrated {calibrated:.4f} s ({calibrated / median - 1:+.0%})",
            flush=True,
        )


if __name__ == "__main__":
    main()
