"""The settings of one run, and the two ways to record it."""

import contextlib
import copy
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from .change_episodes import run_growth
from .client_pool import ClientPool
from .cluster import Cluster, Host, RunAborted
from .episodes import UNPRIVILEGED_KINDS, run_episode
from .history import Header, HistoryWriter
from .host_episodes import VOLUME_KINDS
from .loop_volume import LoopVolume
from .recorder import Recorder

# Each sample of each host's checker opens a TLS connection to every member of etcd.
SAMPLE_SECONDS_PER_MACHINE = 0.003
MIN_SAMPLE_SECONDS = 0.25


@dataclass
class ClientSettings:
    seed: int = 1
    tokens: int = 32
    distinct_tokens: int = 0
    clients: int = 1
    separate_groups: bool = False
    expert_api: str = "builtin"
    workers: int = 0
    model_id: str = ""
    window: int = 1
    pipelined: bool = False
    call_timeout: float = 8
    retain_steps: int = 512
    seconds: float = 60


@dataclass
class Scenario(ClientSettings):
    torus: str = "4x3x2"
    hosts: int = 1
    deferred_hosts: int = 0
    experts: int = 12
    top_k: int = 4
    hidden: int = 128
    layers: int = 3
    dispatch_dtype: str = "bf16"
    link_rate: str = "5Mbit"
    replicas: int = 1
    rebalance_slots: int = 0
    data_threads: int = 1
    no_fsync: bool = False
    non_durable_jobs: bool = False
    episodes: int = 1000
    kinds: list[str] = field(default_factory=lambda: list(UNPRIVILEGED_KINDS))

    def list_up_flags(self) -> list[str]:
        names = "torus experts top_k hidden layers dispatch_dtype link_rate replicas"
        flags = [
            f"--{name.replace('_', '-')}={getattr(self, name)}"
            for name in [*names.split(), "retain_steps", "rebalance_slots", "data_threads"]
        ]
        flags += ["--no-fsync"] if self.no_fsync else []
        expert_mode = "builtin" if self.expert_api == "builtin" else "client"
        return [*flags, f"--expert-mode={expert_mode}", "--allow-faults"]


@contextlib.contextmanager
def open_recorder(
    options: ClientSettings, cluster: Cluster, record_directory: Path, has_external_faults: bool
) -> Iterator[Recorder]:
    with cluster.connect([]) as client:
        settings, placement = client.settings, client.get_placement()
    worker_count = options.workers if options.expert_api == "streaming" else 0
    # A client without a model id matches no other.
    has_one_process = (worker_count or options.clients) == 1 and (
        len(cluster.hosts) == 1 and len(cluster.machine_hosts) == settings.machine_count
    )
    needs_model_id = options.expert_api != "builtin" and not has_one_process
    header = Header(
        seed=options.seed,
        machine_count=settings.machine_count,
        expert_count=settings.expert_count,
        top_k=settings.top_k,
        hidden_size=settings.hidden_size,
        layer_count=settings.layer_count,
        is_fp8=settings.is_fp8,
        expert_api=options.expert_api,
        token_count=options.tokens,
        window=1 if options.expert_api == "two_call" else options.window,
        retained_step_count=options.retain_steps,
        call_timeout=options.call_timeout,
        placement=placement,
        distinct_token_count=options.distinct_tokens,
        is_pipelined=options.pipelined,
        model_id=options.model_id or ("model" if needs_model_id else ""),
        is_rebalancing=isinstance(options, Scenario) and options.rebalance_slots > 0,
        has_external_faults=has_external_faults,
    )
    cluster.writer.append_event(header)
    pool = ClientPool(
        header,
        cluster,
        record_directory,
        options.clients,
        shares_group=not options.separate_groups,
        worker_count=worker_count,
    )
    try:
        with (
            tempfile.TemporaryDirectory(prefix="hulmesh-") as scratch_directory,
            contextlib.suppress(RunAborted),
        ):
            yield Recorder(cluster, pool, Path(scratch_directory))
    finally:
        pool.clients += pool.non_durable_clients
        pool.kill_clients()
        pool.kill_workers()


