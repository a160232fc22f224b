"""Measures one fault, and writes a JSON report. Exits with 1 if an output row is wrong.

scripts/measure runs this in a process that imports the `hulmesh` package of the measured build.
"""

import argparse
import json
import sys
from pathlib import Path

from .faults import FAULTS
from .measurement import measure_fault
from .scenario import MACHINE_COUNT, WORKLOADS


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=FAULTS, required=True)
    parser.add_argument(
        "--machine",
        type=int,
        choices=range(1, MACHINE_COUNT),
        metavar=f"1-{MACHINE_COUNT - 1}",
        help="replaces the hot expert's machine as the target, and its link with that to the root",
    )
    parser.add_argument("--workload", choices=WORKLOADS, default="decode")
    parser.add_argument("--replicas", type=int, choices=(1, 2), default=2)
    parser.add_argument("--seconds", type=float, default=6, help="duration of the fault")
    parser.add_argument("--link-rate", help="replaces that of the workload")
    parser.add_argument("--json", type=Path, required=True, help="receives the report")
    options = parser.parse_args()
    workload = WORKLOADS[options.workload]
    link_rate = options.link_rate or workload.link_rate
    report = measure_fault(
        options.fault, options.machine, workload.jobs, options.replicas, link_rate, options.seconds
    )
    options.json.write_text(json.dumps(report, indent=2))
    if mismatch_count := report["summary"]["mismatch_count"]:
        sys.exit(f"mismatch_count={mismatch_count}: output rows differ from the reference")
    return 0


if __name__ == "__main__":
    sys.exit(main())
