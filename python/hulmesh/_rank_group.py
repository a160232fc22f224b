"""The ranks of a DeepEP `Buffer`, and this rank's connections to their clusters."""

import os
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any, NamedTuple

import torch

from hulmesh._arrays import Rows
from hulmesh.client import Client, connect
from hulmesh.errors import InvalidArgument
from hulmesh.local_cluster import LocalCluster, hold_cluster


class _Shape(NamedTuple):
    """The settings that a cluster fixes and DeepEP takes from the arguments of each call."""

    expert_count: int
    top_k: int
    hidden_size: int
    is_fp8: bool


def _factor_torus(machine_count: int) -> tuple[int, int, int]:
    """Returns the most nearly cubic shape with `machine_count` machines."""

    def list_divisors(value: int) -> Iterator[int]:
        return (divisor for divisor in range(1, value + 1) if value % divisor == 0)

    shapes = (
        (x, y, machine_count // (x * y))
        for x in list_divisors(machine_count)
        for y in list_divisors(machine_count // x)
    )
    return min(shapes, key=sum)


class RankGroup:
    """A `torch.distributed` `group` or an mpi4py `comm`, with one client per dispatched shape."""

    def __init__(
        self, group: Any, comm: Any, state_dir: str | os.PathLike[str] | None, timeout: float
    ) -> None:
        if group is None and comm is None:
            raise InvalidArgument("group and comm are both None; one of them must give the ranks")
        self._uses_mpi = group is None
        self.communicator = comm if self._uses_mpi else group
        self.rank: int = comm.Get_rank() if self._uses_mpi else group.rank()
        self.size: int = comm.Get_size() if self._uses_mpi else group.size()
        self._state_dir = state_dir or os.environ.get("HULMESH_STATE_DIR")
        self._timeout = timeout
        self._clients: dict[_Shape, Client] = {}
        self._cluster_locks: list[IO[str]] = []

    def close(self) -> None:
        while self._clients:
            self._clients.popitem()[1].close()
        while self._cluster_locks:
            self._cluster_locks.pop().close()

    def count_local_experts(self, expert_count: int) -> int:
        if expert_count <= 0 or expert_count % self.size != 0:
            raise InvalidArgument(
                f"num_experts={expert_count} is not a multiple of the group size {self.size}"
            )
        return expert_count // self.size

    def gather_objects(self, value: object) -> list[Any]:
        if self._uses_mpi:
            return list(self.communicator.allgather(value))
        values: list[Any] = [None] * self.size
        torch.distributed.all_gather_object(values, value, group=self.communicator)
        return values

    def get_client(self, expert_count: int, top_k: int, x: Rows) -> Client:
        is_fp8 = isinstance(x, tuple | list)
        shape = _Shape(expert_count, top_k, (x[0] if is_fp8 else x).shape[-1], is_fp8)
        if self._state_dir is not None and self._clients:
            # The client rejects a call of another shape, which also tells the other ranks.
            (first_shape,) = self._clients
            shape = first_shape._replace(expert_count=expert_count)
        if shape not in self._clients:
            state_dir = self._state_dir or self._start_cluster(shape)
            world = range(self.size)
            client = connect(
                state_dir,
                [self.rank],
                world=world,
                group_name="deep_ep",
                tensors=True,
                timeout=self._timeout,
            )
            self._check_placement(client, expert_count)
            self._clients[shape] = client
        return self._clients[shape]

    def _check_placement(self, client: Client, expert_count: int) -> None:
        local_expert_count = self.count_local_experts(expert_count)
        row = client.get_placement()[0]
        slots_per_machine = len(row) // client.settings.machine_count
        if client.settings.expert_count != expert_count:
            raise InvalidArgument(
                f"num_experts={expert_count}, but the cluster has {client.settings.expert_count}"
            )
        for slot, expert in enumerate(row):
            if expert >= 0 and slot // slots_per_machine != expert // local_expert_count:
                raise InvalidArgument(
                    f"expert {expert} is on machine {slot // slots_per_machine}, but DeepEP needs "
                    f"it on rank {expert // local_expert_count} only; use a placement that lists "
                    f"the experts in order, {local_expert_count} per machine"
                )

    def _start_cluster(self, shape: _Shape) -> Path:
        """Starts a cluster on rank 0 that runs until all ranks have released it. Collective."""
        self.count_local_experts(shape.expert_count)
        cluster = None
        message: object = None
        if self.rank == 0:
            try:
                cluster = LocalCluster(
                    _factor_torus(self.size),
                    placement=[range(shape.expert_count)],
                    experts=shape.expert_count,
                    top_k=shape.top_k,
                    hidden=shape.hidden_size,
                    dispatch_dtype="fp8" if shape.is_fp8 else "bf16",
                    expert_mode="client",
                    link_rate="unlimited",
                    window=2,
                )
                message = (cluster.state_dir, cluster.lock_path)
            except Exception as error:
                message = error
        try:
            messages = self.gather_objects((shape, message))
            for rank, (other_shape, _) in enumerate(messages):
                if other_shape != messages[0][0]:
                    raise InvalidArgument(f"rank {rank} has {other_shape}; rank 0 {messages[0][0]}")
            if isinstance(messages[0][1], Exception):
                raise messages[0][1]
            state_dir, lock_path = messages[0][1]
            self._cluster_locks.append(hold_cluster(lock_path))
            self.gather_objects(None)  # A barrier.
        finally:
            if cluster is not None:
                cluster.release()
        return state_dir
