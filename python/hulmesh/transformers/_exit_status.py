"""Tells an exit handler whether its process fails.

Python gives a handler no access to the exit code, so this module watches a SystemExit leave the
program. Python 3.11 cannot do that without tracing all code, so there it wraps `sys.exit`.
"""

import functools
import sys
import threading
import traceback
from types import FrameType
from typing import Any, NoReturn

from hulmesh.client import is_failure

_UNRESERVED_TOOL_IDS = (4, 3)  # Of sys.monitoring.
_original_exit = sys.exit
# The callers of the main thread's latest `sys.exit`, if it had an error code, with the offsets of
# their instructions.
_failing_calls: list[tuple[FrameType, int]] = []


@functools.wraps(_original_exit)
def _record_exit(status: Any = None, /) -> NoReturn:
    if threading.current_thread() is threading.main_thread():
        _failing_calls.clear()
        if is_failure(SystemExit(status)):
            _, *callers = traceback.walk_stack(sys._getframe())
            _failing_calls.extend((frame, frame.f_lasti) for frame, _line_number in callers)
    _original_exit(status)


def _record_unwinding(code: object, offset: int, exception: BaseException) -> None:
    if not isinstance(exception, SystemExit) or not is_failure(exception):
        return
    frame = sys._getframe(1)
    if frame.f_back is None and threading.current_thread() is threading.main_thread():
        _failing_calls.append((frame, frame.f_lasti))


def _watch_exits() -> None:
    monitoring = getattr(sys, "monitoring", None)
    for tool_id in _UNRESERVED_TOOL_IDS:
        if monitoring is not None and monitoring.get_tool(tool_id) is None:
            monitoring.use_tool_id(tool_id, "hulmesh")
            monitoring.register_callback(tool_id, monitoring.events.PY_UNWIND, _record_unwinding)
            monitoring.set_events(tool_id, monitoring.events.PY_UNWIND)
            return
    sys.exit = _record_exit


_watch_exits()


def is_process_failing() -> bool:
    """At the exit of a process of multiprocessing."""
    return hasattr(sys, "last_value") or is_failure(sys.exc_info()[1])


def is_interpreter_failing() -> bool:
    """In a handler of `atexit`. A caller that has advanced may have caught the `SystemExit`."""
    has_error_code = bool(_failing_calls) and all(
        frame.f_lasti == offset for frame, offset in _failing_calls
    )
    return has_error_code or is_process_failing()
