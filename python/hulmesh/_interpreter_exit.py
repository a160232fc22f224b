"""Closes the open clients when the interpreter exits."""

import atexit
import contextlib
import signal
import sys
import weakref
from typing import Any

from hulmesh import _native

_open_clients: weakref.WeakSet[Any] = weakref.WeakSet()
_serving_clients: set[Any] = set()  # A worker serves until `close`, with or without references.


def register_client(client: Any, is_serving: bool) -> None:
    _open_clients.add(client)
    if is_serving:
        _serving_clients.add(client)


def unregister_client(client: Any) -> None:
    _open_clients.discard(client)
    _serving_clients.discard(client)


def is_failure(exception: object) -> bool:
    """Returns False for None, and for a SystemExit that reports success."""
    return bool(exception.code) if isinstance(exception, SystemExit) else exception is not None


def _stop_workers() -> None:
    """Waits for the workers' functions, which would crash the finalization of the interpreter."""
    try:
        _native.stop_callbacks()
        for client in list(_serving_clients):
            client.close(wait=False)
    except KeyboardInterrupt:
        for stream in filter(None, (sys.stdout, sys.stderr)):
            with contextlib.suppress(OSError, ValueError):
                stream.flush()
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        signal.raise_signal(signal.SIGINT)


@atexit.register
def _close_clients() -> None:
    """Stops the clients' threads while Python still runs."""
    has_blocked_thread = _native.begin_exit()
    has_uncaught_exception = hasattr(sys, "last_value")
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(_stop_workers)
        # Workers are closed last, since the steps of the others may need them.
        for client in [*_serving_clients, *(set(_open_clients) - _serving_clients)]:
            cleanup.push(client)  # Cancels the steps if an earlier `close` has raised.
            if has_blocked_thread or has_uncaught_exception:
                client.close(wait=False)
