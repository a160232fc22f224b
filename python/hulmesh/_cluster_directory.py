"""Runs the `hulmesh` program, and stops the clusters of a temporary directory after their use."""

import contextlib
import fcntl
import json
import os
import signal
import subprocess
import tempfile
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

from hulmesh.errors import Error

PROGRAM_PATH = Path(__file__).parent / "bin" / "hulmesh"

# Proceeds when the last shared lock is released, even if its holder is killed.
_WATCHDOG_SCRIPT = """
exec 3<"$1/lock" && flock 3 || exit
for state_dir in "$1"/*/; do
  [ ! -e "$state_dir/cluster.json" ] || "$2" down --state-dir "$(realpath "$state_dir")" || exit
done
rm -rf "$1"
"""


def _run_process(command: list[str]) -> subprocess.CompletedProcess[str]:
    """`subprocess` reports the exit code 0 if SIGCHLD is ignored, or if its handler has reaped the
    child. A shell then appends the code to the output."""
    if signal.getsignal(signal.SIGCHLD) == signal.SIG_DFL:
        return subprocess.run(command, capture_output=True, text=True, check=False)
    shell = ["sh", "-c", '"$@"; printf "exit_code=%d" $?', "sh"]
    process = subprocess.run([*shell, *command], capture_output=True, text=True, check=False)
    process.stdout, _, exit_code = process.stdout.rpartition("exit_code=")
    process.returncode = int(exit_code) if exit_code.isdigit() else process.returncode or 1
    return process


def run_program(*arguments: object, lock_path: object = None, **options: object) -> str:
    """Runs `hulmesh` with `options` as flags, and returns its output. Raises Error.

    It holds the lock of `lock_path` until it ends, even if this process dies first.
    """
    prefix = [] if lock_path is None else ["flock", "--close", str(lock_path)]
    command = [*prefix, str(PROGRAM_PATH), *map(str, arguments)]
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if value is not None:
            text = "false" if value is False else value
            command.append(flag if value is True else f"{flag}={text}")
    process = _run_process(command)
    if process.returncode != 0:
        raise Error(process.stderr.strip() or f"{command} exited with code {process.returncode}")
    return process.stdout


def read_status(state_dir: Path) -> dict[str, Any]:
    """Raises Error unless the cluster serves."""
    return json.loads(run_program("status", state_dir=state_dir, json=True))


def write_placement(path: Path, rows: list[list[int]]) -> Path:
    """Replaces the file, which the `up` of a process that has died may still read."""
    path.with_suffix(".new").write_text(json.dumps({"physical_to_logical_map": rows}))
    return path.with_suffix(".new").replace(path)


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


def start_shared_cluster(
    state_dir: Path, machine_count: int, placement_row: list[int], **flags: object
) -> None:
    """Starts a cluster with client experts and unlimited links, unless another process has."""
    with state_dir.with_suffix(".started").open("a") as marker:
        fcntl.flock(marker, fcntl.LOCK_EX)
        if os.fstat(marker.fileno()).st_size > 0:
            return
        run_program(
            "up",
            lock_path=state_dir.with_suffix(".starting"),
            state_dir=state_dir,
            torus="x".join(map(str, _factor_torus(machine_count))),
            placement=write_placement(state_dir.with_suffix(".json"), [placement_row]),
            expert_mode="client",
            link_rate="unlimited",
            **flags,
        )
        marker.write("\n")


def _close_lock_files() -> None:
    for lock_file in _lock_files:
        lock_file.close()


# A forked child must not keep the clusters of a killed parent running.
_lock_files: weakref.WeakSet[IO[str]] = weakref.WeakSet()
os.register_at_fork(after_in_child=_close_lock_files)


@contextlib.contextmanager
def hold_directory(path: Path) -> Iterator[None]:
    """Keeps the clusters of the ClusterDirectory at `path` running. Works in any process."""
    with (path / "lock").open("a") as lock_file:
        _lock_files.add(lock_file)
        fcntl.flock(lock_file, fcntl.LOCK_SH)
        yield
        # A child that native code has forked shares the lock, so closing may not release it.
        if not lock_file.closed:
            fcntl.flock(lock_file, fcntl.LOCK_UN)


class ClusterDirectory:
    """A temporary directory of state directories, or of links to them.

    After `release` or the end of this process, and of every `hold_directory`, a watchdog process
    stops the clusters and deletes the directory.
    """

    def __init__(self) -> None:
        self.path = Path(tempfile.mkdtemp(prefix="hulmesh-"))
        self._process_id = os.getpid()
        self._hold = contextlib.ExitStack()
        self._hold.enter_context(hold_directory(self.path))
        self._watchdog = subprocess.Popen(
            ["sh", "-c", _WATCHDOG_SCRIPT, "sh", self.path, PROGRAM_PATH],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            start_new_session=True,
        )
        _held_directories.add(self)

    def release(self) -> None:
        _held_directories.discard(self)
        self._hold.close()

    def remove(self) -> None:
        """Calls `release` and, unless this is a forked child, waits for the watchdog."""
        self.release()
        if os.getpid() != self._process_id:
            return
        # With SIGCHLD ignored, the exit code is always 0.
        if self._watchdog.wait() != 0 or self.path.exists():
            raise Error(f"hulmesh down has failed for a cluster in {self.path}")


# Garbage collection must not stop a cluster whose state directory is still in use.
_held_directories: set[ClusterDirectory] = set()
