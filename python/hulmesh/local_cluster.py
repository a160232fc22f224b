"""Starts and stops a cluster on this host."""

import os
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Self

import numpy as np

from hulmesh._cluster_directory import (
    PROGRAM_PATH,
    ClusterDirectory,
    read_status,
    run_program,
    write_placement,
)
from hulmesh.client import Client, connect

__all__ = ["PROGRAM_PATH", "LocalCluster"]


class LocalCluster:
    """A cluster that runs until `stop`, the end of its `with` block, or the end of the process.

    The keyword arguments are the flags of `hulmesh up`, such as `top_k=4` or `allow_faults=True`.
    `torus` is 2x2x2 unless it or `topology` is given. `placement` is a file or a
    `physical_to_logical_map`. Without `state_dir`, the state is in a temporary directory that is
    deleted when the cluster stops.
    """

    def __init__(
        self,
        torus: str | Sequence[int] | None = None,
        *,
        state_dir: str | os.PathLike[str] | None = None,
        placement: str | os.PathLike[str] | Sequence[Sequence[int]] | None = None,
        **flags: object,
    ) -> None:
        self._directory = ClusterDirectory()
        own_state_dir = self._directory.path / "state"
        self.state_dir = own_state_dir if state_dir is None else Path(state_dir).absolute()
        try:
            if placement is not None and not isinstance(placement, str | os.PathLike):
                rows = np.atleast_2d(np.asarray(placement)).tolist()
                placement = write_placement(self._directory.path / "placement.json", rows)
            if torus is None:
                torus = "2x2x2" if flags.get("topology") is None else None
            elif not isinstance(torus, str):
                torus = "x".join(map(str, torus))
            run_program("up", state_dir=self.state_dir, torus=torus, placement=placement, **flags)
        except BaseException:
            self.stop()
            raise
        if state_dir is not None:
            own_state_dir.symlink_to(self.state_dir)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def connect(self, ranks: Iterable[int] | None = None, **options: Any) -> Client:
        """Calls `hulmesh.connect`. By default the client has all ranks."""
        if ranks is None:
            ranks = range(connect(self.state_dir).settings.machine_count)
        return connect(self.state_dir, ranks, **options)

    def get_status(self) -> dict[str, Any]:
        """Returns the output of `hulmesh status --json`."""
        return read_status(self.state_dir)

    def inject_fault(self, kind: str, **flags: object) -> None:
        """Runs `hulmesh fault`, as in `inject_fault("kill", machine=3)`. Needs `allow_faults`."""
        run_program("fault", kind, state_dir=self.state_dir, **flags)

    def stop(self) -> None:
        """Stops all processes of the cluster and waits for them. Not so in a forked child."""
        self._directory.remove()
