"""Runs the jobs before and during one fault, and summarizes their passes."""

import statistics
import time
from collections.abc import Sequence
from typing import Any

from .clients import PassRecord
from .cluster import Cluster, start_cluster
from .faults import FAULTS, sleep_until
from .scenario import LARGE_JOB, MACHINE_COUNT, ROOT_MACHINE, Job, find_direction_to_root

PASS_TIMEOUT_SECONDS = 90
BASELINE_SECONDS = 1.5
BASELINE_PASS_COUNT = 3  # At least. The first pass of a job is not one of them.


def wait_for_passes(cluster: Cluster, jobs: Sequence[Job], pass_count: int) -> None:
    deadline = time.monotonic() + PASS_TIMEOUT_SECONDS
    while any(len(cluster.read_passes(job)) < pass_count for job in jobs):
        if not all(process.is_alive() for process in cluster.processes.values()):
            raise RuntimeError(f"a client process has exited before pass_count={pass_count}")
        if time.monotonic() > deadline:
            raise TimeoutError(
                f"a job has not reached pass_count={pass_count} in {PASS_TIMEOUT_SECONDS} s"
            )
        time.sleep(0.05)


def summarize_times(
    passes: list[PassRecord], baseline_start: float, fault_start: float, fault_end: float
) -> dict[str, float]:
    baseline_seconds = statistics.median(
        record.end_time - record.start_time
        for record in passes
        if baseline_start < record.end_time <= fault_start
    )
    affected_passes = [
        record
        for record in passes
        if record.end_time > fault_start and record.start_time < fault_end
    ]
    durations = [record.end_time - record.start_time for record in affected_passes]
    return {
        "healthy_pass_seconds": baseline_seconds,
        "max_delay_seconds": max(durations) - baseline_seconds,
        "max_step_seconds": max(record.max_step_seconds for record in affected_passes),
        "mean_slowdown": statistics.mean(durations) / baseline_seconds,
    }


def find_max_steps(passes: list[PassRecord], fault_starts: dict[int, float]) -> dict[int, float]:
    """Returns the longest step that has ended between each machine's fault and the next one."""
    max_steps: dict[int, float] = {}
    for record in passes:
        machines = [key for key, start in fault_starts.items() if start < record.max_step_end_time]
        if machines:
            max_steps[machines[-1]] = max(max_steps.get(machines[-1], 0), record.max_step_seconds)
    return max_steps


def stop_jobs(cluster: Cluster, jobs: Sequence[Job]) -> None:
    """Raises unless each job completes its current pass."""
    cluster.is_stopping.value = True
    for job in jobs:
        process = cluster.processes[job.name]
        process.join(PASS_TIMEOUT_SECONDS)
        if process.exitcode != 0:
            raise RuntimeError(f"job={job.name} has not ended: exit_code={process.exitcode}")


def measure_fault(
    fault: str,
    machine: int | None,
    jobs: Sequence[Job],
    replica_count: int,
    link_rate: str,
    fault_seconds: float,
) -> dict[str, Any]:
    """Returns the times of each job, and the counts of all jobs together."""
    with start_cluster(
        replica_count, link_rate, "worker" in fault, "disk" in fault, jobs[0].is_two_call
    ) as cluster:
        if machine is not None:
            cluster.target = (machine, find_direction_to_root(machine))
        cluster.other_machines = sorted({*range(MACHINE_COUNT)} - {ROOT_MACHINE, *jobs[0].ranks})
        if cluster.has_workers:
            cluster.start_workers()
        for job in jobs:
            cluster.start_job(job)
        first_epoch = cluster.get_status()["epoch"]
        wait_for_passes(cluster, jobs, 1)
        baseline_start = time.monotonic()
        wait_for_passes(cluster, jobs, 1 + BASELINE_PASS_COUNT)
        sleep_until(max(baseline_start + BASELINE_SECONDS, time.monotonic() + 0.3))
        fault_start = time.monotonic()
        fault_end = fault_start + fault_seconds
        FAULTS[fault](cluster, fault_end)
        sleep_until(fault_end)
        fault_end = time.monotonic()  # A fault of several stages may have taken longer.
        status = cluster.get_status()
        stop_jobs(cluster, jobs)
        job_passes = {job.name: cluster.read_passes(job) for job in jobs}
        large_passes = cluster.read_passes(LARGE_JOB)
    all_passes = sum(job_passes.values(), large_passes)
    return {
        "jobs": {
            name: summarize_times(passes, baseline_start, fault_start, fault_end)
            for name, passes in job_passes.items()
        },
        "max_step_seconds_by_machine": find_max_steps(
            job_passes[jobs[0].name], cluster.fault_starts
        ),
        "large_job_pass_seconds": [record.end_time - record.start_time for record in large_passes],
        "summary": {
            "verified_count": sum(record.verified_count for record in all_passes),
            "refused_count": sum(record.refused_count for record in all_passes),
            "lost_count": sum(record.lost_count for record in all_passes),
            "mismatch_count": sum(record.wrong_count for record in all_passes),
            "failed_pass_count": sum(record.has_failed for record in all_passes),
            "epoch_count": status["epoch"] - first_epoch,
            "problems": sorted({problem["kind"] for problem in status["problems"]}),
        },
    }
