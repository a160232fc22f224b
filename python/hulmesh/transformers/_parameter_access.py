"""Orders the caller's access to the experts' parameters with the changes of the placement."""

import contextlib
import threading
import time
import traceback
from collections.abc import Callable, Iterable, Iterator
from typing import Any

# Seconds from an access to the earliest approval of a change. A write by then rejects the change.
_APPROVAL_DELAY = 1
# Seconds from the start of a change for which it blocks accesses. Its retirement may depend on a
# step that waits for the caller.
_CHANGE_TIMEOUT = 10


def _has_named_experts(module: Any, names: Iterable[str]) -> bool:
    """Returns whether `module` has each expert that occurs in the parameter `names`."""
    try:
        for name in names:
            if "local_experts." in name:
                module.get_submodule(name.rpartition(".")[0])
    except AttributeError:
        return False
    return True


def _returns_no_parameters() -> bool:
    """Returns whether the traversal belongs to a call that needs no prepared expert."""
    for frame, _ in traceback.walk_stack(None):
        if frame.f_code.co_qualname == "Module.named_buffers":
            return True
        if frame.f_code.co_qualname == "Module.load_state_dict":
            return _has_named_experts(frame.f_locals["self"], frame.f_locals["state_dict"])
    return False


class ParameterAccess:
    """Keeps a process's slots constant between an access and the following write.

    `is_change_installed()` asks the cluster whether it has switched to the prepared placement.
    """

    def __init__(self, is_change_installed: Callable[[], bool]) -> None:
        self._is_change_installed = is_change_installed
        self._condition = threading.Condition()
        self._approval_time = self._change_deadline = float("-inf")
        self._write_deadline = float("-inf")  # Of the latest access before the change.
        self._is_undecided = False  # The change is neither installed nor abandoned.
        self._is_deadline_renewed = False
        self._has_overdue_traversal = False
        self._are_approvals_suspended = False
        self._latest_layer = 0  # Of the latest traversal.

    @contextlib.contextmanager
    def exclude_changes(self) -> Iterator[None]:
        with self._condition:
            while (timeout := self._change_deadline - time.monotonic()) > 0:
                self._condition.wait(timeout)
            yield
            self._approval_time = time.monotonic() + _APPROVAL_DELAY

    @contextlib.contextmanager
    def suspend_approvals(self) -> Iterator[None]:
        """Encloses a wait within an access, which must not shorten the time for its write."""
        self._are_approvals_suspended = True
        try:
            yield
        finally:
            with self._condition:
                self._are_approvals_suspended = False
                self._approval_time = time.monotonic() + _APPROVAL_DELAY
                self._condition.notify_all()

    def order_traversal(self, layer: int) -> None:
        """Precedes a traversal of the parameters of `layer`, and waits for the decision on a
        change. A traversal that has begun in a lower layer continues with the same placement."""
        with self._condition:
            start_time = time.monotonic()
            is_continued, self._latest_layer = layer > self._latest_layer, layer
            if self._is_undecided and is_continued and start_time < self._approval_time:
                self._approval_time = start_time + _APPROVAL_DELAY
                return
            # A wait would postpone the write of the previous access beyond the approval.
            is_write_pending = self._is_undecided and start_time < self._write_deadline
            if is_write_pending and _returns_no_parameters():
                self._approval_time = start_time + _APPROVAL_DELAY
                return
            self._wait_for_decision()
            # The requester of the change can return before this process has handled the switch.
            if self._is_undecided and not self._is_deadline_renewed and self._is_change_installed():
                self._change_deadline = time.monotonic() + _CHANGE_TIMEOUT
                self._is_deadline_renewed = True
                self._wait_for_decision(start_time + _CHANGE_TIMEOUT)
            self._has_overdue_traversal |= self._is_undecided
            self._approval_time = time.monotonic() + _APPROVAL_DELAY

    def begin_change(self) -> None:
        with self._condition:
            self._change_deadline = time.monotonic() + _CHANGE_TIMEOUT
            self._write_deadline = self._approval_time
            self._is_undecided, self._is_deadline_renewed = True, False

    def delay_approval(self) -> None:
        with self._condition:
            while True:
                # Accesses that do not wait for the decision must not postpone it indefinitely.
                deadline = max(self._approval_time, self._change_deadline)
                while (timeout := min(self._approval_time, deadline) - time.monotonic()) > 0:
                    self._condition.wait(timeout)
                if not self._are_approvals_suspended:
                    return
                self._condition.wait()

    def record_decision(self) -> bool:
        """Returns whether a traversal has stopped waiting for this decision."""
        with self._condition:
            had_overdue_traversal = self._has_overdue_traversal
            self._is_undecided = self._has_overdue_traversal = False
            self._condition.notify_all()
        return had_overdue_traversal

    def end_change(self) -> None:
        with self._condition:
            self._change_deadline = float("-inf")
            self.record_decision()

    def _wait_for_decision(self, deadline: float = float("inf")) -> None:
        while (
            self._is_undecided
            and (timeout := min(self._change_deadline, deadline) - time.monotonic()) > 0
        ):
            self._condition.wait(timeout)