def run_schedule(scenario: Scenario, recorder: Recorder, deferred_hosts: list[Host]) -> None:
    """Runs the episode kinds in shuffled rounds, so that each occurs equally often."""
    deadline = time.monotonic() + scenario.seconds
    recorder.start_job()
    recorder.wait_for_recovery()
    for host in deferred_hosts:
        run_growth(recorder, host)
    if deferred_hosts:  # The next job has the ranks of all hosts.
        recorder.pool.stop_clients()
        recorder.pool.kill_workers()
        recorder.pool.ranks = recorder.torus.machines
        recorder.start_job()
        recorder.wait_for_recovery()
    if scenario.non_durable_jobs:
        if scenario.expert_api == "two_call":
            raise ValueError("--non-durable-jobs needs another --expert-api than two_call")
        recorder.pool.start_non_durable_clients()
        recorder.wait_for_non_durable_steps()
    # An unlimited link has no rate that a fault could lower.
    excluded_kinds = ("slow_link", "drain") if scenario.link_rate == "unlimited" else ()
    all_kinds = [kind for kind in scenario.kinds if kind not in excluded_kinds]
    if not all_kinds:
        raise ValueError(f"kinds={scenario.kinds} need a finite --link-rate")
    kinds: list[str] = []
    for _ in range(scenario.episodes):
        if time.monotonic() > deadline:
            break
        kinds = kinds or recorder.random.sample(all_kinds, len(all_kinds))
        run_episode(recorder, kinds.pop())
    recorder.pool.stop_clients()


def create_host_flags(
    program: Path, parent: Path, host_count: int, initial_count: int
) -> list[list[str]]:
    """Returns each host's own flags of `up`. Several hosts get loopback addresses."""
    if host_count == 1:
        return [[]]
    network = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
    names = [f"host{index}" for index in range(host_count)]
    host_file, keys = parent / "hosts.txt", parent / "keys"
    lines = [f"{name} {network}.{index + 1}\n" for index, name in enumerate(names[:initial_count])]
    lines += [f"{name} deferred\n" for name in names[initial_count:]]
    host_file.write_text("".join(lines))
    command = [str(program), "credentials", f"--host-file={host_file}", f"--output={keys}"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    # Spares and hosts with new disks repeat these flags, so they test a repeated --create too.
    flags = ["--create", f"--host-file={host_file}", f"--credentials={keys}"]
    return [[*flags, f"--host={name}"] for name in names]


def record_scenario(scenario: Scenario, program: Path, record_directory: Path) -> None:
    """Starts a cluster, records it under faults, saves its logs and removes it."""
    with contextlib.ExitStack() as cleanup:
        parent = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="hulmesh-")))
        hosts, initial_count = [], scenario.hosts - scenario.deferred_hosts
        host_flags = create_host_flags(program, parent, scenario.hosts, initial_count)
        for index, flags in enumerate(host_flags):
            directory, volume = parent / str(index), None
            if VOLUME_KINDS.intersection(scenario.kinds):
                volume = cleanup.enter_context(LoopVolume(directory))
            hosts.append(Host(directory / "state", [*scenario.list_up_flags(), *flags], volume))
        writer = HistoryWriter(record_directory, "recorder")
        cluster = Cluster(
            program, hosts[:initial_count], writer, logs_placements=scenario.rebalance_slots > 0
        )
        cleanup.callback(cluster.stop_hosts)
        cleanup.callback(cluster.save_logs, record_directory)
        cluster.run_on_all_hosts(cluster.create_host)
        with open_recorder(
            scenario, cluster, record_directory, has_external_faults=False
        ) as recorder:
            run_schedule(scenario, recorder, hosts[initial_count:])


def record_attached(
    options: ClientSettings, program: Path, state_directory: Path, record_directory: Path
) -> None:
    """Drives the local ranks of a running cluster. Faults come from elsewhere, if at all."""
    cluster = Cluster(program, [Host(state_directory)], HistoryWriter(record_directory, "recorder"))
    with open_recorder(options, cluster, record_directory, has_external_faults=True) as recorder:
        recorder.record_status()
        recorder.start_job()
        deadline = time.monotonic() + options.seconds
        sample_seconds = max(
            MIN_SAMPLE_SECONDS, SAMPLE_SECONDS_PER_MACHINE * recorder.header.machine_count
        )
        # Fetches take many seconds on saturated links. The status is sampled meanwhile, or an
        # outage could pass unseen and leave its refusals unexplained.
        fetcher = copy.copy(recorder)
        fetcher.writer = HistoryWriter(record_directory, "fetcher")
        with ThreadPoolExecutor(1) as executor:
            fetches = executor.submit(lambda: None)
            while time.monotonic() < deadline:
                step = recorder.get_latest_step()
                time.sleep(sample_seconds)
                status = recorder.record_status()
                dead_ranks = set(status.get("dead_machines", recorder.pool.ranks))
                nodes = sorted(set(recorder.pool.ranks) - dead_ranks)
                if step >= 0 and nodes and fetches.done():
                    fetches.result()
                    ranks = sorted(dead_ranks.intersection(recorder.pool.ranks))[:1]
                    node = recorder.random.choice(nodes)
                    fetches = executor.submit(fetcher.fetch_results, [step], ranks, node)
            fetches.result()
        recorder.wait_for_steps()
        recorder.pool.stop_clients()
        recorder.record_status()
