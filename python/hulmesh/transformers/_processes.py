"""Waits for the other processes of a parallelized model, at its start and at its end."""

import contextlib
import time
from pathlib import Path
from typing import Any

import numpy as np

from hulmesh._cluster_directory import read_status
from hulmesh._placement import list_rank_experts, read_slot_arrays
from hulmesh._retries import call_with_retries
from hulmesh.client import Client, connect
from hulmesh.errors import (
    ClientRejected,
    Error,
    FailureReason,
    OutcomeUnknown,
    RankLost,
    StepFailed,
    Unavailable,
)
from hulmesh.steps import PendingStep

_WORKER_POLL_SECONDS = 0.05
_RETURN_POLL_SECONDS = 0.25
_MAX_CHECK_INTERVAL = 30  # Of the status, while the final step waits.
# How long a live process may take to connect to a machine that has returned.
_RECONNECT_TIMEOUT = 5
# How long the processes of a finished job may take to disconnect.
_DISCONNECT_TIMEOUT = 30
# How long a process that has finished serves its experts to the others.
FINISH_TIMEOUT = 30 * 24 * 3600
_FINISH_LABEL = 2**63  # The status reports no step with this label as stuck.
TRAINING_SUFFIX = " in training"  # Of the model id of a training job.
_PERMANENT_FAILURES = (
    FailureReason.MISMATCH,
    FailureReason.MODEL_MISMATCH,
    FailureReason.NO_CAPACITY,
)


def connect_with_retries(
    state_dir: Path, ranks: list[int], timeout: float, **options: Any
) -> Client:
    """Calls `connect`, and repeats it for `timeout` seconds while the machines are absent."""
    return call_with_retries(lambda: connect(state_dir, ranks, timeout=timeout, **options), timeout)


def read_rank_experts(client: Client, rank: int, timeout: float) -> list[list[int]]:
    """Returns one list for each row of the placement. Outlasts an outage of `timeout` seconds."""
    return list_rank_experts(call_with_retries(lambda: read_slot_arrays(client), timeout), rank)


