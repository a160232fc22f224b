"""The suite `short`: one case for each headline figure, and a table of them."""

import statistics
from collections.abc import Callable
from dataclasses import dataclass

from .cases import FAST_LINK_FLAGS, BenchCase, Case, TailCase
from .runner import CaseResult, Report, count_cores

LAYER_COUNT = 58
DECODE_FLAGS = f"--layers {LAYER_COUNT} --pipelined --expert-mode client --optimize 0 --hidden 7168"
REBALANCED_STEP = 8  # The rebalancer has placed the replicas before this step.
MAX_ERROR_LENGTH = 70


@dataclass(frozen=True)
class Row:
    case: Case
    format_figures: Callable[[Report], str]


def format_step_times(report: Report) -> str:
    summary = report["summary"]
    return f"step p50 {summary['step_seconds_p50']:.3f} p99 {summary['step_seconds_p99']:.3f} s"


def format_link_ratio(report: Report) -> str:
    summary = report["summary"]
    ratio = summary["step_seconds_p99"] / summary["busiest_link_seconds_p50"]
    return f"{format_step_times(report)}, p99/busiest link {ratio:.2f}"


def format_switch_ratio(report: Report) -> str:
    return f"{format_step_times(report)}, p99/switch {report['summary']['time_ratio_p99']:.2f}"


def format_rebalanced_times(report: Report) -> str:
    seconds = [step["step_seconds"] for step in report["steps"][REBALANCED_STEP:]]
    median_seconds = statistics.median(seconds)
    return f"from step {REBALANCED_STEP}: p50 {median_seconds:.3f} max {max(seconds):.3f} s"


def format_pass_times(report: Report) -> str:
    summary = report["summary"]
    return (
        f"pass p50 {1e3 * summary['pass_seconds_p50']:.1f}"
        f" max {1e3 * summary['pass_seconds_max']:.1f} ms"
    )


def format_longest_step(report: Report) -> str:
    times = report["jobs"]["dependent"]
    return (
        f"longest step {1e3 * times['max_step_seconds']:.0f} ms,"
        f" healthy pass {1e3 * times['healthy_pass_seconds']:.0f} ms"
    )


def list_rows() -> list[Row]:
    fast_flags = f"{FAST_LINK_FLAGS} --torus 2x2x2 --tokens 4096"
    ring_flags = f"{FAST_LINK_FLAGS} --torus 8x1x1 --tokens 2048"
    small_flags = f"{DECODE_FLAGS} --torus 2x2x2 --tokens 1"
    large_flags = f"{DECODE_FLAGS} --torus 4x4x1 --tokens 4"
    full_size_flags = "--tokens 4 --layers 8 --pipelined --expert-mode client --optimize 0"
    thousand_flags = "--optimize 0 --torus 10x10x10"
    rebalance_flags = "--optimize 0 --rebalance-slots 512"
    tail_flags = "--workload decode --replicas 2 --seconds 2 --fault"
    return [
        Row(BenchCase("short/fast", fast_flags, None, 5), format_step_times),
        Row(
            BenchCase("short/fast_client", f"{fast_flags} --expert-mode client", None, 5),
            format_step_times,
        ),
        Row(BenchCase("short/ring_10gbit", ring_flags, 10_000, 6), format_link_ratio),
        Row(BenchCase("short/decode_8", small_flags, None, 20 * LAYER_COUNT), format_pass_times),
        Row(BenchCase("short/decode_16", large_flags, None, 15 * LAYER_COUNT), format_pass_times),
        Row(BenchCase("short/decode_512", full_size_flags, 50, 48), format_pass_times),
        Row(BenchCase("short/reference", "--optimize 0", 50, 5), format_switch_ratio),
        Row(BenchCase("short/10x10x10", thousand_flags, 50, 3), format_switch_ratio),
        Row(
            BenchCase("short/rebalanced", rebalance_flags, 50, REBALANCED_STEP + 3),
            format_rebalanced_times,
        ),
        Row(TailCase("short/pause", f"{tail_flags} pause"), format_longest_step),
        Row(TailCase("short/cut_link", f"{tail_flags} cut_link"), format_longest_step),
    ]


def find_error(result: CaseResult) -> str:
    """No case of the suite takes a rank or an expert's last replica, so each token must return."""
    if result.error or result.report is None:
        return result.error or "no report"
    summary = result.report["summary"]
    keys = ("refused_count", "lost_count", "failed_pass_count")
    return " ".join(f"{key}={summary[key]}" for key in keys if summary.get(key))


def format_table(results: list[tuple[Row, CaseResult]]) -> str:
    lines = [f"{f'{count_cores()} cores':<12} {'':<52} verified  wall"]
    for row, result in results:
        if error := find_error(result):
            text = f"FAILED: {error[:MAX_ERROR_LENGTH]}"
        else:
            assert result.report is not None
            figures = row.format_figures(result.report)
            verified_count = result.report["summary"]["verified_count"]
            text = f"{figures:<52} {verified_count:>8} {result.wall_seconds:>3.0f} s"
        lines.append(f"{row.case.name.removeprefix('short/'):<12} {text}")
    lines.append(f"{'total':<74} {sum(result.wall_seconds for _, result in results):>3.0f} s")
    return "\n".join(lines)
