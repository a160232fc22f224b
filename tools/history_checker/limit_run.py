"""A seeded run of random jobs and faults on nodes and workers that are at their limits."""

import contextlib
import random
import signal
import socket
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import hulmesh

from .cluster import Cluster, Host
from .control_group import ControlGroup, find_parent_group
from .history import HistoryWriter
from .limit_jobs import RETAINED_RESULT_COUNT, Findings, JobSettings, LimitJob, TokenTable
from .limited_processes import (
    CONTROL_GROUP,
    MEBIBYTE,
    RESOURCES,
    LimitedNode,
    NodeLimits,
    start_limited_worker,
)
from .scenario import create_host_flags

TOPOLOGIES = {"mesh:1x1x6": 6, "1x1x6": 6, "mesh:1x2x3": 6, "2x2x2": 8, "1x2x4": 8}
CALL_TIMEOUT_SECONDS = 30
RECOVERY_SECONDS = 180
FETCH_COUNT = 48  # At once, through one machine.
IDLE_CONNECTION_COUNT = 200


@dataclass
class LimitSettings:
    seed: int = 1
    faults: int = 12
    batch_mebibytes: int = 32


def draw_up_flags(generator: random.Random) -> dict[str, object]:
    topology = generator.choice(list(TOPOLOGIES))
    hidden_size = generator.choice([32, 128, 1024, 7168])
    return {
        "topology": topology,
        "experts": 32,
        "top-k": generator.choice([1, 2, 8, 32] if hidden_size <= 128 else [1, 2, 4]),
        "hidden": hidden_size,
        "replicas": generator.choice([1, 2]),
        "data-threads": generator.choice([1, 1, 2]),
        "link-rate": generator.choice(["400Mbit", "2Gbit", "unlimited"]),
        "compression": generator.choice(["on", "off"]),
        "copies": generator.choice([2, 2, 3]),
        "expert-mode": generator.choice(["builtin", "client", "client"]),
        "rebalance-slots": 0,
        "retain-steps": RETAINED_RESULT_COUNT,
    }


def draw_node_limits(generator: random.Random) -> NodeLimits:
    kind = generator.choice([*RESOURCES, CONTROL_GROUP])
    return NodeLimits(
        memory_kind="data" if kind == CONTROL_GROUP and not find_parent_group("memory") else kind,
        spare_mebibytes=generator.choice([0, 16, 48, 128, 256]),
        allows_threads=generator.random() < 0.5,
        spare_descriptor_count=generator.choice([None, 96]),
    )


