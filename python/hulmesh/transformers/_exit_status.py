"""Tells an exit handler whether its process fails.

Python gives a handler no access to the exit code. Before it runs the handlers, it reads `code` of
the uncaught `SystemExit`, so this module replaces that attribute with a recording property.
"""

import atexit
import ctypes
import functools
import gc
import sys
from typing import Any, NoReturn

from hulmesh.client import is_failure

_exit_code: object = None


def _replace_code_descriptor(descriptor: object) -> None:
    """`setattr` rejects a built-in type."""
    (attributes,) = gc.get_referents(vars(SystemExit))
    previous_descriptor = attributes["code"]  # The attribute cache has a borrowed reference to it.
    attributes["code"] = descriptor
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(SystemExit))
    del previous_descriptor


def _wrap_code_attribute() -> None:
    original = vars(SystemExit)["code"]

    def record_code(error: SystemExit) -> object:
        global _exit_code
        code = original.__get__(error)
        if sys._getframe().f_back is None:  # The caller is the interpreter, so `error` is uncaught.
            _exit_code = code
        return code

    _replace_code_descriptor(property(record_code, original.__set__, original.__delete__))
    atexit.register(_replace_code_descriptor, original)  # The type outlives this module.


def _wrap_exit_function() -> None:
    """Python 3.11 creates the `SystemExit` object of `sys.exit` only for an exception handler."""
    original = sys.exit

    @functools.wraps(original)
    def exit_through_handler(status: Any = None, /) -> NoReturn:
        try:
            original(status)
        except SystemExit:
            raise

    sys.exit = exit_through_handler


_wrap_code_attribute()
if sys.version_info < (3, 12):
    _wrap_exit_function()


def is_process_failing() -> bool:
    """At the exit of a process of multiprocessing."""
    return hasattr(sys, "last_value") or is_failure(sys.exc_info()[1])


def is_interpreter_failing() -> bool:
    """In a handler of `atexit`."""
    return is_failure(SystemExit(_exit_code)) or is_process_failing()
