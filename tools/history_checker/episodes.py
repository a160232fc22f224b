"""The fault episodes. Each injects faults into a healthy cluster and removes them again."""

import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from .change_episodes import CHANGE_EPISODES
from .client_episodes import CLIENT_EPISODES
from .client_process import begin_call, complete_call, resolve_call
from .cluster import Link, limit_file_size
from .history import DrainSample, Episode, PlacementChange, Submission
from .host_episodes import HOST_EPISODES, PRIVILEGED_KINDS
from .recorder import Recorder
from .timeline import EVICTION_DELAY_SECONDS
from .workload import generate_inputs, list_expert_hosts

ETCD_MEMBER_COUNT = 3
FLIPPED_BYTE_COUNT = 16
FAILING_FILE_BYTES = 170
STORM_MACHINE_COUNT = 3
DRAIN_SAMPLE_COUNT = 6
HOLD_DOWN_TIMEOUT_SECONDS = 130  # A link that has flapped returns within 2 minutes.
UPLOAD_SECONDS = 0.3
MAX_CRASH_DELAY_SECONDS = 0.1
ABANDONED_STEP_AGE = 12  # More than the default of --retain-steps.


def select_link(recorder: Recorder, episode: Episode) -> Link:
    machine = recorder.select_target(episode)
    episode.affected_machines.clear()  # The loss of one link evicts nobody.
    recorder.faulted_machines.add(machine)
    return recorder.random.choice(recorder.torus.list_boundary_links([machine]))


def fetch_recent_results(recorder: Recorder, first_step: int, target: int, node: int) -> None:
    """Fetches what `target` stored, as a source or as a backup, starting at `first_step`."""
    steps = range(first_step, min(first_step + 3, recorder.get_latest_step() + 1))
    recorder.fetch_results(steps, [target, *recorder.torus.list_neighbors(target)], node)


def corrupt_files(recorder: Recorder, directory: Path) -> None:
    for path in sorted(path for path in directory.rglob("*") if path.is_file()):
        content = bytearray(path.read_bytes())
        if content and recorder.random.random() < 0.2:
            del content[recorder.random.randrange(len(content)) :]
        for _ in range(min(FLIPPED_BYTE_COUNT, len(content))):
            content[recorder.random.randrange(len(content))] ^= 1 << recorder.random.randrange(8)
        path.write_bytes(content)


def run_crash(recorder: Recorder, episode: Episode, disk: str) -> None:
    """Kills a machine and restarts it with a `disk` that is current, wiped, old or corrupt."""
    cluster, target = recorder.cluster, recorder.select_target(episode)
    data_directory = cluster.get_data_directory(target)
    snapshot_directory = recorder.scratch_directory / "snapshot"
    if disk == "old":
        cluster.inject_machine_fault("pause", target)
        shutil.copytree(data_directory, snapshot_directory)
        cluster.inject_machine_fault("resume", target)
        recorder.wait_for_recovery()
    if recorder.random.random() < 0.4:
        recorder.wait_for_acknowledgement()
    else:
        recorder.wait_for_random_phase()
    step = recorder.get_latest_step()
    cluster.inject_machine_fault("kill", target)
    with recorder.record_outage([target]):
        if recorder.random.random() < 0.8:  # Otherwise the restart races with the eviction.
            fetch_recent_results(recorder, step, target, recorder.select_machine([target]))
            recorder.wait_for_steps(2)
            fetch_recent_results(recorder, step, target, recorder.select_machine([target]))
    if disk == "old":
        shutil.rmtree(data_directory)
        shutil.move(snapshot_directory, data_directory)
    elif disk == "corrupt":
        corrupt_files(recorder, data_directory)
    cluster.inject_machine_fault("restart", target, *(["--wipe"] if disk == "wiped" else []))
    fetch_recent_results(recorder, step, target, target)


def run_disk_error(recorder: Recorder, episode: Episode) -> None:
    """Makes a machine's writes fail, so that it stops."""
    cluster, target = recorder.cluster, recorder.select_target(episode)
    recorder.wait_for_random_phase()
    step = recorder.get_latest_step()
    limit_file_size(cluster.machine_hosts[target].state_directory, target, FAILING_FILE_BYTES)
    recorder.wait_for_status("the eviction", lambda status: target in status["dead_machines"])
    with recorder.record_outage([target]):
        recorder.wait_for_steps(2)
        fetch_recent_results(recorder, step, target, recorder.select_machine([target]))
    cluster.inject_machine_fault("restart", target)
    fetch_recent_results(recorder, step, target, target)


