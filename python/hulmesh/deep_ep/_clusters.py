"""The clusters on which the steps of a DeepEP buffer run, and this rank's connections to them."""

import contextlib
import fcntl
import functools
import os
import secrets
import struct
import time
from pathlib import Path
from typing import Any, NamedTuple

from hulmesh._cluster_directory import read_status, start_shared_cluster
from hulmesh._rank_group import RankGroup
from hulmesh.client import Client, connect
from hulmesh.errors import Error, FailureReason, InvalidArgument, RankLost, StepFailed


class Shape(NamedTuple):
    """The settings that a cluster fixes and DeepEP takes from the arguments of each call."""

    expert_count: int
    top_k: int
    hidden_size: int


# A dispatch's number, the count of ranks that wait for its shape, whether that is decided, and the
# shape. Each restart of the numbers has _RECORD_COUNT records, and record n is n % _RECORD_COUNT.
_RECORD = struct.Struct("<QI?qqq")
_RECORD_COUNT = 65521  # A prime, since the numbers advance by powers of two.
_NO_SHAPE = Shape(0, 0, 0)
_POLL_SECONDS = 0.0005
_CONNECT_POLL_SECONDS = 0.01
_FILE_LOCK = struct.Struct("hhqqi4x")  # struct flock: type, whence, start, length and process.


def _connect_rank(
    state_dir: str | os.PathLike[str], ranks: RankGroup, job_name: str, timeout: float
) -> Client:
    """Raises InvalidArgument unless the cluster has DeepEP's placement.

    No other launch may have `job_name` on this cluster.
    """
    client = connect(
        state_dir,
        [ranks.rank],
        world=range(ranks.size),
        launch_id=job_name,
        model_id=job_name,
        fixed_placement=True,
        tensors=True,
        timeout=timeout,
    )
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(client)
        local_expert_count = ranks.count_local_experts(client.settings.expert_count)
        row = client.get_placement()[0]
        slots_per_machine = len(row) // client.settings.machine_count
        for slot, expert in enumerate(row):
            if expert >= 0 and slot // slots_per_machine != expert // local_expert_count:
                raise InvalidArgument(
                    f"expert {expert} is on machine {slot // slots_per_machine}, but DeepEP needs "
                    f"it on rank {expert // local_expert_count} only; use a placement that lists "
                    f"the experts in order, {local_expert_count} per machine"
                )
        cleanup.pop_all()
    return client


class RunningCluster:
    """The cluster of `state_dir`. The constructor is collective."""

    def __init__(self, ranks: RankGroup, state_dir: str | os.PathLike[str], timeout: float) -> None:
        # Several process groups and buffers can have the same ranks on one cluster.
        job_name = "deep_ep " + ranks.gather_objects(secrets.token_hex(8))[0]
        self._client = _connect_rank(state_dir, ranks, job_name, timeout)

    def close(self) -> None:
        self._client.close()

    def select_client(self, number: int, shape: Shape | None, has_tokens: bool) -> Client:
        return self._client

    def renew_client(self, client: Client) -> Client:
        return client

    def restart_numbers(self) -> bool:
        return False

    def check_restart(self) -> None:
        pass


