"""Draws the figure of docs/performance.md from the reports of scripts/measure.

Needs Debian's python3-matplotlib. Example:
  scripts/measure long/reference 'rate/*'
  /usr/bin/python3 experiments/plot_measurements.py build/measurements docs/images/performance.png
"""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot
from matplotlib.axes import Axes

TARGET_RATIO = 1.2


def plot_steps(axes: Axes, report_path: Path) -> None:
    steps = json.loads(report_path.read_text())["steps"]
    for field, label in (("time_ratio", "step time"), ("load_ratio", "busiest link")):
        axes.plot([step[field] for step in steps], ".", markersize=3, label=label)
    axes.set(title="Each step at 50 Mbit/s", xlabel="Step", ylabel="Ratio to the ideal switch")


def plot_rates(axes: Axes, report_paths: list[Path]) -> None:
    summaries = {
        int(path.stem.removeprefix("rate.")): json.loads(path.read_text())["summary"]
        for path in report_paths
    }
    rates = sorted(summaries)
    axes.loglog(rates, [summaries[rate]["time_ratio_p50"] for rate in rates], "o-", label="p50")
    axes.minorticks_off()
    axes.set_xticks(rates, [str(rate) for rate in rates], fontsize="small")
    ratios = [1, TARGET_RATIO, 1.5, 2, 3]
    axes.set_yticks(ratios, [str(ratio) for ratio in ratios])
    axes.set(title="Step time against link rate", xlabel="Mbit/s")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("report_directory", type=Path)
    parser.add_argument("output_path", type=Path)
    options = parser.parse_args()
    figure, panels = pyplot.subplots(1, 2, figsize=(10, 3.6), layout="constrained")
    plot_steps(panels[0], options.report_directory / "long.reference.json")
    plot_rates(panels[1], list(options.report_directory.glob("rate.*.json")))
    for axes in panels:
        axes.axhline(TARGET_RATIO, color="gray", linestyle="--", label="target")
        axes.legend()
    figure.savefig(options.output_path, dpi=100)


if __name__ == "__main__":
    main()
