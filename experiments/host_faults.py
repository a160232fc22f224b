"""Measures a silent power loss and the return of a slab, on the torus of tools/real_links.py.

It takes that program's options. See journal/false-suspicions.md and journal/real-links.md.
"""

import math
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tools"))

import real_links


def set_slab_links(torus: real_links.NamespaceTorus, state: str) -> None:
    """Sets the links that leave the last z plane up or down."""
    plane_size = math.prod(int(size) for size in torus.options.torus.split("x")[:2])
    for machine in torus.machines[-plane_size:]:
        lines = [f"link set port{port} {state}" for port in (4, 5)]
        real_links.run_command("ip", "-netns", f"m{machine}", "-batch", "-", lines=lines)


def measure_faults(torus: real_links.NamespaceTorus) -> dict[str, Any]:
    def run_steps(step_count: int, *flags: str) -> list[float]:
        steps = torus.run_bench(step_count, "--state-dir", torus.view, *flags)
        return [round(step["step_seconds"], 2) for step in steps]

    results: dict[str, Any] = {}
    victim = f"machine={torus.machines[-1]}"
    faults = (f"--fault=step=8,kind=pause,{victim}", f"--fault=step=10,kind=resume,{victim}")
    results["pause_in_step_8"] = run_steps(12, *faults)
    torus.wait_for_status("dead_machines", 0)
    set_slab_links(torus, "down")
    time.sleep(3)
    epoch = torus.query_cluster("status")["epoch"]
    set_slab_links(torus, "up")
    torus.wait_for_status("dead_machines", 0)
    results["after_slab"] = run_steps(2)
    status = torus.query_cluster("status")
    results["epochs_of_return"] = status["epoch"] - epoch
    results["degraded_link_count"] = len(status["degraded_links"])
    return results


if __name__ == "__main__":
    sys.exit(real_links.main(measure_faults))
