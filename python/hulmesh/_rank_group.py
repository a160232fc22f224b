"""The processes of a PyTorch or MPI job."""

import contextlib
import datetime
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch

from hulmesh._cluster_directory import ClusterDirectory, hold_directory
from hulmesh.errors import InvalidArgument, Unavailable


class RankGroup:
    """A `torch.distributed` `group` or an mpi4py `comm`."""

    def __init__(self, group: Any, comm: Any) -> None:
        if group is None and comm is None:
            raise InvalidArgument("group and comm are both None; one of them must give the ranks")
        self._uses_mpi = group is None
        self.communicator = comm if self._uses_mpi else group
        self.rank: int = comm.Get_rank() if self._uses_mpi else group.rank()
        self.size: int = comm.Get_size() if self._uses_mpi else group.size()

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

    def add_counts(self, counts: torch.Tensor, timeout: float) -> torch.Tensor:
        """Returns the sum of all ranks' `counts`. Raises Unavailable."""
        if self._uses_mpi:
            return torch.tensor(self.gather_objects(counts.tolist())).long().sum(dim=0)
        totals = counts.to(torch.int64, copy=True)
        options = torch.distributed.AllreduceOptions()
        options.timeout = datetime.timedelta(seconds=timeout)
        try:
            self.communicator.allreduce([totals], options).wait()
        except RuntimeError as error:
            raise Unavailable(f"the group did not add up num_tokens_per_expert: {error}") from None
        return totals

    @contextlib.contextmanager
    def share_directory(self) -> Iterator[Path]:
        """Gives all ranks one ClusterDirectory, which lasts while any has it. Collective."""
        with contextlib.ExitStack() as cleanup:
            own_path = None
            if self.rank == 0:
                directory = ClusterDirectory()
                cleanup.callback(directory.release)
                own_path = directory.path
            path: Path = self.gather_objects(own_path)[0]
            if is_local := path.is_dir():
                cleanup.enter_context(hold_directory(path))
            if not all(local_flags := self.gather_objects(is_local)):
                raise InvalidArgument(
                    f"rank {local_flags.index(False)} is not on the host of rank 0; start a "
                    "cluster on the hosts and pass its state_dir"
                )
            yield path
