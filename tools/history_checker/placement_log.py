"""Reads the placements that each node logs, at the level trace, before it uses them."""

import json
import re
from collections import defaultdict

from .history import InstalledPlacement

PLACEMENT_PATTERN = re.compile(
    r" trace machine (\d+): placement version=(\d+) monotonic_seconds=(\S+) rows=([][\d, -]+]])$",
    re.MULTILINE,
)


def parse_placements(log_text: str) -> list[InstalledPlacement]:
    start_times: dict[tuple[int, str], dict[int, float]] = defaultdict(dict)
    for machine, version, seconds, rows in PLACEMENT_PATTERN.findall(log_text):
        start_times[int(version), rows].setdefault(int(machine), float(seconds))
    return [
        InstalledPlacement(version, json.loads(rows), list(map(times.get, range(max(times) + 1))))
        for (version, rows), times in sorted(start_times.items())
    ]
