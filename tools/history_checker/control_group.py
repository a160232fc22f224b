"""A child of this process's control group, in version 1 of a controller."""

import itertools
import os
import re
import time
from pathlib import Path
from typing import Self

LIMIT_FILES = {"memory": "memory.limit_in_bytes", "pids": "pids.max"}
GROUP_NUMBERS = itertools.count()


def find_parent_group(controller: str) -> Path | None:
    """Returns this process's group, or None unless the process may create children in it."""
    match = re.search(rf":{controller}:(.*)", Path("/proc/self/cgroup").read_text())
    parent = Path(f"/sys/fs/cgroup/{controller}{match[1]}") if match else None
    return parent if parent and os.access(parent, os.W_OK) else None


class ControlGroup:
    """Only the memory that a process allocates after it has joined counts against the limit."""

    def __init__(self, controller: str) -> None:
        parent = find_parent_group(controller)
        if parent is None:
            raise OSError(f"controller={controller} of cgroup v1 is absent or not writable")
        directory = parent / f"hulmesh_test_{os.getpid()}_{next(GROUP_NUMBERS)}"
        directory.mkdir()
        self.process_list = directory / "cgroup.procs"
        self._limit_path = directory / LIMIT_FILES[controller]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        deadline = time.monotonic() + 60
        while self.process_list.read_text() and time.monotonic() < deadline:
            time.sleep(0.02)
        self.process_list.parent.rmdir()

    def set_limit(self, limit: int) -> None:
        self._limit_path.write_text(str(limit))

    def add_process(self, process_id: int) -> None:
        self.process_list.write_text(str(process_id))
