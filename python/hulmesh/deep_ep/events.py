"""DeepEP's events. They are complete from the start, since every call is synchronous."""

from collections.abc import Callable
from typing import Any, Self


class EventHandle:
    def current_stream_wait(self) -> None:
        pass


class EventOverlap:
    """Wraps an `EventHandle`. Waiting only runs the registered hooks."""

    def __init__(self, event: EventHandle | None = None, extra_tensors: object = None) -> None:
        self.event = event or EventHandle()
        self._hooks: list[Callable[[], object]] = []

    def current_stream_wait(self, release_handle: bool = False) -> Any:
        """Returns the result of the last hook."""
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