def run_second_crash(recorder: Recorder, episode: Episode) -> None:
    """Kills a machine, which loses its disk, and then a neighbor.

    The recent results must be repaired within 4 steps. In half of the episodes the neighbor dies
    then. In the others it dies once the status shows all results repaired, and loses its disk too.
    """
    cluster, first = recorder.cluster, recorder.select_target(episode)
    second = recorder.random.choice(recorder.torus.list_neighbors(first))
    episode.affected_machines.append(second)
    episode.fault_count = 2
    loses_both_disks = recorder.random.random() < 0.5
    step = recorder.wait_for_acknowledgement()
    cluster.inject_machine_fault("kill", first)
    with recorder.record_outage([first]):
        recorder.wait_for_steps(4)
        if loses_both_disks:
            recorder.wait_for_repair()
        cluster.inject_machine_fault("kill", second)
        with recorder.record_outage([second]):
            recorder.wait_for_steps()
            for target in (first, second):
                node = recorder.select_machine([first, second])
                fetch_recent_results(recorder, step, target, node)
    cluster.inject_machine_fault("restart", first, "--wipe")
    cluster.inject_machine_fault("restart", second, *(["--wipe"] if loses_both_disks else []))


def run_blocked_backup(recorder: Recorder, episode: Episode) -> None:
    """Cuts half of a machine's links, takes a step there, and kills it at the acknowledgement.

    Backups overtake tokens, so a crash alone rarely finds one missing. This step uses only an
    expert of the machine itself, so it can reach the root while its backup is being dropped.
    """
    cluster, expert = recorder.cluster, recorder.random.randrange(recorder.header.expert_count)
    target = min(list_expert_hosts(recorder.header, 0)[expert])
    episode.affected_machines.append(target)
    links = recorder.torus.list_boundary_links([target])
    links = recorder.random.sample(links, len(links) // 2)
    number = recorder.pool.allocate_client_number()
    with cluster.connect([target]) as client:
        cluster.inject_link_faults("cut_link", links, "--one-way")
        submission = Submission(number, -1, 0, 0, [target], time.monotonic(), only_expert=expert)
        call = begin_call(recorder.writer, submission)
        batches = {target: generate_inputs(recorder.header, call).get_batch(target)}
        timeout = recorder.header.call_timeout
        complete_call(call, partial(client.exchange, batches, allow_refused=True, timeout=timeout))
        cluster.inject_machine_fault("kill", target)
    recorder.writer.append_event(call)
    if call.step is not None:
        recorder.fetch_results([call.step], [target], recorder.select_machine([target]))
    cluster.inject_machine_fault("restart", target, "--wipe")
    cluster.inject_link_faults("restore_link", links)


def hold_outage(recorder: Recorder, target: int, step: int) -> None:
    with recorder.record_outage([target]):
        if recorder.random.random() < 0.5:  # Ends around the time of the detection.
            time.sleep(recorder.random.uniform(0, 1.5))
        else:
            recorder.wait_for_steps(2)
            fetch_recent_results(recorder, step, target, recorder.select_machine([target]))


def run_pause(recorder: Recorder, episode: Episode) -> None:
    target = recorder.select_target(episode)
    recorder.wait_for_random_phase()
    step = recorder.get_latest_step()
    recorder.cluster.inject_machine_fault("pause", target)
    hold_outage(recorder, target, step)
    recorder.cluster.inject_machine_fault("resume", target)
    fetch_recent_results(recorder, step, target, target)


def run_isolation(recorder: Recorder, episode: Episode, flags: list[str]) -> None:
    """Cuts all links of a machine; with --one-way, it still receives."""
    target = recorder.select_target(episode)
    links = recorder.torus.list_boundary_links([target])
    recorder.wait_for_random_phase()
    step = recorder.get_latest_step()
    recorder.cluster.inject_link_faults("cut_link", links, *flags)
    hold_outage(recorder, target, step)
    recorder.cluster.inject_link_faults("restore_link", links)


def run_link_fault(recorder: Recorder, episode: Episode, kind: str) -> None:
    link = select_link(recorder, episode)
    flags = ["--one-way"] if recorder.random.random() < 0.5 else []
    if kind == "slow_link":
        flags += ["--fraction", recorder.random.choice(["0.5", "0.1", "0.01"])]
    recorder.wait_for_random_phase()
    recorder.cluster.inject_link_faults(kind, [link], *flags)
    recorder.wait_for_steps(2)
    recorder.cluster.inject_link_faults("restore_link", [link])


def wait_for_loads(recorder: Recorder, step: int) -> dict[str, Any]:
    """Returns the first status whose link loads are those of `step` or of a later one."""
    document: dict[str, Any] = {}

    def has_loads(status: dict[str, Any]) -> bool:
        document.update(status)
        return bool(status["load_step_count"] > step)

    recorder.wait_for_status(f"the loads of step {step}", has_loads)
    return document


def run_drain(recorder: Recorder, episode: Episode) -> None:
    """Slows a link to 10% and samples its load two steps later, and repeatedly after that."""
    faulted_machines = set(recorder.faulted_machines)
    link = select_link(recorder, episode)
    if faulted_machines & {link[0], recorder.torus.get_neighbor(link)}:
        recorder.wait_for_status(
            "the link's return",
            lambda status: all(
                (each["machine"], each["direction"]) != link for each in status["down_links"]
            ),
            HOLD_DOWN_TIMEOUT_SECONDS,
        )
    recorder.wait_for_status("healthy links", lambda status: not status["degraded_links"])
    recorder.cluster.inject_link_faults("slow_link", [link], "--fraction", "0.1")
    for _ in range(DRAIN_SAMPLE_COUNT):
        recorder.wait_for_steps(2)
        document = wait_for_loads(recorder, recorder.get_latest_step())
        recorder.writer.append_event(DrainSample(*link, time.monotonic(), document))
    recorder.cluster.inject_link_faults("restore_link", [link])
    recorder.wait_for_status("healthy links", lambda status: not status["degraded_links"])


def run_flapping_link(recorder: Recorder, episode: Episode) -> None:
    link = select_link(recorder, episode)
    for _ in range(4):
        recorder.cluster.inject_link_faults("cut_link", [link])
        time.sleep(recorder.random.uniform(0, 1.0))
        recorder.cluster.inject_link_faults("restore_link", [link])
        time.sleep(recorder.random.uniform(0, 0.2))


def run_split(recorder: Recorder, episode: Episode) -> None:
    """Cuts off a slab of up to half of the torus. The larger side, or one half, continues.

    It must serve the earlier results of both sides, although it may have no copy of them.
    """
    torus = recorder.torus
    axis = recorder.random.choice([axis for axis, size in enumerate(torus.shape) if size > 1])
    size = torus.shape[axis]
    offset, width = recorder.random.randrange(size), recorder.random.choice([1, size // 2])
    slab = [
        machine
        for machine in torus.machines
        if (torus.get_coordinate(machine, axis) + offset) % size < width
    ]
    sides = [slab, sorted(set(torus.machines) - set(slab))] if 2 * width == size else [slab]
    episode.affected_machines = [machine for side in sides for machine in side]
    links = torus.list_boundary_links(slab)
    recorder.wait_for_random_phase()
    step = recorder.get_latest_step()
    recorder.cluster.inject_link_faults("cut_link", links)
    with recorder.record_outage(*sides):
        recorder.wait_for_steps(2, sides=sides)
        members = recorder.wait_for_continuing_part()
        recorder.fetch_results([step], torus.machines, recorder.random.choice(members))
    recorder.cluster.inject_link_faults("restore_link", links)


def run_storm(recorder: Recorder, episode: Episode) -> None:
    """Overlaps faults, so that they hit elections, repairs and joins. At most one disk is wiped."""
    cluster, generator = recorder.cluster, recorder.random
    targets = episode.affected_machines
    recorder.select_target(episode)
    while len(targets) < STORM_MACHINE_COUNT:
        targets.append(recorder.select_machine(targets))
    removals = {"kill": "restart", "pause": "resume"}
    active_faults: dict[int, str] = {}
    wipe_flags = ["--wipe"]
    episode.fault_count = 0
    while episode.fault_count < 5 or active_faults:
        target = generator.choice(targets if episode.fault_count < 5 else sorted(active_faults))
        if target not in active_faults:
            active_faults[target] = generator.choice(sorted(removals))
            cluster.inject_machine_fault(active_faults[target], target)
            episode.fault_count += 1
        elif (removal := removals[active_faults.pop(target)]) == "restart" and wipe_flags:
            cluster.inject_machine_fault(removal, target, wipe_flags.pop())
        else:
            cluster.inject_machine_fault(removal, target)
        time.sleep(generator.uniform(0, generator.choice([0.02, 0.5])))


def run_etcd_loss(recorder: Recorder, episode: Episode, member_count: int) -> None:
    fault, removal = recorder.random.choice([("kill", "restart"), ("pause", "resume")])
    members = recorder.random.sample(range(ETCD_MEMBER_COUNT), member_count)
    is_majority = 2 * member_count > ETCD_MEMBER_COUNT
    episode.permits_failed_steps = episode.permits_unknown_outcomes = is_majority
    recorder.wait_for_random_phase()
    for member in members:
        recorder.cluster.inject_etcd_fault(fault, member)
    if is_majority:
        with recorder.record_outage(recorder.torus.machines, blocks_only_commits=True):
            time.sleep(recorder.header.call_timeout + 1)
            recorder.wait_for_non_durable_steps()
    else:
        recorder.wait_for_steps(3)
    wipes_disk = removal == "restart" and not is_majority and recorder.random.random() < 0.5
    for member in members:
        recorder.cluster.inject_etcd_fault(removal, member, *(["--wipe"] if wipes_disk else []))
    recorder.wait_for_etcd()


def run_abandoned_step(recorder: Recorder, episode: Episode) -> None:
    """Disconnects a client while etcd delays its step. The results must outlast the retention."""
    if recorder.header.expert_api != "builtin":
        episode.fault_count = 0
        return
    cluster, rank = recorder.cluster, recorder.select_machine()
    number = recorder.pool.allocate_client_number()
    call = begin_call(recorder.writer, Submission(number, -1, 0, 0, [rank], time.monotonic()))
    inputs = generate_inputs(recorder.header, call)
    with cluster.connect([rank]) as client:
        for member in range(ETCD_MEMBER_COUNT):
            cluster.inject_etcd_fault("pause", member)
        pending_step = client.submit({rank: inputs.get_batch(rank)}, inputs.layer)
        ticket = pending_step.ticket
        time.sleep(UPLOAD_SECONDS)
        client.close(wait=False)
    for member in range(ETCD_MEMBER_COUNT):
        cluster.inject_etcd_fault("resume", member)
    with cluster.connect([]) as client:
        resolution = resolve_call(client, call, ticket)
    resolution.is_abandoned = True
    recorder.writer.append_event(resolution)
    recorder.wait_for_steps(ABANDONED_STEP_AGE)
    if resolution.step is not None:
        recorder.fetch_results([resolution.step], [rank], recorder.select_machine())


def run_cluster_restart(recorder: Recorder, episode: Episode) -> None:
    """Runs `down` and `up` under load; the clients stay."""
    episode.permits_failed_steps = episode.permits_unknown_outcomes = True
    episode.affected_machines = recorder.torus.machines
    recorder.wait_for_random_phase()
    recorder.cluster.stop_hosts()
    recorder.cluster.start_hosts()


def run_drained_crash(recorder: Recorder, episode: Episode) -> None:
    """Drains a machine and wipes it. Only its rank may be lost: no token, and no result."""
    cluster, target = recorder.cluster, recorder.select_target(episode)
    episode.affected_ranks, episode.affected_machines = episode.affected_machines, []
    episode.announcement_count = int([target] in recorder.pool.list_client_ranks())
    step = recorder.get_latest_step()
    cluster.run_command("drain", "--machines", target)
    recorder.wait_for_random_phase()
    with recorder.record_episode("drained and down", drained_machines=[target]):
        cluster.inject_machine_fault("kill", target)
        recorder.wait_for_steps(2)
        fetch_recent_results(recorder, step, target, recorder.select_machine([target]))
        cluster.inject_machine_fault("restart", target, "--wipe")
        recorder.wait_for_non_durable_steps()
    time.sleep(EVICTION_DELAY_SECONDS)  # So that the episode excuses no failure of the undrain.
    cluster.run_command("undrain", "--machines", target)


def run_rehosting(recorder: Recorder, episode: Episode) -> None:
    """Kills a machine for long. The rebalancer must end the refusals while it is dead."""
    if not recorder.header.is_rebalancing:
        episode.fault_count = 0
        return
    with recorder.record_episode("kill") as death:
        target = recorder.select_target(death)
        episode.drained_machines.append(target)
        recorder.wait_for_random_phase()
        recorder.cluster.inject_machine_fault("kill", target)
        recorder.wait_for_steps(2)
        recorder.wait_for_status("new hosts", lambda status: not status["unhosted_experts"])
    time.sleep(EVICTION_DELAY_SECONDS)
    recorder.wait_for_steps(2)
    with recorder.record_episode("restart", affected_machines=[target]):
        recorder.cluster.inject_machine_fault("restart", target)
        recorder.wait_for_recovery()


def run_placement_change(recorder: Recorder, episode: Episode, has_crash: bool) -> None:
    """Moves all experts under load, and moves them back. The moves may affect no step."""
    episode.fault_count = int(has_crash)
    original = recorder.header.placement
    shift = recorder.random.randrange(1, recorder.header.expert_count)
    shifted = [
        [(expert + shift) % recorder.header.expert_count if expert >= 0 else -1 for expert in row]
        for row in original
    ]
    change = PlacementChange(shifted, time.monotonic(), 0)
    try:
        target = recorder.select_target(episode) if has_crash else None
        recorder.wait_for_random_phase()
        with ThreadPoolExecutor(1) as executor:
            installation = executor.submit(recorder.apply_placement, shifted)
            if target is not None:
                time.sleep(recorder.random.uniform(0, MAX_CRASH_DELAY_SECONDS))
                recorder.cluster.inject_machine_fault("restart", target)
            installation.result()
        recorder.wait_for_recovery()
        recorder.apply_placement(original)
        recorder.wait_for_steps(requires_all_machines=True)
    finally:
        change.end = time.monotonic()
        recorder.writer.append_event(change)


EPISODES: dict[str, Callable[[Recorder, Episode], None]] = {
    "crash": partial(run_crash, disk="current"),
    "crash_wiped": partial(run_crash, disk="wiped"),
    "crash_old": partial(run_crash, disk="old"),
    "crash_corrupt": partial(run_crash, disk="corrupt"),
    "disk_error": run_disk_error,
    "second_crash": run_second_crash,
    "blocked_backup": run_blocked_backup,
    "pause": run_pause,
    "isolation": partial(run_isolation, flags=[]),
    "receive_only": partial(run_isolation, flags=["--one-way"]),
    "slow_link": partial(run_link_fault, kind="slow_link"),
    "cut_link": partial(run_link_fault, kind="cut_link"),
    "drain": run_drain,
    "flapping_link": run_flapping_link,
    "split": run_split,
    "storm": run_storm,
    "etcd_member": partial(run_etcd_loss, member_count=1),
    "etcd_majority": partial(run_etcd_loss, member_count=2),
    **CLIENT_EPISODES,
    "abandoned_step": run_abandoned_step,
    "cluster_restart": run_cluster_restart,
    "drained_crash": run_drained_crash,
    "placement_change": partial(run_placement_change, has_crash=False),
    "placement_crash": partial(run_placement_change, has_crash=True),
    "rehosting": run_rehosting,
    **HOST_EPISODES,
    **CHANGE_EPISODES,
}
UNPRIVILEGED_KINDS = [kind for kind in EPISODES if kind not in PRIVILEGED_KINDS]


def run_episode(recorder: Recorder, kind: str) -> None:
    """Runs an episode, awaits the recovery, and fetches steps from before, during and after it."""
    step_before = recorder.get_latest_step()
    with recorder.record_episode(kind, fault_count=1) as episode:
        EPISODES[kind](recorder, episode)
        recorder.wait_for_recovery()
    recorder.record_status()
    resolved_steps = {client.progress.resolved_step for client in recorder.pool.clients}
    step_after = recorder.get_latest_step()
    steps = {step_before, recorder.random.randint(step_before, step_after), step_after}
    steps.update(step for step in resolved_steps if step > step_before)
    ranks = episode.affected_machines[:STORM_MACHINE_COUNT]
    node = ranks[0] if ranks else recorder.select_machine()
    recorder.fetch_results(sorted(steps), ranks, node)
