"""Checks the tables of tools/time_breakdown.py, on a benchmark and on known samples."""

import json
import subprocess
import sys
from pathlib import Path

TOOL_PATH = Path(__file__).parents[2] / "tools" / "time_breakdown.py"


def read_median_rows(timeline_path):
    output = subprocess.check_output([sys.executable, TOOL_PATH, timeline_path], text=True)
    rows = [line for line in output.splitlines() if line.startswith("| Median")]
    return [[cell.strip() for cell in row.split("|")[2:-1]] for row in rows]


def test_timeline_has_each_machines_phases_in_order(run_hulmesh, tmp_path):
    path = tmp_path / "timeline.jsonl"
    flags = ("--torus", "2x2x2", "--experts", 16, "--tokens", 40, "--steps", 3)
    run_hulmesh("bench", *flags, "--timeline", path)
    steps = [json.loads(line) for line in path.read_text().splitlines()]
    assert [len(step["machines"]) for step in steps] == [8, 8, 8]
    for step in steps:
        for machine in step["machines"]:
            phases = [machine[phase] for phase in ("start", "tokens", "confirmation")]
            times = [step["submission"], *phases, step["acknowledgement"]]
            assert times == sorted(times)
    assert all(read_median_rows(path)[1])


def test_shares_follow_the_samples(tmp_path):
    # In each second, the thread runs for a quarter. A link has a backlog for the first two.
    samples = [
        {
            "machine": 0,
            "time": 10 + second,
            "pid": 7,
            "threads": {"7": ["(hulmesh)", "S", second * 250_000_000, 0]},
            "queued_bytes": 10_000 if second <= 2 else 0,
        }
        for second in range(6)
    ]
    machine = {"machine": 0, "start": 10, "tokens": 14.5, "confirmation": 15}
    machine |= {"initial_sent_bytes": [0], "sent_bytes": [1000]}
    step = {"step": 0, "submission": 10, "acknowledgement": 16}
    path = tmp_path / "timeline.jsonl"
    path.write_text(json.dumps(step | {"machines": [machine], "samples": samples}))
    phases, shares, *_ = read_median_rows(path)
    assert phases[1] == "4500.0 / 4500.0 / 4500.0"
    assert shares == ["25%", "0%", "38%", "0%", "30%", "0%", "8%"]
