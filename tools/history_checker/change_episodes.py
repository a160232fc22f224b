"""The episodes in which an operator changes a cluster, with a crash meanwhile."""

import ipaddress
import re
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .client_episodes import changes_owner
from .cluster import Cluster, Host
from .history import Episode
from .host_episodes import MIN_HOST_COUNT, run_host_loss
from .recorder import Recorder

EpisodeFunction = Callable[[Recorder, Episode], None]

# About the durations of the commands, within which the crash happens.
START_SECONDS = 1.0
MOVE_SECONDS = 1.0
ROTATION_SECONDS = 4.0
DRAIN_SECONDS = 0.3
CONFIGURE_SECONDS = 0.05
STATE_SYNC_SECONDS = 1.5  # A holder syncs the step number of a copy within 0.75 s.


def get_creation_flag(host: Host, name: str) -> str:
    return next(flag.partition("=")[2] for flag in host.creation_flags if flag.startswith(name))


def get_name(host: Host) -> str:
    return get_creation_flag(host, "--host=")


def assign_new_address(host: Host) -> None:
    """Gives the host the next free address in the host file, and an empty disk."""
    path = Path(get_creation_flag(host, "--host-file="))
    text = path.read_text()
    address = max(map(ipaddress.IPv4Address, re.findall(r"127\.[\d.]+", text))) + 1
    name = get_name(host)
    path.write_text(re.sub(rf"(?m)^{name} [\d.]*", f"{name} {address} ", text))
    if host.state_directory.exists():
        shutil.rmtree(host.state_directory)


def run_growth(recorder: Recorder, host: Host) -> None:
    """Adds a deferred host, whose first `up` and processes are killed at random times.

    The running job has no rank there, so it may lose none, and no step may fail.
    """
    cluster, pool = recorder.cluster, recorder.pool
    first_step, nodes = recorder.get_latest_step(), list(pool.ranks)
    with recorder.record_episode("growth", fault_count=2) as episode:
        assign_new_address(host)
        cluster.run_command("up", *host.creation_flags, "--prepare-only", host=host)
        machines = episode.affected_machines = host.list_indexes("machines")
        cluster.hosts.append(host)
        cluster.machine_hosts.update(dict.fromkeys(machines, host))
        seconds = recorder.random.uniform(0, 2 * START_SECONDS)
        cluster.interrupt_command(seconds, "up", *host.creation_flags, host=host)
        cluster.run_command("down", host=host)
        cluster.create_host(host)
        recorder.wait_for_status(
            "the new members", lambda status: set(machines).isdisjoint(status["dead_machines"])
        )
        if pool.worker_count > 0:
            pool.start_worker(machines)
        if recorder.header.is_rebalancing and not pool.are_clients_hosts:
            recorder.wait_for_condition(
                "experts on the new host", lambda: has_experts(cluster, machines)
            )
        recorder.wait_for_recovery()
    steps = [first_step, recorder.get_latest_step()]
    recorder.fetch_results(steps, nodes, recorder.random.choice(machines))


def has_experts(cluster: Cluster, machines: list[int]) -> bool:
    with cluster.connect([]) as client:
        rows, machine_count = client.get_placement(), client.settings.machine_count
    return any(
        expert >= 0 and slot // (len(row) // machine_count) in machines
        for row in rows
        for slot, expert in enumerate(row)
    )


