"""The faults. Each takes the cluster, and the time.monotonic() at which a repeated one ends."""

from __future__ import annotations

import itertools
import os
import random
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import TYPE_CHECKING

from .scenario import (
    LARGE_JOB,
    MACHINE_COUNT,
    ROOT_MACHINE,
    TARGET_DIRECTION,
    TARGET_MACHINE,
    TARGET_NEIGHBOR,
    TARGET_PLANE,
    TARGET_WORKER,
    find_direction_to_root,
)

# scripts/measure lists the faults without importing `hulmesh`, which belongs to one build.
if TYPE_CHECKING:
    from .cluster import Cluster

SWEEP_SECONDS = 0.2  # Of each fault that hits all positions in turn, and of the gap after it.


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.monotonic()))


def iterate_periods(period: float, deadline: float) -> Iterator[None]:
    start = time.monotonic()
    while start < deadline:
        yield
        start = max(start + period, time.monotonic())
        sleep_until(min(start, deadline))


def signal_machines(
    machines: Sequence[int], signal_number: int, cluster: Cluster, deadline: float
) -> None:
    for process_id in [cluster.get_process_id(machine) for machine in machines]:
        os.kill(process_id, signal_number)


def signal_target(signal_number: int, cluster: Cluster, deadline: float) -> None:
    signal_machines([cluster.target[0]], signal_number, cluster, deadline)


def pause_process(process_id: int, duration: float) -> None:
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(duration)
    os.kill(process_id, signal.SIGCONT)


def repeat_pauses(
    target: int | str, duration: float, period: float, cluster: Cluster, deadline: float
) -> None:
    """Stops `target`, a machine or a client's name, for `duration` seconds of each `period`."""
    process_id = (
        cluster.get_process_id(target) if isinstance(target, int) else cluster.processes[target].pid
    )
    assert process_id is not None
    for _ in iterate_periods(period, deadline):
        pause_process(process_id, duration)


def repeat_target_pauses(duration: float, period: float, cluster: Cluster, deadline: float) -> None:
    repeat_pauses(cluster.target[0], duration, period, cluster, deadline)


def pause_each_machine(cluster: Cluster, deadline: float) -> None:
    """Stops each machine that is neither the root nor a dependent rank, whatever `deadline`."""
    for machine in cluster.other_machines:
        cluster.fault_starts[machine] = time.monotonic()
        pause_process(cluster.get_process_id(machine), SWEEP_SECONDS)
        time.sleep(SWEEP_SECONDS)


def cut_each_link(cluster: Cluster, deadline: float) -> None:
    """Cuts each link of the spanning tree, whatever `deadline`."""
    for machine in range(1, MACHINE_COUNT):
        cluster.target = (machine, find_direction_to_root(machine))
        cluster.fault_starts[machine] = time.monotonic()
        flap_link(SWEEP_SECONDS, 2 * SWEEP_SECONDS, cluster, time.monotonic() + 2 * SWEEP_SECONDS)


def pause_after_neighbor(
    machine: int, neighbor: int, duration: float, cluster: Cluster, deadline: float
) -> None:
    """Stops `neighbor` for `duration` seconds, and 0.5 s after its return stops `machine`."""
    pause_process(cluster.get_process_id(neighbor), duration)
    time.sleep(0.5)
    signal_machines([machine], signal.SIGSTOP, cluster, deadline)


def inject_link_fault(kind: str, cluster: Cluster, deadline: float) -> None:
    machine, direction = cluster.target
    cluster.nodes.inject_fault(kind, machine=machine, direction=direction)


def flap_link(duration: float, period: float, cluster: Cluster, deadline: float) -> None:
    for _ in iterate_periods(period, deadline):
        inject_link_fault("cut_link", cluster, deadline)
        time.sleep(duration)
        inject_link_fault("restore_link", cluster, deadline)


def run_crash_loop(cluster: Cluster, deadline: float) -> None:
    for _ in iterate_periods(1, deadline):
        signal_target(signal.SIGKILL, cluster, deadline)
        time.sleep(0.2)
        cluster.nodes.inject_fault("restart", machine=cluster.target[0])


