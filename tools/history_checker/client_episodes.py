"""The episodes in which clients and workers fail, and the machines stay healthy."""

import os
import signal
import time
from collections.abc import Callable
from multiprocessing.process import BaseProcess

import hulmesh

from .client_pool import RunningWorker
from .history import CompetingWorker, Episode
from .recorder import Recorder, wait_until
from .workload import run_other_model

# Long enough for the other clients to submit their next call.
IDLE_SECONDS = 0.5
SHORT_PAUSE_SECONDS = 0.5


def send_signal(process: BaseProcess, signal_number: int) -> None:
    assert process.pid is not None
    os.kill(process.pid, signal_number)


def changes_owner(recorder: Recorder) -> bool:
    """Returns whether a worker's replacement counts as a worker with other weights."""
    return recorder.header.expert_api == "streaming" and not recorder.header.model_id


def run_job_restart(recorder: Recorder, episode: Episode) -> None:
    """Kills a job when only some ranks have submitted a call, and starts it again at once."""
    pool = recorder.pool
    recorder.random.choice(pool.clients).progress.is_idle = True
    time.sleep(IDLE_SECONDS)
    pool.mark_ranks_affected(episode, pool.ranks)
    # The last client may complete steps alone, so all stop before any dies.
    for client in pool.clients:
        send_signal(client.process, signal.SIGSTOP)
    pool.kill_clients()
    # Independent jobs reach each other's machines while those change their owners.
    episode.permits_failed_steps = pool.are_clients_hosts and not pool.shares_group
    pool.start_clients()


def run_rolling_restart(recorder: Recorder, episode: Episode) -> None:
    """Kills and replaces the clients one by one, while the others go on."""
    pool = recorder.pool
    has_peers = len(pool.clients) > 1
    episode.fault_count = len(pool.clients)
    pool.mark_ranks_affected(episode, pool.ranks)
    if has_peers and pool.shares_group:
        episode.announcement_count = len(pool.clients)
    for client in list(pool.clients):
        recorder.wait_for_random_phase()
        pool.kill_client(client)
        if has_peers and recorder.random.random() < 0.5:
            recorder.wait_for_steps(2)
        pool.start_client(client.spec.ranks)
        recorder.wait_for_steps(requires_all_machines=True)


def run_client_absence(recorder: Recorder, episode: Episode) -> None:
    """Starts a job whose last client connects only after the others' first timeout."""
    pool = recorder.pool
    episode.permits_failed_steps = episode.permits_unknown_outcomes = True
    pool.mark_ranks_affected(episode, pool.ranks)
    pool.stop_clients()
    *early_ranks, late_ranks = pool.list_client_ranks()
    for ranks in early_ranks:
        pool.start_client(ranks)
    wait_until(lambda: all(client.progress.started_count > 1 for client in pool.clients))
    pool.start_client(late_ranks)


def run_client_stall(recorder: Recorder, episode: Episode) -> None:
    """Pauses a client briefly, or until it is lost and must join again."""
    recorder.wait_for_random_phase()
    target = recorder.random.choice(recorder.pool.clients)
    recorder.pool.mark_ranks_affected(episode, target.spec.ranks)
    episode.stalled_clients.append(target.spec.number)
    seconds = recorder.random.choice([SHORT_PAUSE_SECONDS, recorder.header.call_timeout + 2])
    episode.permits_failed_steps = episode.permits_unknown_outcomes = seconds > SHORT_PAUSE_SECONDS
    send_signal(target.process, signal.SIGSTOP)
    time.sleep(seconds)
    send_signal(target.process, signal.SIGCONT)


def select_worker(recorder: Recorder, episode: Episode) -> RunningWorker | None:
    if not recorder.pool.workers:
        episode.fault_count = 0
        return None
    worker = recorder.random.choice(recorder.pool.workers)
    episode.affected_hosts += worker.ranks
    recorder.wait_for_random_phase()
    return worker


def wait_for_absent_worker(recorder: Recorder) -> None:
    recorder.wait_for_steps(2)
    if not recorder.header.is_rebalancing:  # It may have left that worker without experts.
        recorder.wait_for_status("an absent worker", lambda status: bool(status["absent_workers"]))


def run_worker_death(recorder: Recorder, episode: Episode) -> None:
    if worker := select_worker(recorder, episode):
        recorder.pool.kill_worker(worker)
        wait_for_absent_worker(recorder)
        episode.announcement_count = int(changes_owner(recorder))
        recorder.pool.start_worker(worker.ranks)
        recorder.wait_for_recovery()
        recorder.wait_for_steps(2)  # Replicas may serve a step without the new owner.


def run_worker_pause(recorder: Recorder, episode: Episode) -> None:
    """The worker's late replies arrive after a replica has served its slots."""
    if worker := select_worker(recorder, episode):
        send_signal(worker.process, signal.SIGSTOP)
        wait_for_absent_worker(recorder)
        send_signal(worker.process, signal.SIGCONT)


def run_competing_worker(recorder: Recorder, episode: Episode) -> None:
    """Another job connects with its own experts to machines that have a live worker."""
    pool = recorder.pool
    if recorder.header.expert_api != "streaming":
        episode.fault_count = 0
        return
    owners = [(worker.ranks, worker.process) for worker in pool.workers]
    owners = owners or [(client.spec.ranks, client.process) for client in pool.clients]
    ranks, process = recorder.random.choice(owners)
    attempt = CompetingWorker(process.pid or 0, time.monotonic(), "")
    try:
        with recorder.cluster.connect(ranks, expert_fn=run_other_model):
            recorder.wait_for_steps(2)
    except hulmesh.Error as error:
        attempt.error = str(error)
    finally:
        recorder.writer.append_event(attempt)


CLIENT_EPISODES: dict[str, Callable[[Recorder, Episode], None]] = {
    "job_restart": run_job_restart,
    "rolling_restart": run_rolling_restart,
    "client_absence": run_client_absence,
    "client_stall": run_client_stall,
    "worker_death": run_worker_death,
    "worker_pause": run_worker_pause,
    "competing_worker": run_competing_worker,
}
