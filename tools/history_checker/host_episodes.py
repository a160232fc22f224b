"""The episodes in which a whole host or a file system fails."""

import contextlib
import errno
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from .cluster import Host
from .history import Episode
from .recorder import Recorder
from .timeline import EVICTION_DELAY_SECONDS

MIN_HOST_COUNT = 3  # With fewer, the loss of a host can be that of etcd's majority.
FULL_DISK_COUNT = 2
FULL_HOST_SECONDS = 3.0
BLOCK_BYTES = 4096
SPARE_TMPFS_BYTES = 256 << 20


@contextlib.contextmanager
def fill_file_system(path: Path) -> Iterator[None]:
    """Allocates all free space to a new file at `path`, until the block ends."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    try:
        size = shutil.disk_usage(path).free
        while size >= BLOCK_BYTES:
            try:
                os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, size)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                size //= 2
        yield
    finally:
        os.close(descriptor)
        path.unlink()


def move_data_directory(recorder: Recorder, machine: int, *command: object) -> None:
    """Restarts a machine, with its files on what `command` leaves at its data directory."""
    cluster, directory = recorder.cluster, recorder.cluster.get_data_directory(machine)
    copy = recorder.scratch_directory / "data"
    with recorder.record_episode("change of disk", affected_machines=[machine], fault_count=1):
        cluster.inject_machine_fault("kill", machine)
        copy.mkdir()
        for path in directory.iterdir():
            shutil.move(path, copy)
        subprocess.run([*map(str, command), directory], check=True)
        for path in copy.iterdir():
            shutil.move(path, directory)
        copy.rmdir()
        cluster.inject_machine_fault("restart", machine)
        recorder.wait_for_recovery()


def run_full_disks(recorder: Recorder, episode: Episode) -> None:
    """Fills the file systems of two neighbors under load. That may affect no step."""
    first = recorder.select_machine()
    machines = [first, recorder.random.choice(recorder.torus.list_neighbors(first))]
    directories = [recorder.cluster.get_data_directory(machine) for machine in machines]
    episode.fault_count = FULL_DISK_COUNT
    with contextlib.ExitStack() as cleanup:
        for machine, directory in zip(machines, directories, strict=True):
            size = SPARE_TMPFS_BYTES + sum(path.stat().st_size for path in directory.iterdir())
            move_data_directory(
                recorder, machine, "mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs"
            )
            cleanup.callback(move_data_directory, recorder, machine, "umount")
        time.sleep(EVICTION_DELAY_SECONDS)
        recorder.wait_for_random_phase()
        for directory in directories:
            cleanup.enter_context(fill_file_system(directory / "filler"))
        for _ in range(3):
            recorder.wait_for_steps(2, requires_all_machines=True)
            recorder.fetch_results([recorder.get_latest_step()], machines, first)


def run_full_host(recorder: Recorder, episode: Episode) -> None:
    """Fills a host's file system, which its log and etcd use too. They may stop."""
    cluster = recorder.cluster
    host = recorder.random.choice(cluster.hosts)
    assert host.volume is not None
    episode.affected_machines = host.list_indexes("machines")
    has_survivors = len(cluster.hosts) >= MIN_HOST_COUNT
    episode.permits_failed_steps = episode.permits_unknown_outcomes = not has_survivors
    step = recorder.wait_for_acknowledgement()
    with fill_file_system(host.volume.mount_point / "filler"):
        time.sleep(FULL_HOST_SECONDS)
        if has_survivors:
            recorder.wait_for_steps(2)
    cluster.run_command("up", host=host)
    recorder.wait_for_etcd()
    recorder.fetch_results([step], episode.affected_machines[:1], recorder.select_machine())


def drop_unsynced_writes(host: Host) -> None:
    assert host.volume is not None
    host.volume.drop_unsynced_writes()


def run_power_loss(recorder: Recorder, episode: Episode) -> None:
    """Kills all processes at an acknowledgement, and drops what they have not synced."""
    cluster, pool = recorder.cluster, recorder.pool
    episode.permits_failed_steps = episode.permits_unknown_outcomes = True
    episode.affected_machines = recorder.torus.machines
    step = recorder.wait_for_acknowledgement()
    cluster.run_on_all_hosts(Host.kill_processes)
    pool.kill_clients()
    pool.kill_workers()
    cluster.run_on_all_hosts(drop_unsynced_writes)
    cluster.start_hosts()
    recorder.wait_for_status("all members", lambda status: not status["dead_machines"])
    steps = range(max(step - recorder.header.window, 0), step + 1)
    recorder.fetch_results(steps, pool.ranks, recorder.select_machine())
    recorder.start_job()


def run_host_loss(
    recorder: Recorder, episode: Episode, damage_disk: Callable[[Host], None]
) -> None:
    """Kills all processes of a host at an acknowledgement. The others must have its results."""
    cluster, pool = recorder.cluster, recorder.pool
    if len(cluster.hosts) < MIN_HOST_COUNT:
        episode.fault_count = 0
        return
    host = recorder.random.choice(cluster.hosts)
    machines = episode.affected_machines = host.list_indexes("machines")
    clients = [client for client in pool.clients if client.spec.ranks[0] in machines]
    workers = [worker for worker in pool.workers if worker.ranks[0] in machines]
    cluster.admin_host = next(other for other in cluster.hosts if other is not host)
    step = recorder.wait_for_acknowledgement()
    host.kill_processes()
    for client in clients:
        pool.kill_client(client)
    for worker in workers:
        pool.kill_worker(worker)
    with recorder.record_outage(machines):
        recorder.fetch_results([step], machines, recorder.select_machine(machines))
        recorder.wait_for_steps(2)
    damage_disk(host)
    cluster.create_host(host)
    for worker in workers:
        pool.start_worker(worker.ranks)
    for client in clients:
        pool.start_client(client.spec.ranks)
    recorder.wait_for_etcd()


HOST_EPISODES: dict[str, Callable[[Recorder, Episode], None]] = {
    "host_wiped": partial(
        run_host_loss, damage_disk=lambda host: shutil.rmtree(host.state_directory)
    ),
    "host_power_loss": partial(run_host_loss, damage_disk=drop_unsynced_writes),
    "power_loss": run_power_loss,
    "full_host": run_full_host,
    "full_disks": run_full_disks,
}
VOLUME_KINDS = {"host_power_loss", "power_loss", "full_host"}  # Need a LoopVolume for each host.
PRIVILEGED_KINDS = {*VOLUME_KINDS, "full_disks"}
