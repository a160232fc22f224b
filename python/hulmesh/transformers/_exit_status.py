"""Tells an exit handler whether its process fails.

Python gives a handler no access to the exit code, so this module wraps `sys.exit`.
"""

import dis
import functools
import sys
import threading
import traceback
from types import FrameType
from typing import Any, NoReturn

from hulmesh.client import is_failure

_original_exit = sys.exit
# The main thread's outermost frame, if its latest `sys.exit` had an error code.
_failing_frame: FrameType | None = None


@functools.wraps(_original_exit)
def _record_exit(status: Any = None, /) -> NoReturn:
    global _failing_frame
    if threading.current_thread() is threading.main_thread():
        *_, (frame, _line_number) = traceback.walk_stack(sys._getframe())
        _failing_frame = frame if is_failure(SystemExit(status)) else None
    _original_exit(status)


sys.exit = _record_exit


def _has_returned(frame: FrameType) -> bool:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN")


def is_process_failing() -> bool:
    """At the exit of a process of multiprocessing."""
    return hasattr(sys, "last_value") or is_failure(sys.exc_info()[1])


def is_interpreter_failing() -> bool:
    """In a handler of `atexit`. A program that has returned has caught its `SystemExit`."""
    has_error_code = _failing_frame is not None and not _has_returned(_failing_frame)
    return has_error_code or is_process_failing()