class LimitRun:
    def __init__(
        self, settings: LimitSettings, program: Path, directory: Path, cleanup: contextlib.ExitStack
    ) -> None:
        self.findings = Findings()
        self._settings, self._program, self._cleanup = settings, program, cleanup
        self._directory = directory
        self._random = random.Random(settings.seed)
        self._flags = draw_up_flags(self._random)
        self._is_builtin = self._flags["expert-mode"] == "builtin"
        self._cluster = self._start_cluster(host_count=self._random.choice([1, 1, 3]))
        self._nodes = self._start_nodes()
        for host in self._cluster.hosts:
            nodes = [self._nodes[machine] for machine in host.list_indexes("machines")]
            if not self._is_builtin and all(node.limits.memory_kind == "as" for node in nodes):
                nodes[0].allow_client_rings()  # A worker needs one node.
        self._workers = [
            start_limited_worker(
                host.state_directory,
                host.list_indexes("machines"),
                self._random.choice([192, 512]),
                directory / f"worker{index}.log",
                cleanup,
            )
            for index, host in enumerate([] if self._is_builtin else self._cluster.hosts)
        ]
        with self._cluster.connect([]) as client:
            generator = np.random.default_rng(settings.seed)
            self._table = TokenTable(client.settings, self._is_builtin, generator)
        self._jobs = [self._create_job(index) for index in range(self._random.randint(1, 3))]

    def _log(self, text: str) -> None:
        with (self._directory / "run.log").open("a") as log:
            print(time.strftime("%H:%M:%S"), text, file=log)

    def _start_cluster(self, host_count: int) -> Cluster:
        parent = Path(self._cleanup.enter_context(tempfile.TemporaryDirectory(prefix="hulmesh-")))
        flags = [f"--{name}={value}" for name, value in self._flags.items()]
        flags += ["--allow-faults", self._random.choice(["--fsync", "--no-fsync"])]
        self._log(f"hosts={host_count} {' '.join(flags)}")
        host_flags = create_host_flags(self._program, parent, host_count, host_count)
        hosts = [Host(parent / str(index), flags + own) for index, own in enumerate(host_flags)]
        cluster = Cluster(self._program, hosts, HistoryWriter(self._directory, "recorder"))
        self._cleanup.callback(cluster.stop_hosts)
        cluster.run_on_all_hosts(cluster.create_host)
        return cluster

    def _start_nodes(self) -> list[LimitedNode]:
        is_shared = random.Random(-self._settings.seed).random() < 0.3
        has_group = is_shared and find_parent_group("memory") is not None
        group = self._cleanup.enter_context(ControlGroup("memory")) if has_group else None
        nodes = []
        for machine, host in sorted(self._cluster.machine_hosts.items()):
            command = [str(self._program), "node", f"--state-dir={host.state_directory}"]
            command.append(f"--machine={machine}")
            limits, log_path = draw_node_limits(self._random), self._directory / f"{machine}.log"
            self._log(f"machine={machine} {limits}")
            nodes.append(
                LimitedNode(self._cluster, machine, limits, command, log_path, group, self._cleanup)
            )
        for node in nodes:
            self._cluster.inject_machine_fault("kill", node.machine)
        with ThreadPoolExecutor(len(nodes)) as executor:
            list(executor.map(LimitedNode.start_process, nodes))
        if group:
            floor_bytes = (24 if self._flags["data-threads"] == 1 else 40) * MEBIBYTE
            limit_bytes = sum(node.get_memory_share(floor_bytes) for node in nodes)
            self._log(f"all nodes share {limit_bytes} bytes instead")
            group.set_limit(limit_bytes)
        return nodes

    def _create_job(self, index: int) -> LimitJob:
        generator = self._random
        machines = generator.choice(self._cluster.hosts).list_indexes("machines")
        # Only the ranks of a two-call step run its experts.
        allows_two_call = not self._is_builtin and len(self._cluster.hosts) == 1
        is_two_call = generator.random() < 0.4 and allows_two_call
        ranks = sorted(generator.sample(machines, generator.randint(1, len(machines))))
        settings = JobSettings(
            ranks=machines if is_two_call else ranks,
            is_two_call=is_two_call,
            is_durable=generator.random() < 0.8 or is_two_call,
            max_rank_bytes=self._settings.batch_mebibytes * MEBIBYTE >> generator.choice([0, 2, 5]),
            max_call_count=generator.choice([2] if is_two_call else [3, 32, 512]),
        )
        self._log(f"job={index} {settings}")
        self._nodes[settings.ranks[0]].allow_client_rings()  # A client needs one node.
        client = self._cluster.connect(
            settings.ranks,
            world=settings.ranks,
            group_name=f"job{index}",
            durable=settings.is_durable,
            timeout=CALL_TIMEOUT_SECONDS,
            model_id=None if self._is_builtin else "model",
        )
        self._cleanup.callback(client.close, wait=False)
        job_generator = np.random.default_rng([self._settings.seed, index])
        return LimitJob(client, settings, self._table, self.findings, job_generator)

    def _fetch_result(self, client: hulmesh.Client, result: tuple[int, int, np.ndarray]) -> bool:
        """Returns whether the fetch has ended with the result, or with its expiry."""
        step, rank, indexes = result
        try:
            if not self._table.is_correct(client.fetch(step, rank), indexes):
                self.findings.violations.append(f"P4: fetch of step={step} rank={rank} is wrong")
            self.findings.counts["fetches"] += 1
        except hulmesh.Error as error:
            self.findings.count_error("fetch", error)
            if type(error) is hulmesh.ResultLost:
                self.findings.violations.append(f"P4: {error}")
            return isinstance(error, hulmesh.ResultExpired)
        return True

    def _fetch_concurrently(self, node: LimitedNode) -> None:
        results = list(self.findings.results)
        with (
            contextlib.suppress(hulmesh.Error),
            self._cluster.connect(
                [node.machine], world=[node.machine], group_name="reader", timeout=10
            ) as client,
            ThreadPoolExecutor(FETCH_COUNT) as executor,
        ):
            # The reader holds all their rows at once.
            max_count = 4 * MEBIBYTE // self._table.rows[0].nbytes
            results = [result for result in results if len(result[2]) <= max_count]
            for result in (results * FETCH_COUNT)[:FETCH_COUNT]:
                executor.submit(self._fetch_result, client, result)

    def _slow_link(self, node: LimitedNode, seconds: float) -> None:
        if self._flags["link-rate"] == "unlimited":
            return self._fetch_concurrently(node)
        # Each topology has these links, which only the last machines of a mesh lack.
        link = (min(node.machine, len(self._nodes) - 3), "+z")
        self._cluster.inject_link_faults("slow_link", [link], "--one-way")
        time.sleep(2 * seconds)
        self._fetch_concurrently(self._nodes[-1])
        self._cluster.inject_link_faults("restore_link", [link], "--one-way")

    def _pause_node(self, node: LimitedNode, seconds: float) -> None:
        node.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        node.send_signal(signal.SIGCONT)

    def _restart_node(self, node: LimitedNode, seconds: float) -> None:
        node.kill_process()
        time.sleep(seconds)
        node.start_process(self._check_processes)

    def _pause_worker(self, node: LimitedNode, seconds: float) -> None:
        for worker in self._workers[node.machine % len(self._cluster.hosts) :][:1]:
            worker.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            worker.send_signal(signal.SIGCONT)

    def _open_idle_connections(self, node: LimitedNode, seconds: float) -> None:
        directory = self._cluster.machine_hosts[node.machine].state_directory
        with contextlib.ExitStack() as connections, contextlib.suppress(OSError):
            for _ in range(IDLE_CONNECTION_COUNT):
                connection = connections.enter_context(socket.socket(socket.AF_UNIX))
                connection.setblocking(False)
                connection.connect(str(directory / "machines" / str(node.machine) / "client.sock"))
            time.sleep(seconds)

    def _apply_placement(self, node: LimitedNode, seconds: float) -> None:
        """Gives each machine up to 750,000 empty slots, and keeps its experts."""
        with (
            contextlib.suppress(hulmesh.Error),
            self._cluster.connect([], timeout=10) as client,
        ):
            slots = np.reshape(client.get_placement()[0], (len(self._nodes), -1))
            slots = -np.sort(-slots)[:, : self._table.expert_count]
            padding = np.full((len(slots), int(seconds**2 * 333_333)), -1)
            client.apply_placement([np.hstack([slots, padding]).ravel().tolist()], timeout=10)
            self.findings.counts["placements"] += 1

    def _check_processes(self) -> bool:
        """Returns whether all are running."""
        codes = {f"machine={node.machine}": node.get_exit_code() for node in self._nodes}
        codes |= {f"worker={index}": worker.poll() for index, worker in enumerate(self._workers)}
        exits = [f"exit: {name} code={code}" for name, code in codes.items() if code is not None]
        self.findings.violations += sorted(set(exits) - set(self.findings.violations))
        return not exits

    def run_faults(self) -> None:
        has_ended = threading.Event()
        faults = [self._slow_link, self._slow_link, self._pause_node, self._restart_node]
        faults += [self._pause_worker, self._open_idle_connections, self._apply_placement]

        def run_job(job: LimitJob) -> None:
            while not has_ended.is_set():
                job.run_random_calls()

        with ThreadPoolExecutor(len(self._jobs)) as executor:
            futures = [executor.submit(run_job, job) for job in self._jobs]
            try:
                for _ in range(self._settings.faults):
                    time.sleep(self._random.random())
                    inject_fault = self._random.choice(faults)
                    node = self._random.choice(self._nodes)
                    if not self._check_processes():
                        break
                    self._log(f"{inject_fault.__name__} machine={node.machine}")
                    inject_fault(node, 1.5 * self._random.random())
            finally:
                has_ended.set()
            for future in futures:
                future.result()

    def _require_success(self, attempt: Callable[[], bool], description: str) -> None:
        deadline = time.monotonic() + RECOVERY_SECONDS
        while self._check_processes() and not attempt():
            if time.monotonic() > deadline:
                self.findings.violations.append(f"progress: {description} keeps failing")
                return
            time.sleep(0.1)

    def check_recovery(self) -> None:
        results = list(self.findings.results)[-4:]
        with self._cluster.connect([]) as client:
            self._require_success(
                lambda: all(self._fetch_result(client, result) for result in results), "a fetch"
            )
        for node in self._nodes:
            node.allow_client_rings()
        for index, job in enumerate(self._jobs):
            self._require_success(job.run_small_call, f"a small step of job={index}")
        self._check_processes()


def run_under_limits(settings: LimitSettings, program: Path, record_directory: Path) -> Findings:
    """Leaves the run's settings and faults in run.log, beside a log of each process."""
    with contextlib.ExitStack() as cleanup:
        run = LimitRun(settings, program, record_directory, cleanup)
        run.run_faults()
        run.check_recovery()
    return run.findings
