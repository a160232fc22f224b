"""Prints where the time of a benchmark's steps goes, as Markdown tables.

Usage: hulmesh bench --timeline timeline.jsonl && python3 tools/time_breakdown.py timeline.jsonl

With several hosts, pass the file of each. Times count from each host's own submission.
docs/benchmarking.md defines the columns.
"""

import collections
import itertools
import json
import statistics
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

Record = dict[str, Any]

PHASES = {
    "start": "Started",
    "tokens": "All sums received",
    "confirmation": "Copies synced",
    "acknowledgement": "Acknowledged",
}
STATES = ("Computing", "Waiting for a CPU", "Sending", "Disk", "Sums", "Copies", "Commit")
# Less than this is a report or a credit, which does not make its link a bottleneck.
MIN_QUEUED_BYTES = 4096


def get_quantile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))]


def load_steps(paths: Sequence[str]) -> dict[int, dict[int, Record]]:
    """Returns each step's machines, with their samples and with times since the submission."""
    steps: dict[int, dict[int, Record]] = collections.defaultdict(dict)
    for path in paths:
        for host in map(json.loads, Path(path).read_text().splitlines()):
            machines = steps[host["step"]]
            for machine in host["machines"]:
                machine |= {"acknowledgement": host["acknowledgement"], "samples": []}
                machines[machine["machine"]] = machine
                for phase in PHASES:
                    machine[phase] -= host["submission"]
            for sample in host["samples"]:
                sample["time"] -= host["submission"]
                if sample["machine"] in machines:
                    machines[sample["machine"]]["samples"].append(sample)
    return steps


def list_data_threads(sample: Record) -> list[str]:
    planes = [key for key, thread in sample["threads"].items() if thread[0].startswith("(data-")]
    return planes or [str(sample["pid"])]


def find_wait_reason(machine: Record, sample: Record) -> str:
    if sample["queued_bytes"] >= MIN_QUEUED_BYTES:
        return "Sending"
    if sample["time"] < machine["tokens"]:
        return "Sums"
    if sample["time"] >= machine["confirmation"]:
        return "Commit"
    return "Disk" if any(thread[1] == "D" for thread in sample["threads"].values()) else "Copies"


def split_time(machine: Record, end_time: float) -> Iterator[tuple[str, float]]:
    """Yields the states and their seconds for the machine's mean data thread, up to `end_time`."""
    for earlier, later in itertools.pairwise(machine["samples"]):
        seconds = min(later["time"], end_time) - max(earlier["time"], 0)
        keys = [key for key in list_data_threads(later) if key in earlier["threads"]]
        if seconds <= 0 or not keys:
            continue
        nanoseconds = 1e9 * len(keys) * (later["time"] - earlier["time"])
        run_share, queue_share = (
            sum(later["threads"][key][index] - earlier["threads"][key][index] for key in keys)
            / nanoseconds
            for index in (2, 3)
        )
        yield "Computing", seconds * run_share
        yield "Waiting for a CPU", seconds * queue_share
        # The kernel counts a wait for a CPU at its end, so one interval's rest can be negative.
        for sample in (earlier, later):
            yield find_wait_reason(machine, sample), seconds * (1 - run_share - queue_share) / 2


def format_shares(machines: Sequence[Record], end_time: float) -> list[str]:
    totals = dict.fromkeys(STATES, 0.0)
    for machine in machines:
        for state, seconds in split_time(machine, end_time):
            totals[state] += seconds
    total = sum(totals.values())
    return [f"{seconds / total:.0%}" if total else "" for seconds in totals.values()]


def get_busiest_link_bytes(machine: Record) -> int:
    pairs = zip(machine["initial_sent_bytes"], machine["sent_bytes"], strict=True)
    return int(max(later - earlier for earlier, later in pairs))


def get_step_seconds(machines: Sequence[Record]) -> float:
    return float(max(machine["acknowledgement"] for machine in machines))


def print_table(header: Sequence[str], rows: Sequence[Sequence[str]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print(f"| {' | '.join(row)} |")
    print()


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    steps = {
        step: sorted(machines.values(), key=lambda machine: float(machine["confirmation"]))
        for step, machines in load_steps(sys.argv[1:]).items()
        if machines
    }
    order = sorted(steps, key=lambda step: get_step_seconds(steps[step]))
    selected = {"First": min(steps), "Median": order[len(order) // 2], "Slowest": order[-1]}
    last_machines = {step: items[int(0.9 * len(items)) :] for step, items in steps.items()}
    last_counts = collections.Counter(
        machine["machine"] for machines in last_machines.values() for machine in machines
    )

    phase_rows, state_rows, tail_rows = [], [], []
    for name, step in selected.items():
        machines, label = steps[step], f"{name} ({step})"
        phase_rows.append([label])
        for phase in PHASES:
            times = [1000 * machine[phase] for machine in machines]
            phase_rows[-1].append(
                " / ".join(f"{get_quantile(times, q):.1f}" for q in (0.5, 0.9, 1))
            )
        end_time = last_machines[step][0]["confirmation"]
        state_rows.append([label, *format_shares(machines, end_time)])
        for group_name, group in (("all", machines), ("last 10%", last_machines[step])):
            copy_times = [machine["confirmation"] - machine["tokens"] for machine in group]
            last_shares = [last_counts[machine["machine"]] / len(steps) for machine in group]
            tail_rows.append(
                [
                    f"{label}, {group_name}",
                    f"{1000 * statistics.mean(machine['start'] for machine in group):.1f}",
                    f"{1000 * statistics.mean(copy_times):.1f}",
                    f"{statistics.mean(map(get_busiest_link_bytes, group)) / 1e6:.2f}",
                    *format_shares(group, end_time)[:2],
                    f"{statistics.mean(last_shares):.0%}",
                ]
            )
    print_table(["Step; ms for 50% / 90% / the last machine", *PHASES.values()], phase_rows)
    print_table(["Step; shares up to the 90%", *STATES], state_rows)
    print_table(
        ["Machines", "Start, ms", "Copies, ms", "Busiest link, MB", *STATES[:2], "Steps as last"],
        tail_rows,
    )


if __name__ == "__main__":
    main()