def inject_frequent_faults(cluster: Cluster, deadline: float) -> None:
    """Every 2 s, pauses, kills or cuts a link of another machine of TARGET_PLANE for 1.2 s."""
    machines = itertools.cycle(random.Random(1).sample(TARGET_PLANE, len(TARGET_PLANE)))
    kinds = itertools.cycle(
        [
            ("pause", "resume", None),
            ("kill", "restart", None),
            ("cut_link", "restore_link", TARGET_DIRECTION),
        ]
    )
    for _ in iterate_periods(2, deadline):
        machine, (fault, repair, direction) = next(machines), next(kinds)
        cluster.nodes.inject_fault(fault, machine=machine, direction=direction)
        time.sleep(1.2)
        cluster.nodes.inject_fault(repair, machine=machine, direction=direction)


def throttle_worker(cluster: Cluster, deadline: float) -> None:
    cluster.worker_slowdown.value = 10


def delay_syncs(milliseconds: int, cluster: Cluster, deadline: float) -> None:
    path = cluster.directory / f"sync_delay_{cluster.get_process_id(TARGET_NEIGHBOR)}"
    path.write_text(str(1000 * milliseconds))


def signal_etcd_leader(signal_number: int, cluster: Cluster, deadline: float) -> None:
    members = cluster.get_status()["etcd_members"]
    leader = next(member["member"] for member in members if member["is_leader"])
    os.kill(cluster.get_process_id(leader, "etcd"), signal_number)


def start_large_job(cluster: Cluster, deadline: float) -> None:
    cluster.start_job(LARGE_JOB)


# A number in a name is a duration in milliseconds. A name with "worker" makes the experts
# client-hosted, and one with "disk" loads sync_delay.c into the nodes.
FAULTS: dict[str, Callable[[Cluster, float], None]] = {
    "none": lambda cluster, deadline: None,
    "kill": partial(signal_target, signal.SIGKILL),
    "pause": partial(signal_target, signal.SIGSTOP),
    "pauses_100": partial(repeat_target_pauses, 0.1, 1),
    "pauses_300": partial(repeat_target_pauses, 0.3, 1),
    "pauses_500": partial(repeat_target_pauses, 0.5, 1),
    "pauses_500_of_520": partial(repeat_target_pauses, 0.5, 0.52),
    "pause_each_machine": pause_each_machine,
    "cut_each_link": cut_each_link,
    "cut_link": partial(inject_link_fault, "cut_link"),
    "slow_link": partial(inject_link_fault, "slow_link"),
    "flapping_link_1000": partial(flap_link, 1, 2),
    "flapping_link_300": partial(flap_link, 0.3, 1),
    "crash_loop": run_crash_loop,
    "slow_machine": partial(repeat_target_pauses, 0.018, 0.02),
    "slow_worker": throttle_worker,
    "worker_pauses_300": partial(repeat_pauses, TARGET_WORKER, 0.3, 1),
    "slow_disk_150": partial(delay_syncs, 150),
    "slow_disk_900": partial(delay_syncs, 900),
    "kill_plane": partial(signal_machines, TARGET_PLANE, signal.SIGKILL),
    "pause_plane": partial(signal_machines, TARGET_PLANE, signal.SIGSTOP),
    "frequent_faults": inject_frequent_faults,
    "kill_root": partial(signal_machines, [ROOT_MACHINE], signal.SIGKILL),
    "pause_root": partial(signal_machines, [ROOT_MACHINE], signal.SIGSTOP),
    "pause_after_neighbor_500": partial(pause_after_neighbor, TARGET_MACHINE, 41, 0.5),
    "pause_root_after_neighbor_500": partial(pause_after_neighbor, ROOT_MACHINE, 3, 0.5),
    "pause_root_after_neighbor_2500": partial(pause_after_neighbor, ROOT_MACHINE, 3, 2.5),
    "root_pauses_300": partial(repeat_pauses, ROOT_MACHINE, 0.3, 1),
    "kill_etcd_leader": partial(signal_etcd_leader, signal.SIGKILL),
    "pause_etcd_leader": partial(signal_etcd_leader, signal.SIGSTOP),
    "large_job": start_large_job,
}
