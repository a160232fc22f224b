"""Runs a patch of another library once, also if several threads request it."""

import functools
import threading
from collections.abc import Callable, Hashable


def call_once(function: Callable[..., None]) -> Callable[..., None]:
    """Calls `function` once for each tuple of arguments. Concurrent callers wait for that call."""
    lock, call_cached = threading.Lock(), functools.cache(function)

    def call_function(*arguments: Hashable) -> None:
        with lock:
            call_cached(*arguments)

    return call_function
