"""Repeats a request while no node answers it."""

import time
from collections.abc import Callable
from typing import TypeVar

from hulmesh.errors import ClientRejected, Unavailable

_Result = TypeVar("_Result")

RETRY_DELAY_SECONDS = 0.25


def call_with_retries(function: Callable[[], _Result], timeout: float) -> _Result:
    """Repeats `function` for `timeout` seconds while it raises `Unavailable`."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            return function()
        except Unavailable as error:
            if isinstance(error, ClientRejected) or time.monotonic() > deadline:
                raise
        time.sleep(RETRY_DELAY_SECONDS)
