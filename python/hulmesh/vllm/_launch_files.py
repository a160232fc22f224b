"""The files through which the engines of one `python -m hulmesh.vllm` agree and stop together."""

import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path

from hulmesh.errors import InvalidArgument


def check_model_id(state_dir: Path, model_id: str) -> None:
    """The first engine's `model_id` is the launch's."""
    with state_dir.with_suffix(".model-id").open("a+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.seek(0)
        if not (expected := file.read()):
            file.write(model_id)
        elif expected != model_id:
            raise InvalidArgument(
                f"the checkpoint now has model_id={model_id}, but the engines have started with "
                f"{expected}; restore its files, or restart the command to serve the new one"
            )


def mark_draining(state_dir: Path) -> None:
    state_dir.with_suffix(".draining").touch()


@contextlib.contextmanager
def accept_requests(state_dir: Path) -> Iterator[None]:
    """After `mark_draining`, leaving waits until every engine has left or died, since the requests
    that they finish need this engine's experts."""
    with state_dir.with_suffix(".requests").open("a") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        yield
        if state_dir.with_suffix(".draining").exists():
            fcntl.flock(file, fcntl.LOCK_UN)
            fcntl.flock(file, fcntl.LOCK_EX)
