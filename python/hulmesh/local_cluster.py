"""Starts and stops a cluster on this host."""

import contextlib
import fcntl
import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import IO, Any, Self

import numpy as np

from hulmesh.client import Client, connect
from hulmesh.errors import Error

PROGRAM_PATH = Path(__file__).parent / "bin" / "hulmesh"

# Stops the cluster when the last shared lock is released, even if its holder is killed.
_WATCHDOG_SCRIPT = 'flock "$1/lock" "$2" down --state-dir "$3" && rm -rf "$1"'


def _run_program(*arguments: object, **options: object) -> str:
    """Runs `hulmesh` with `options` as flags, and returns its output. Raises Error."""
    command = [str(PROGRAM_PATH), *map(str, arguments)]
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if value is not None and value is not False:
            command.append(flag if value is True else f"{flag}={value}")
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        raise Error(process.stderr.strip() or f"{command} exited with code {process.returncode}")
    return process.stdout


def hold_cluster(lock_path: Path) -> IO[str]:
    """Keeps the LocalCluster with this `lock_path` running until the returned file is closed."""
    lock_file = lock_path.open("a")
    fcntl.flock(lock_file, fcntl.LOCK_SH)
    return lock_file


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
        with contextlib.ExitStack() as cleanup:
            directory = Path(tempfile.mkdtemp(prefix="hulmesh-"))
            cleanup.callback(shutil.rmtree, directory)
            self.state_dir = (
                directory / "state" if state_dir is None else Path(state_dir).absolute()
            )
            self.lock_path = directory / "lock"
            self._lock_file = cleanup.enter_context(hold_cluster(self.lock_path))
            if placement is not None and not isinstance(placement, str | os.PathLike):
                rows = np.atleast_2d(np.asarray(placement)).tolist()
                placement = directory / "placement.json"
                placement.write_text(json.dumps({"physical_to_logical_map": rows}))
            if torus is None:
                torus = "2x2x2" if flags.get("topology") is None else None
            elif not isinstance(torus, str):
                torus = "x".join(map(str, torus))
            _run_program("up", state_dir=self.state_dir, torus=torus, placement=placement, **flags)
            self._watchdog = subprocess.Popen(
                ["sh", "-c", _WATCHDOG_SCRIPT, "sh", directory, PROGRAM_PATH, self.state_dir],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                start_new_session=True,
            )
            cleanup.pop_all()
        _running_clusters.add(self)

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
        return json.loads(_run_program("status", state_dir=self.state_dir, json=True))

    def inject_fault(self, kind: str, **flags: object) -> None:
        """Runs `hulmesh fault`, as in `inject_fault("kill", machine=3)`. Needs `allow_faults`."""
        _run_program("fault", kind, state_dir=self.state_dir, **flags)

    def release(self) -> None:
        """Lets the cluster stop in the background once no `hold_cluster` keeps it running."""
        _running_clusters.discard(self)
        if not self._lock_file.closed:
            fcntl.flock(self._lock_file, fcntl.LOCK_UN)  # Forked children share the descriptor.
            self._lock_file.close()

    def stop(self) -> None:
        """Stops all processes of the cluster and waits for them."""
        self.release()
        if (exit_code := self._watchdog.wait()) != 0:
            raise Error(f"hulmesh down --state-dir {self.state_dir} exited with code {exit_code}")


# Garbage collection must not stop a cluster whose state directory is still in use.
_running_clusters: set[LocalCluster] = set()
