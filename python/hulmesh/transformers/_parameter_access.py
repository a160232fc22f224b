"""Orders the caller's access to the experts' parameters with the changes of the placement."""

import contextlib
import threading
import time
from collections.abc import Iterator

# Seconds from an access to the earliest approval of a change. A write by then rejects the change.
_APPROVAL_DELAY = 1
# Seconds from the start of a change for which it blocks accesses. Its retirement may depend on a
# step that waits for the caller.
_CHANGE_TIMEOUT = 10


class ParameterAccess:
    """Keeps the set of a process's experts constant between an access and the following write."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._approval_time = self._change_deadline = float("-inf")

    @contextlib.contextmanager
    def exclude_changes(self) -> Iterator[None]:
        with self._condition:
            while (timeout := self._change_deadline - time.monotonic()) > 0:
                self._condition.wait(timeout)
            yield
            self._approval_time = time.monotonic() + _APPROVAL_DELAY

    def begin_change(self) -> None:
        with self._condition:
            self._change_deadline = time.monotonic() + _CHANGE_TIMEOUT

    def delay_approval(self) -> None:
        time.sleep(max(self._approval_time - time.monotonic(), 0))

    def end_change(self) -> None:
        with self._condition:
            self._change_deadline = float("-inf")
            self._condition.notify_all()