class AutomaticClusters:
    """One local cluster per shape, started at its first use. The constructor is collective.

    A dispatch must take its step on the same cluster on all ranks, also if their shapes differ.
    The first rank to arrive records the shape in a file, so that the others need not be alive.

    A join aligns the ranks' calls in the job of one cluster only. So the first rank that gets it
    marks a restart in the shared directory, and all ranks continue in new jobs on all clusters.
    """

    def __init__(self, ranks: RankGroup, timeout: float) -> None:
        self._ranks = ranks
        self._timeout = timeout
        self._clients: dict[Shape, Client] = {}
        self._previous_shape = _NO_SHAPE
        self._restart_index = 0
        self._connections = contextlib.ExitStack()  # Of `_clients`.
        with contextlib.ExitStack() as cleanup:
            self._path = cleanup.enter_context(ranks.share_directory())
            self._records = os.open(self._path / "shapes", os.O_RDWR | os.O_CREAT, 0o600)
            cleanup.callback(os.close, self._records)
            # The lock shows that this rank is alive. Unlike flock's, no forked child inherits it.
            fcntl.lockf(self._records, fcntl.LOCK_EX, 1, ranks.rank)
            ranks.gather_objects(None)
            cleanup.push(self._connections)
            self._cleanup = cleanup.pop_all()

    def close(self) -> None:
        self._cleanup.close()

    def select_client(self, number: int, shape: Shape | None, has_tokens: bool) -> Client:
        """Returns the client for dispatch `number`, whose shape may be another.

        Numbers are positive and ascend. `shape` is None for an invalid call. Raises on all ranks if
        no cluster can have the shape.
        """
        self.check_restart()
        # A rank without tokens adopts the shape of the others.
        is_waiting = shape is None or not (has_tokens or shape == self._previous_shape)
        proposal = shape or self._previous_shape
        deadline = time.monotonic() + self._timeout / 2
        decision = self._update_record(number, proposal, is_waiting, is_first_visit=True)
        while decision is None:
            time.sleep(_POLL_SECONDS)
            self.check_restart()
            decision = self._update_record(number, proposal, time.monotonic() < deadline, False)
        client = self._open_client(decision)
        self._previous_shape = decision
        return client

    def renew_client(self, client: Client) -> Client:
        """Returns `client`, or its successor on the same cluster if a restart has closed it."""
        self.check_restart()
        settings = client.settings
        return self._open_client(Shape(settings.expert_count, settings.top_k, settings.hidden_size))

    def restart_numbers(self) -> bool:
        """For a join that the caller gets. Returns whether it has closed the clients.

        The numbers restart, in the records and jobs of the latest restart.
        """
        self._get_next_restart_marker().touch()
        while self._get_next_restart_marker().exists():
            self._restart_index += 1
        while self._clients:
            self._clients.popitem()[1].close(wait=False)
        self._connections.close()
        return True

    def check_restart(self) -> None:
        """Raises StepFailed with the reason JOIN if another rank has left this rank's jobs."""
        if self._get_next_restart_marker().exists():
            raise StepFailed(
                f"a rank has joined the buffer of rank {self._ranks.rank}; all ranks must continue "
                "from a common point",
                None,
                FailureReason.JOIN,
            )

    def _get_next_restart_marker(self) -> Path:
        return self._path / f"restart-{self._restart_index + 1}"

    def _get_connection_marker(self, state_dir: Path, rank: int) -> Path:
        return state_dir.with_suffix(f".connected-{self._restart_index}-{rank}")

    def _get_job_name(self) -> str:
        return f"deep_ep {self._restart_index}"

    def _open_client(self, shape: Shape) -> Client:
        """Connects to the cluster of `shape`, unless this rank has since the latest restart."""
        if shape not in self._clients:
            state_dir = self._start_cluster(shape)
            if self._restart_index > 0:
                self._check_machine(state_dir)
            client = _connect_rank(state_dir, self._ranks, self._get_job_name(), self._timeout)
            self._clients[shape] = self._connections.enter_context(client)
            self._wait_for_ranks(state_dir)
        return self._clients[shape]

    def _check_machine(self, state_dir: Path) -> None:
        """Raises if this rank's machine is dead, since a wait would block the other clusters."""
        rank = self._ranks.rank
        try:
            status = read_status(state_dir)
        except Error:
            return  # `connect` waits for the cluster to serve.
        if rank in status["dead_machines"]:
            self._get_connection_marker(state_dir, rank).touch()
            raise RankLost(f"machine {rank} of the cluster in {state_dir} is dead")

    def _wait_for_ranks(self, state_dir: Path) -> None:
        """Returns when each rank has connected or is lost.

        A step waits for a rank that has never connected, so a survivor connects as each dead one.
        """
        get_marker = functools.partial(self._get_connection_marker, state_dir)
        get_marker(self._ranks.rank).touch()
        deadline = time.monotonic() + self._timeout / 2
        for rank in range(self._ranks.size):
            while not get_marker(rank).exists() and time.monotonic() < deadline:
                self.check_restart()
                if self._is_alive(rank):
                    time.sleep(_CONNECT_POLL_SECONDS)
                    continue
                with state_dir.with_suffix(".connecting").open("a") as lock_file:
                    fcntl.flock(lock_file, fcntl.LOCK_EX)
                    if not get_marker(rank).exists():
                        world = range(self._ranks.size)
                        options: dict[str, Any] = {
                            "launch_id": self._get_job_name(),
                            "timeout": self._timeout / 2,
                        }
                        with contextlib.suppress(Error):  # The step then loses the rank.
                            connect(state_dir, [rank], world=world, **options).close()
                        get_marker(rank).touch()

    def _is_alive(self, rank: int) -> bool:
        # Unlike F_GETLK, this query sees a lock of this process too, where ranks are threads.
        query = _FILE_LOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, rank, 1, 0)
        answer = fcntl.fcntl(self._records, fcntl.F_OFD_GETLK, query)
        return _FILE_LOCK.unpack(answer)[0] != fcntl.F_UNLCK

    def _update_record(
        self, number: int, proposal: Shape, is_waiting: bool, is_first_visit: bool
    ) -> Shape | None:
        """Returns the shape of dispatch `number`, or None if this rank waits for another's."""
        offset = (self._restart_index * _RECORD_COUNT + number % _RECORD_COUNT) * _RECORD.size
        fcntl.flock(self._records, fcntl.LOCK_EX)
        try:
            content = os.pread(self._records, _RECORD.size, offset).ljust(_RECORD.size, b"\0")
            recorded_number, waiting_count, is_decided, *shape = _RECORD.unpack(content)
            if recorded_number > number:
                raise Error(f"dispatch {number} is late: another rank is at {recorded_number}")
            if recorded_number < number:
                waiting_count, shape = 0, list(_NO_SHAPE)
            elif is_decided:
                return Shape(*shape)
            waiting_count += is_first_visit
            is_decided = not is_waiting or waiting_count == self._ranks.size
            decision = Shape(*shape) if proposal == _NO_SHAPE else proposal
            record = _RECORD.pack(number, waiting_count, is_decided, *decision)
            os.pwrite(self._records, record, offset)
            return decision if is_decided else None
        finally:
            fcntl.flock(self._records, fcntl.LOCK_UN)

    def _start_cluster(self, shape: Shape) -> Path:
        """Starts the cluster of `shape` unless another rank has, and returns its directory."""
        if shape == _NO_SHAPE:
            raise InvalidArgument("no rank passed valid arguments to the buffer's first dispatch")
        state_dir = self._path / "-".join(map(str, shape))
        start_shared_cluster(
            state_dir,
            self._ranks.size,
            list(range(shape.expert_count)),
            experts=shape.expert_count,
            top_k=shape.top_k,
            hidden=shape.hidden_size,
        )
        return state_dir