class PeerProcesses:
    """The processes of the ranks in [0, `size`) other than `rank`, as the status shows them.

    The model ids of their workers begin with `model_id`, and `job_id` is that of their common job.
    """

    def __init__(
        self, state_dir: Path, rank: int, size: int, model_id: str, job_id: str, timeout: float
    ) -> None:
        self._state_dir = state_dir
        self._world = list(range(size))
        self._ranks = set(self._world) - {rank}
        self._model_id = model_id
        self._job_id = job_id
        self._timeout = timeout
        self._connect_deadline = float("inf")

    def reject_training_processes(self) -> None:
        """Raises if processes that train this model stay connected, since none can join them."""
        deadline = time.monotonic() + min(self._timeout, _DISCONNECT_TIMEOUT)
        while True:
            jobs = self._wait_for_status(time.monotonic() + self._timeout)["jobs"]
            ranks = {
                rank
                for job in jobs
                if job["model_id"] == self._model_id + TRAINING_SUFFIX
                for rank in set(job["ranks"]) - {*job["lost_ranks"], *job["awaited_ranks"]}
            }
            if not ranks:
                return
            if time.monotonic() > deadline:
                raise Error(
                    f"the processes of ranks {sorted(ranks)} are training model_id="
                    f"{self._model_id!r}; restart all processes from a saved state"
                )
            time.sleep(_RETURN_POLL_SECONDS)

    def wait_for_workers(self) -> dict[str, Any]:
        """Returns the status when each expert of the current placement has a worker."""
        self._connect_deadline = time.monotonic() + self._timeout
        while (status := self._wait_for_status(self._connect_deadline))["unhosted_experts"]:
            # The status also lists the experts that other models lack.
            has_other_model = not all(map(self._has_model, status["jobs"]))
            if has_other_model and self._hosts_all_experts(status):
                break
            if time.monotonic() > self._connect_deadline:
                absent_machines = sorted({*status["absent_workers"], *status["dead_machines"]})
                raise Unavailable(f"the processes of ranks {absent_machines} have not connected")
            time.sleep(_WORKER_POLL_SECONDS)
        return status

    def wait_until_finished(self, client: Client) -> None:
        """Takes a step of `client`, which has all ranks, until those that it loses are dead."""
        while self._ranks:
            # A step that times out loses the ranks that have never connected.
            has_overdue_rank = self._has_overdue_rank()
            timeout = _RECONNECT_TIMEOUT if has_overdue_rank else FINISH_TIMEOUT
            step = client.submit({}, timeout=timeout, label=_FINISH_LABEL)
            unfinished_ranks = self._ranks
            try:
                while not has_overdue_rank and not self._wait_for_step(step):
                    if self._has_overdue_rank():
                        step.cancel()
                    # The step has no outcome while this rank's machine is absent.
                    elif not self._wait_for_live_rank(self._ranks):
                        return
                unfinished_ranks = self._ranks.intersection(step.result().lost_ranks)
            except ClientRejected:
                raise
            except StepFailed as failure:
                if failure.reason in _PERMANENT_FAILURES:
                    raise
            except (OutcomeUnknown, RankLost, Unavailable):
                pass
            if not self._wait_for_live_rank(unfinished_ranks):
                return

    def _has_model(self, job: dict[str, Any]) -> bool:
        """Accepts any version and any launch."""
        return f"{job['model_id']}@".startswith(f"{self._model_id}@")

    def _hosts_all_experts(self, status: dict[str, Any]) -> bool:
        """Returns whether each expert has an available worker on one of the job's ranks."""
        ranks = set(self._world) - {*status["absent_workers"], *status["dead_machines"]}
        rows = self._try_read_slots()
        return rows is not None and all(
            np.isin(row[row >= 0], row[[each in ranks for each in range(len(row))]]).all()
            for row in rows
        )

    def _wait_for_step(self, step: PendingStep) -> bool:
        """Returns whether `step` has ended before the status is due for a check."""
        with contextlib.suppress(OutcomeUnknown):
            step.result(min(self._timeout / 4, _MAX_CHECK_INTERVAL))
        return step.done()

    def _has_overdue_rank(self) -> bool:
        if time.monotonic() < self._connect_deadline:
            return False
        return any(job["awaited_ranks"] for job in self._list_jobs(self._try_read_status()))

    def _wait_for_live_rank(self, ranks: set[int]) -> bool:
        """Returns whether the process of one of `ranks` is connected, or connects in time.

        A process may be alive while its machine is absent, or while it is that machine's worker.
        """
        start_time = uncertain_time = time.monotonic()
        while ranks:
            status = self._try_read_status()
            if any(ranks - set(job["lost_ranks"]) for job in self._list_jobs(status)):
                return True
            now = time.monotonic()
            if status is None or any(
                rank in status["dead_machines"] or self._may_have_worker(status, rank)
                for rank in ranks
            ):
                uncertain_time = now
            if now > min(uncertain_time + _RECONNECT_TIMEOUT, start_time + self._timeout):
                break
            time.sleep(min(_RECONNECT_TIMEOUT, max(_RETURN_POLL_SECONDS, (now - start_time) / 10)))
        return False

    def _may_have_worker(self, status: dict[str, Any], rank: int) -> bool:
        """The status lists no absent worker for a machine without experts."""
        if rank in status["absent_workers"]:
            return False
        if any(self._has_model(job) and job["ranks"] == [rank] for job in status["jobs"]):
            return True
        rows = self._try_read_slots()
        return rows is None or any((row[rank] >= 0).any() for row in rows)

    def _try_read_slots(self) -> list[Any] | None:
        with (
            contextlib.suppress(Error),
            connect(self._state_dir, timeout=_RECONNECT_TIMEOUT) as observer,
        ):
            return read_slot_arrays(observer)
        return None

    def _list_jobs(self, status: dict[str, Any] | None) -> list[dict[str, Any]]:
        jobs = [] if status is None else status["jobs"]
        return [
            job for job in jobs if (job["model_id"], job["ranks"]) == (self._job_id, self._world)
        ]

    def _wait_for_status(self, deadline: float) -> dict[str, Any]:
        while (status := self._try_read_status()) is None:
            if time.monotonic() > deadline:
                raise Unavailable(
                    f"the cluster of {self._state_dir} does not serve after timeout={self._timeout}"
                )
            time.sleep(_RETURN_POLL_SECONDS)
        return status

    def _try_read_status(self) -> dict[str, Any] | None:
        """Returns None while the cluster does not serve."""
        try:
            return read_status(self._state_dir)
        except Error:
            return None