def run_settings_change(recorder: Recorder, episode: Episode) -> None:
    """Changes all live settings, while the command is killed and a machine is down.

    Each host must then report them, and those of the previous such episode must have lasted.
    """
    cluster, header, random = recorder.cluster, recorder.header, recorder.random

    def wait_for_settings(settings: dict[str, str]) -> None:
        recorder.wait_for_condition(
            f"the settings {settings}",
            lambda: all(cluster.get_settings(host) == settings for host in cluster.hosts),
        )

    def format_flags(settings: dict[str, str]) -> list[str]:
        return [f"{flag}={value}" for flag, value in settings.items()]

    previous = recorder.settings or cluster.get_settings(cluster.admin_host)
    wait_for_settings(previous)
    slot_counts = [0, header.expert_count, 3 * header.expert_count]
    settings = {
        "--link-rate": random.choice(["20Mbit", "1Gbit", "unlimited"]),
        "--rebalance-slots": str(random.choice(slot_counts) if header.is_rebalancing else 0),
        "--retain-steps": str(header.retained_step_count + random.randrange(64)),
        "--retain-unclaimed": random.choice(["2h", "never"]),
    }
    target = recorder.select_target(episode)
    cluster.admin_host = random.choice(cluster.hosts)
    recorder.wait_for_random_phase()
    seconds = random.uniform(0, CONFIGURE_SECONDS)
    cluster.interrupt_command(seconds, "configure", *format_flags(settings))
    with ThreadPoolExecutor(1) as executor:
        change = executor.submit(cluster.run_command, "configure", *format_flags(settings))
        time.sleep(random.uniform(0, CONFIGURE_SECONDS))
        cluster.inject_machine_fault("kill", target)
        change.result()
    recorder.wait_for_steps(2)
    cluster.inject_machine_fault("restart", target)
    recorder.wait_for_recovery()
    wait_for_settings(settings)
    # The other episodes expect the scenario's link rate and rebalancer.
    restored = {flag: previous[flag] for flag in ("--link-rate", "--rebalance-slots")}
    cluster.run_command("configure", *format_flags(restored))
    recorder.settings = settings | restored


def run_host_replacement(recorder: Recorder, episode: Episode) -> None:
    """Kills a host. A spare with another address takes over, and crashes during its first start."""

    def start_and_kill_spare(host: Host) -> None:
        assign_new_address(host)
        recorder.cluster.run_command("up", *host.creation_flags, "--no-wait", host=host)
        time.sleep(recorder.random.uniform(0, START_SECONDS))
        recorder.cluster.run_command("down", host=host)

    episode.fault_count = 2
    run_host_loss(recorder, episode, start_and_kill_spare)


def move_member(recorder: Recorder, member: int, source: Host, destination: Host) -> None:
    cluster, flag = recorder.cluster, f"--member={member}"
    seconds = recorder.random.uniform(0, MOVE_SECONDS)
    cluster.interrupt_command(seconds, "move-etcd", flag, host=destination)
    if (destination.state_directory / "etcd" / str(member) / "pid").exists():
        cluster.run_command("fault", "kill", f"--etcd-member={member}", host=destination)
    cluster.run_command("move-etcd", flag, host=destination)
    recorder.wait_for_etcd()

    def is_source_clean() -> bool:
        cluster.run_command("up", host=source)
        return member not in source.list_indexes("etcd")

    recorder.wait_for_condition("the old member's end", is_source_clean)


def run_etcd_move(recorder: Recorder, episode: Episode) -> None:
    """Moves a member, while the command and the new member crash. That may affect no step."""
    hosts = recorder.cluster.hosts
    source = recorder.random.choice([host for host in hosts if host.list_indexes("etcd")])
    (member,) = source.list_indexes("etcd")
    others = [host for host in hosts if host is not source]
    free_hosts = [host for host in others if not host.list_indexes("etcd")]
    destination = recorder.random.choice(free_hosts or others)
    move_member(recorder, member, source, destination)
    if not free_hosts:  # Otherwise the loss of one host would be that of the quorum.
        move_member(recorder, member, destination, source)


def create_new_credentials(cluster: Cluster) -> Path:
    directory = Path(get_creation_flag(cluster.hosts[0], "--credentials="))
    shutil.rmtree(directory)
    cluster.create_credentials(directory)
    return directory


def run_rotation(recorder: Recorder, episode: Episode) -> None:
    """Rotates the credentials, while one host's command and one of its machines crash."""
    cluster, target = recorder.cluster, recorder.select_target(episode)
    command = ("rotate", f"--credentials={create_new_credentials(cluster)}")
    seconds = recorder.random.uniform(0, ROTATION_SECONDS)

    def rotate_credentials(host: Host) -> None:
        if host is cluster.machine_hosts[target]:
            cluster.interrupt_command(seconds, *command, host=host)
            cluster.inject_machine_fault("kill", target)
            cluster.run_command("up", host=host)
        cluster.run_command(*command, host=host)

    cluster.run_on_all_hosts(rotate_credentials)
    recorder.wait_for_etcd()


