"""Caps all cables between the first two z planes of a namespace torus, without telling Hulmesh.

Prints each step's time, to show whether traffic stays off the capped links. The flags are those of
tools/real_links.py. Results: journal/routing-lag.md.

    python3 experiments/capped_links.py --torus 4x4x4 --steps 16
"""

import sys
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tools"))
import real_links

POSITIVE_Z_PORT = real_links.DIRECTIONS.index("+z")


def run_experiment(torus: real_links.NamespaceTorus) -> dict[str, Any]:
    healthy = torus.run_phase(3, {})
    plane_size = len(torus.machines) // int(torus.options.torus.split("x")[2])
    ends = [
        end
        for cable in torus.cables
        if cable[0][0] < plane_size and cable[0][1] == POSITIVE_Z_PORT
        for end in cable
    ]
    for machine, port in ends:
        torus.set_rate(machine, [port], real_links.SLOW_FRACTION)
    capped = torus.run_phase(torus.options.steps, dict.fromkeys(ends, real_links.SLOW_FRACTION))
    return {
        "healthy_step_seconds": healthy["step_seconds"],
        "capped_step_seconds": capped["step_seconds"],
        "capped_link_count": len(ends),
        "degraded_link_count": len(capped["degraded_links"]),
    }


if __name__ == "__main__":
    sys.exit(real_links.main(run_experiment))
