"""Starts and stops the cluster of one measurement, and its client processes."""

import contextlib
import ctypes
import json
import multiprocessing
import os
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import hulmesh
from hulmesh.local_cluster import PROGRAM_PATH

from . import clients, scenario

OTHER_WORKER_COUNT = 4  # Beside scenario.TARGET_WORKER.


class Cluster:
    """A running cluster and its client processes, which write their files to `directory`."""

    def __init__(self, nodes: hulmesh.LocalCluster, directory: Path, has_workers: bool) -> None:
        self.nodes = nodes
        self.directory = directory
        self.has_workers = has_workers
        self.target = (scenario.TARGET_MACHINE, scenario.TARGET_DIRECTION)  # Of most faults.
        self.other_machines: list[int] = []  # Neither the root nor a rank of the first job.
        self.fault_starts: dict[int, float] = {}  # By machine, of the faults that hit each in turn.
        self.processes: dict[str, multiprocessing.Process] = {}
        self.is_stopping = multiprocessing.RawValue(ctypes.c_bool, False)
        self.worker_slowdown = multiprocessing.RawValue(ctypes.c_double, 1.0)

    def get_status(self) -> dict[str, Any]:
        """Waits for a new root, if there is none."""
        flags = [f"--state-dir={self.nodes.state_dir}", "--json", "--timeout=30"]
        return json.loads(subprocess.check_output([str(PROGRAM_PATH), "status", *flags]))

    def get_process_id(self, index: int, kind: str = "machines") -> int:
        """`kind` is machines or etcd."""
        return int((self.nodes.state_dir / kind / str(index) / "pid").read_text().split()[0])

    def start_workers(self) -> None:
        target = scenario.TARGET_MACHINE
        self.start_process(
            scenario.TARGET_WORKER, clients.run_worker, [target], self.worker_slowdown
        )
        ranks = [machine for machine in range(scenario.MACHINE_COUNT) if machine != target]
        for index in range(OTHER_WORKER_COUNT):
            own_ranks = ranks[index::OTHER_WORKER_COUNT]
            self.start_process(f"worker_{index}", clients.run_worker, own_ranks, ctypes.c_double(1))

    def start_job(self, job: scenario.Job) -> None:
        path = self.get_passes_path(job)
        self.start_process(job.name, clients.run_job, job, self.has_workers, self.is_stopping, path)

    def get_passes_path(self, job: scenario.Job) -> Path:
        return self.directory / f"{job.name}.jsonl"

    def read_passes(self, job: scenario.Job) -> list[clients.PassRecord]:
        return clients.read_passes(self.get_passes_path(job))

    def start_process(self, name: str, function: Callable[..., None], *arguments: object) -> None:
        """Calls `function(self.nodes, *arguments)` in a child, which ends with this process."""

        def exit_with_parent() -> None:
            parent = multiprocessing.parent_process()
            assert parent is not None
            parent.join()
            os._exit(1)

        def run_function() -> None:
            threading.Thread(target=exit_with_parent, daemon=True).start()
            function(self.nodes, *arguments)

        self.processes[name] = multiprocessing.Process(target=run_function)
        self.processes[name].start()


def preload_sync_delay(directory: Path) -> None:
    """Loads sync_delay.c into each program that this process starts from now on."""
    library_path = directory / "sync_delay.so"
    source_path = Path(__file__).with_name("sync_delay.c")
    subprocess.run(["cc", "-shared", "-fPIC", source_path, "-o", library_path], check=True)
    os.environ.update(LD_PRELOAD=str(library_path), SYNC_DELAY_DIRECTORY=str(directory))


@contextlib.contextmanager
def start_cluster(
    replica_count: int, link_rate: str, has_workers: bool, has_sync_delay: bool, is_two_call: bool
) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="hulmesh-") as name:
        if has_sync_delay:
            preload_sync_delay(Path(name))
        with hulmesh.LocalCluster(
            scenario.TORUS,
            placement=[scenario.make_placement(replica_count)],
            layers=scenario.LAYER_COUNT,
            experts=scenario.EXPERT_COUNT,
            top_k=scenario.TOP_K,
            hidden=scenario.HIDDEN_SIZE,
            link_rate=link_rate,
            expert_mode="client" if has_workers or is_two_call else "builtin",
            allow_faults=True,
        ) as nodes:
            cluster = Cluster(nodes, Path(name), has_workers)
            try:
                yield cluster
            finally:
                for process in cluster.processes.values():
                    process.kill()
                    process.join()