def run_host_restart(recorder: Recorder, episode: Episode) -> None:
    """Drains, stops, starts and undrains a host. Only its ranks may be lost, and no token."""
    cluster, pool = recorder.cluster, recorder.pool
    if pool.are_clients_hosts:  # A drain moves experts only between dedicated workers here.
        episode.fault_count = 0
        return
    host = recorder.random.choice(cluster.hosts)
    cluster.admin_host = next(other for other in cluster.hosts if other is not host)
    machines, flag = host.list_indexes("machines"), f"--host={get_name(host)}"
    clients = [client for client in pool.clients if client.spec.ranks[0] in machines]
    workers = [worker for worker in pool.workers if worker.ranks[0] in machines]
    episode.affected_ranks += machines
    episode.announcement_count = len(clients) * pool.shares_group
    episode.permits_failed_steps = changes_owner(recorder)
    step = recorder.get_latest_step()
    cluster.interrupt_command(recorder.random.uniform(0, DRAIN_SECONDS), "drain", flag)
    cluster.run_command("drain", flag)
    for client in clients:
        pool.kill_client(client)
    for worker in workers:
        pool.kill_worker(worker)
    with recorder.record_episode("drained and down", drained_machines=machines):
        cluster.run_command("down", "--if-safe", host=host)
        recorder.wait_for_steps(2)
        recorder.fetch_results([step], machines, recorder.select_machine(machines))
        cluster.run_command("up", host=host)
        recorder.wait_for_non_durable_steps()
    for worker in workers:
        pool.start_worker(worker.ranks)
    cluster.interrupt_command(recorder.random.uniform(0, DRAIN_SECONDS), "undrain", flag)
    cluster.run_command("undrain", flag)
    for client in clients:
        pool.start_client(client.spec.ranks)
    recorder.wait_for_etcd()


def run_etcd_recovery(recorder: Recorder, episode: Episode) -> None:
    """Wipes two members while the third lags, and recovers from that one, with a crash meanwhile.

    The results of the steps that the third has missed must stay, and no number may be reused.
    """
    cluster, pool = recorder.cluster, recorder.pool
    episode.permits_failed_steps = episode.permits_unknown_outcomes = True
    episode.affected_machines = recorder.torus.machines
    episode.fault_count = 3
    survivor = recorder.random.choice([host for host in cluster.hosts if host.list_indexes("etcd")])
    known_step = recorder.wait_for_acknowledgement()
    cluster.inject_etcd_fault("kill", survivor.list_indexes("etcd")[0])
    recorder.wait_for_steps(3)
    step = recorder.wait_for_acknowledgement()
    pool.kill_clients()
    pool.kill_workers()
    time.sleep(STATE_SYNC_SECONDS)
    cluster.stop_hosts()
    others = [host for host in cluster.hosts if host is not survivor]
    for host in others:
        for path in host.state_directory.glob("etcd/*/data"):
            shutil.rmtree(path)
    seconds = recorder.random.uniform(0, 2 * START_SECONDS)
    cluster.interrupt_command(seconds, "recover", "--accept-loss", host=survivor)
    cluster.run_command("down", host=survivor)
    cluster.run_command("recover", "--accept-loss", host=survivor)
    cluster.run_command("up", "--no-wait", host=survivor)
    with ThreadPoolExecutor(len(others)) as executor:
        list(executor.map(lambda host: cluster.run_command("up", host=host), others))
    recorder.wait_for_status("all members", lambda status: not status["dead_machines"])
    recorder.fetch_results([known_step, step], pool.ranks, recorder.select_machine())
    recorder.start_job()
    recorder.wait_for_etcd()


def run_on_several_hosts(function: EpisodeFunction, recorder: Recorder, episode: Episode) -> None:
    if len(recorder.cluster.hosts) < MIN_HOST_COUNT:
        episode.fault_count = 0
    else:
        function(recorder, episode)


CHANGE_EPISODES: dict[str, EpisodeFunction] = {
    kind: partial(run_on_several_hosts, function)
    for kind, function in {
        "host_replacement": run_host_replacement,
        "etcd_move": run_etcd_move,
        "rotation": run_rotation,
        "host_restart": run_host_restart,
        "etcd_recovery": run_etcd_recovery,
    }.items()
}
CHANGE_EPISODES["settings_change"] = run_settings_change
