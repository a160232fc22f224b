"""Formats the result of a case as one line."""

import statistics
from datetime import datetime

from .cases import FAULT_STEP, BenchCase, Case, TailCase
from .runner import CaseResult, Report


def format_line(case: Case, result: CaseResult) -> str:
    parts = []
    if result.report is not None and isinstance(case, TailCase):
        parts.append(format_tail(result.report))
    elif result.report is not None and isinstance(case, BenchCase):
        format_report = format_fault if case.faults else format_speed
        parts.append(
            (format_scale if case.name.startswith("scale/") else format_report)(result.report)
        )
        parts.append(format_log(result.log_path.read_text().splitlines()))
    elif result.report is not None:
        parts.append(result.report["text"])
    if result.error:
        parts.append(f"FAILED: {result.error}")
    return f"{case.name:<28} {' | '.join(parts)}"


def format_tail(report: Report) -> str:
    summary = report["summary"]
    jobs = [
        f"{name}: pass {1e3 * times['healthy_pass_seconds']:.0f}"
        f" delay {1e3 * times['max_delay_seconds']:+.0f}"
        f" longest step {1e3 * times['max_step_seconds']:.0f} ms"
        f" slowdown {times['mean_slowdown']:.2f}"
        for name, times in report["jobs"].items()
    ]
    if max_steps := report["max_step_seconds_by_machine"]:
        jobs.append(f"worst machine {max(max_steps, key=max_steps.get)}")
    return (
        f"{' | '.join(jobs)} | epochs {summary['epoch_count']}"
        f" | refused {summary['refused_count']} | lost {summary['lost_count']}"
        f" | failed {summary['failed_pass_count']}"
        f" | {', '.join(summary['problems']) or 'no problem'}"
    )


def format_number(value: float | None, digit_count: int = 3) -> str:
    return "-" if value is None else f"{value:.{digit_count}f}"


def format_speed(report: Report) -> str:
    summary = report["summary"]
    link_seconds = summary["busiest_link_seconds_p50"]
    link_ratio = summary["step_seconds_p99"] / link_seconds if link_seconds else None
    return (
        f"step p50 {summary['step_seconds_p50']:.4f} p99 {summary['step_seconds_p99']:.4f}"
        f" sum {summary['step_seconds_total']:.3f} s"
        f" | time ratio p50 {format_number(summary['time_ratio_p50'])}"
        f" p99 {format_number(summary['time_ratio_p99'])}"
        f" sum {format_number(summary['time_ratio_total'])}"
        f" | p99/busiest link {format_number(link_ratio)}"
        f" | load max {format_number(summary['load_ratio_max'])}"
        f" | {summary['tokens_per_second']:.0f} tokens/s"
        f" {summary['link_bytes_per_second'] / 1e9:.1f} GB/s"
        f" | PSS {summary['peak_memory_bytes'] / 1e9:.2f} GB"
        f" | CPU {summary['cpu_seconds'] / summary['step_count']:.2f} s/step"
        f" | up {summary['cluster_start_seconds']:.1f} s"
    )


def format_scale(report: Report) -> str:
    """Gives the costs of one machine. A token's record crosses each link of its tree twice."""
    summary = report["summary"]
    machine_count, median = summary["local_rank_count"], summary["step_seconds_p50"]
    hop_count = 2 * summary["token_count"] * summary["links_per_token_mean"]
    multiples = " ".join(f"{step['step_seconds'] / median:.1f}" for step in report["steps"])
    return (
        f"up {summary['cluster_start_seconds']:.1f} s | step {median:.3f} s x {multiples}"
        f" | PSS {summary['peak_memory_bytes'] / machine_count / 1e6:.2f} MB"
        f" | CPU {1e6 * summary['cpu_seconds'] / hop_count:.0f} us/hop"
        f" | control {summary['control_bytes'] / machine_count / summary['step_count']:.0f} B/step"
    )


def format_fault(report: Report) -> str:
    """Gives the times from the fault on, as multiples of the median before it."""
    steps, summary = report["steps"], report["summary"]
    field = "time_ratio" if steps[0]["time_ratio"] else "step_seconds"
    normal_value = statistics.median(step[field] for step in steps[:FAULT_STEP])
    later_steps = steps[FAULT_STEP:]
    values = [step[field] for step in later_steps]
    multiples = " ".join(format_number(value and value / normal_value, 2) for value in values)
    nearest_steps = steps[FAULT_STEP - 1 : FAULT_STEP + 2]
    seconds = " ".join(format_number(step["step_seconds"], 2) for step in nearest_steps)
    loads = " ".join(format_number(step["load_ratio"], 2) for step in later_steps[1:])
    normal_bytes = statistics.median(step["total_link_bytes"] for step in steps[:FAULT_STEP])
    fault_bytes = steps[FAULT_STEP]["total_link_bytes"]
    refusals = " ".join(str(step["refused_count"]) for step in later_steps)
    return (
        f"{field} {normal_value:.3f} x {multiples} | {seconds} s | load {loads}"
        f" | link bytes x {format_number(fault_bytes and fault_bytes / normal_bytes, 2)}"
        f" | refused {refusals} | lost {summary['lost_count']}"
        f" | failed {summary['failed_step_count']}"
    )


def format_log(lines: list[str]) -> str:
    """Gives the number of epochs, and the detection time.

    That is the time to the last eviction from the fault before it or, if no machine is evicted,
    from the first fault to the next epoch or degraded link.
    """

    def list_times(*texts: str) -> list[float]:
        matches = [line for line in lines if any(text in line for text in texts)]
        return [datetime.fromisoformat(line.split()[0]).timestamp() for line in matches]

    result = f"epochs {len(list_times(' members, root '))}"
    faults = list_times("launcher: fault ")
    if faults and (evictions := list_times(", evicted ")):
        seconds = [evictions[-1] - time for time in reversed(faults)]
    else:
        seconds = [time - faults[0] for time in list_times(": epoch ", " runs at ") if faults]
    if detections := [value for value in seconds if value >= 0]:
        result += f" | detection {detections[0]:.2f} s"
    return result
