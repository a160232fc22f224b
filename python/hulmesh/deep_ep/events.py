"""DeepEP's events. Every call is synchronous, so they only order the streams of a GPU."""

from collections.abc import Callable
from typing import Any, Self

import torch


class EventHandle:
    """The work that the current stream has at the construction."""

    def __init__(self) -> None:
        has_streams = torch.cuda.is_initialized()
        self._event = torch.cuda.current_stream().record_event() if has_streams else None

    def current_stream_wait(self) -> None:
        if self._event is not None:
            torch.cuda.current_stream().wait_event(self._event)


class EventOverlap:
    """Wraps an `EventHandle`. Waiting also runs the registered hooks."""

    def __init__(self, event: EventHandle | None = None, extra_tensors: object = None) -> None:
        self.event = event or EventHandle()
        self._hooks: list[Callable[[], object]] = []

    def current_stream_wait(self, release_handle: bool = False) -> Any:
        """Returns the result of the last hook."""
        self.event.current_stream_wait()
        result = None
        while self._hooks:
            result = self._hooks.pop(0)()
        return result

    def wait(self) -> Any:
        return self.current_stream_wait()

    def register_hook_after_wait(self, hook_after_wait: Callable[[], object]) -> None:
        self._hooks.append(hook_after_wait)

    def __call__(self, release_handle: bool = False) -> Self:
        return self

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.current_stream_wait()


def wait_for_event(event: EventHandle | EventOverlap | None) -> None:
    """Makes the current stream wait for `event`. Runs no hooks."""
    if event is not None:
        (event.event if isinstance(event, EventOverlap) else event).current_stream_wait()
