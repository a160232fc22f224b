"""Runs one case with the programs of a build directory."""

import contextlib
import functools
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .cases import BaselineCase, BenchCase, Case

TOOLS_DIRECTORY = Path(__file__).resolve().parent.parent
# The link rates of the bench cases suit this many cores, and are scaled down on fewer.
FULL_CORE_COUNT = 32
PORT_COUNT = 6
MPI_LAUNCHER = "mpirun --allow-run-as-root --use-hwthread-cpus --oversubscribe --bind-to none"
MPI_PARAMETERS = "pml=ob1 btl_tcp_if_include=lo oob_tcp_if_include=lo"

Report = dict[str, Any]


@dataclass(frozen=True)
class RunOptions:
    build_directory: Path
    output_directory: Path  # Receives the JSON report and the log of each case.
    step_count: int | None  # Replaces that of the bench cases without faults.
    extra_flags: Sequence[str]  # Each replaces the case's flag of the same name.

    def get_program(self) -> Path:
        return self.build_directory / "bin" / "hulmesh"


@dataclass(frozen=True)
class CaseResult:
    report: Report | None
    error: str  # Empty if the case has succeeded.
    log_path: Path  # Only a bench case writes it.
    wall_seconds: float


def count_cores() -> int:
    return len(os.sched_getaffinity(0))


def run_case(case: Case, options: RunOptions) -> CaseResult:
    start_time = time.monotonic()
    report_path = options.output_directory / f"{case.name.replace('/', '.')}.json"
    log_path = report_path.with_suffix(".log")
    command: list[str | Path]
    if isinstance(case, BenchCase):
        command = [options.get_program(), "bench", *list_bench_flags(case, options)]
        with run_busy_loops(case.busy_loops_per_core * count_cores()):
            report, error = run_with_report([*command, "--log", log_path], report_path)
    elif isinstance(case, BaselineCase):
        report, error = run_baseline(case, options)
    else:
        python_path = f"{options.build_directory / 'python'}:{TOOLS_DIRECTORY}"
        command = ["env", f"PYTHONPATH={python_path}", "OPENBLAS_NUM_THREADS=1", sys.executable]
        command += ["-B", "-m", "fault_tails", *merge_flags(case.flags, options.extra_flags)]
        report, error = run_with_report(command, report_path)
    return CaseResult(report, error, log_path, time.monotonic() - start_time)


def run_baseline(case: BaselineCase, options: RunOptions) -> tuple[Report | None, str]:
    """Builds and runs the case's program. The report has its line as `text`."""
    build = ["cmake", "--build", str(options.build_directory), "--target", case.program]
    if subprocess.run(build, capture_output=True, check=False).returncode != 0:
        return None, f"`{' '.join(build)}` failed; mpi_peer needs libopenmpi-dev at configuration"
    command = [str(options.build_directory / "bin" / case.program)]
    command += merge_flags(case.flags, options.extra_flags)
    prefix = ""
    if case.machine_count > 0:
        shard_count = case.max_shard_count
        while shard_count > 1 and shard_count * case.machine_count > count_cores():
            shard_count //= 2
        process_count = shard_count * case.machine_count
        prefix = f"{process_count} processes: "
        launcher = [*MPI_LAUNCHER.split(), "-n", str(process_count)]
        for parameter in f"{MPI_PARAMETERS} {case.mpi_parameters}".split():
            launcher += ["--mca", *parameter.split("=")]
        command = launcher + command
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    error = "" if process.returncode == 0 else process.stderr.partition("\n")[0] or "wrong results"
    return {"text": prefix + process.stdout.strip()}, error


def merge_flags(case_flags: str, extra_flags: Sequence[str]) -> list[str]:
    flags = []
    for item in case_flags.split("--")[1:]:
        name, *values = f"--{item}".split()
        if name not in extra_flags:
            flags += [name, *values]
    return [*flags, *extra_flags]


def list_bench_flags(case: BenchCase, options: RunOptions) -> list[str]:
    core_fraction = min(1.0, count_cores() / FULL_CORE_COUNT)
    rate = "unlimited" if case.megabits is None else f"{case.megabits * core_fraction:g}Mbit"
    flags = merge_flags(f"{case.flags} --link-rate {rate}", options.extra_flags)
    targets = {}
    if any("{" in fault for fault in case.faults):
        targets = select_fault_targets(
            options.get_program(), tuple(flags), options.output_directory
        )
    flags += [f"--fault={fault.format(**targets)}" for fault in case.faults]
    step_count = case.step_count if case.faults else options.step_count or case.step_count
    return [*flags, "--steps", str(step_count)]


def run_with_report(command: Sequence[str | Path], report_path: Path) -> tuple[Report | None, str]:
    """Returns the report, if `command` wrote one, and one line of its errors, if it failed."""
    report_path.unlink(missing_ok=True)
    process = subprocess.run(
        [*command, "--json", report_path], capture_output=True, text=True, check=False
    )
    report = json.loads(report_path.read_text()) if report_path.exists() else None
    if process.returncode == 0:
        return report, ""
    lines = process.stderr.splitlines() or [f"exit code {process.returncode}"]
    return report, lines[-1] if "Traceback" in process.stderr else lines[0]


@functools.cache
def select_fault_targets(program: Path, flags: tuple[str, ...], directory: Path) -> dict[str, int]:
    """Picks the machines that send the most and the fewest result bytes, other than the root."""
    plan, error = run_with_report(
        [program, "plan", *flags, "--steps", "1"], directory / "plan.json"
    )
    if plan is None:
        sys.exit(error)
    link_bytes = plan["link_details"][0]["combine_bytes"]
    machine_count = len(link_bytes) // PORT_COUNT
    machines = sorted(
        range(1, machine_count),
        key=lambda machine: sum(link_bytes[PORT_COUNT * machine : PORT_COUNT * (machine + 1)]),
    )
    hot = machines[-1]
    extent = round(machine_count ** (1 / 3))
    return {
        "hot": hot,
        "hot_neighbor": hot - hot % extent + (hot + 1) % extent,
        "relay": machines[0],
        # Every machine holds backups, so any other ordinary one serves as that target.
        "backup": machines[machine_count // 2],
    }


@contextlib.contextmanager
def run_busy_loops(count: int) -> Iterator[None]:
    # Each loop also ends when this script is killed.
    code = f"import os\nwhile os.getppid() == {os.getpid()}: pass"
    with contextlib.ExitStack() as cleanup:
        for _ in range(count):
            process = cleanup.enter_context(subprocess.Popen([sys.executable, "-c", code]))
            cleanup.callback(process.kill)
        yield
