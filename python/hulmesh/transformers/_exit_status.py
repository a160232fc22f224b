"""Tells an exit handler whether its process fails.

Python gives a handler no access to the exit code, so this module watches a SystemExit leave the
program. Python 3.11 cannot do that without tracing all code, so there it wraps `sys.exit`,
and the status of any other SystemExit is unknown.
"""

import contextlib
import datetime
import dis
import functools
import sys
import threading
import traceback
from types import FrameType
from typing import Any, NoReturn

import torch

from hulmesh.client import is_failure

_UNRESERVED_TOOL_IDS = (4, 3)  # Of sys.monitoring.
_UNUSED_TAG = 0x48756C6D  # Of gloo's messages.
_original_exit = sys.exit
# The callers of the main thread's latest `sys.exit`, with the offsets of their instructions, by
# whether it had an error code.
_exit_callers: dict[bool, list[tuple[FrameType, int]]] = {}


@functools.wraps(_original_exit)
def _record_exit(status: Any = None, /) -> NoReturn:
    if threading.current_thread() is threading.main_thread():
        _exit_callers.clear()
        callers = traceback.walk_stack(sys._getframe(1))
        _exit_callers[is_failure(SystemExit(status))] = [
            (each, each.f_lasti) for each, _ in callers
        ]
    _original_exit(status)


def _record_unwinding(code: object, offset: int, exception: BaseException) -> None:
    if not isinstance(exception, SystemExit) or not is_failure(exception):
        return
    frame = sys._getframe(1)
    if frame.f_back is None and threading.current_thread() is threading.main_thread():
        _exit_callers[True] = [(frame, frame.f_lasti)]


def _watch_exits() -> FrameType | None:
    """Returns the program's outermost frame, unless every SystemExit that leaves it is seen."""
    monitoring = getattr(sys, "monitoring", None)
    for tool_id in _UNRESERVED_TOOL_IDS:
        if monitoring is not None and monitoring.get_tool(tool_id) is None:
            monitoring.use_tool_id(tool_id, "hulmesh")
            monitoring.register_callback(tool_id, monitoring.events.PY_UNWIND, _record_unwinding)
            monitoring.set_events(tool_id, monitoring.events.PY_UNWIND)
            return None
    sys.exit = _record_exit
    innermost_frame = sys._current_frames().get(threading.main_thread().ident or 0)
    return innermost_frame and list(traceback.walk_stack(innermost_frame))[-1][0]


_unwatched_frame = _watch_exits()


def is_process_failing() -> bool:
    """At the exit of a process of multiprocessing."""
    return hasattr(sys, "last_value") or is_failure(sys.exc_info()[1])


def _has_exited(has_error_code: bool) -> bool:
    """A caller that has advanced may have caught the `SystemExit`."""
    callers = _exit_callers.get(has_error_code, [])
    return bool(callers) and all(frame.f_lasti == offset for frame, offset in callers)


def is_interpreter_failing() -> bool:
    """In a handler of `atexit`."""
    return _has_exited(has_error_code=True) or is_process_failing()


def is_exit_status_unknown() -> bool:
    """In a handler of `atexit`."""
    if (frame := _unwatched_frame) is None or _has_exited(has_error_code=False):
        return False
    return not dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN_")


def fail_peer_collectives() -> None:
    """Closes this process's connections of gloo, as its exit would. Only a timeout does so."""
    distributed = torch.distributed
    for group in list(distributed.distributed_c10d._world.pg_map):
        peers = set(range(group.size())) - {group.rank()}
        for peer in peers if "gloo" in distributed.get_backend_config(group) else ():
            with contextlib.suppress(RuntimeError):  # Also at once, if `peer` has disconnected.
                work = group.recv([torch.empty(1, device="cpu")], peer, _UNUSED_TAG)
                work.wait(datetime.timedelta(milliseconds=1))
