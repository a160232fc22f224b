"""Delays a worker's expert calls from a backward pass until the update of its experts.

A faster process may already be in its next forward pass, which must not get the old weights.
"""

import contextlib
import functools
import gc
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

from hulmesh.errors import Error

_POLL_SECONDS = 0.005
_MAX_POLL_SECONDS = 0.1  # A longer interval is a stall, which has delayed the update too.
_UNCERTAIN_UPDATE_TIMEOUT = 5


def list_parameter_ids(optimizer: Any) -> list[int]:
    groups = getattr(optimizer, "param_groups", ())  # Absent during its construction.
    return [id(each) for group in groups for each in group["params"]]


def find_optimizers() -> list[Any]:
    """PyTorch has no list of its optimizers, and no hook for their construction."""
    classes = [torch.optim.Optimizer]
    for each_class in classes:
        classes += each_class.__subclasses__()
    # `gc.get_objects` would also reference other threads' unfinished tuples, which then raise.
    return [each for each in gc.get_referrers(*classes) if type(each) in classes]


def collect_optimized_ids() -> set[int]:
    """Returns the ids of all optimizers' parameters."""
    return {each for optimizer in find_optimizers() for each in list_parameter_ids(optimizer)}


class PendingUpdate:
    """An update is pending while one of `list_parameters()` has a gradient that no optimizer has
    applied and that is not cleared. `wait_for_update` raises after `timeout` seconds.

    Unless an optimizer has a parameter with a nonzero gradient, the caller may never update it, so
    the update counts as complete after _UNCERTAIN_UPDATE_TIMEOUT. If the optimizers omit a
    trainable parameter, neither their steps nor cleared gradients shorten that wait, since the
    caller may write the parameter afterwards, as from master weights.
    """

    def __init__(self, list_parameters: Callable[[], list[Any]], timeout: float) -> None:
        self._list_parameters = list_parameters
        self._timeout = timeout
        self._is_over = threading.Event()
        self._is_over.set()
        self._is_suspended = False
        self._waited_seconds = 0.0
        self._updated_ids: set[int] = set()
        self._has_gradients = True
        self._hook = register_optimizer_step_post_hook(self._record_step)

    def close(self) -> None:
        self._hook.remove()
        self.finish()

    def finish(self) -> None:
        self._is_over.set()

    def record_backward(self, has_gradients: bool) -> None:
        """Without `has_gradients`, as with `autograd.grad`, an absent `.grad` shows no update."""
        self._updated_ids = set()
        self._has_gradients = has_gradients
        self._waited_seconds = 0.0
        self._is_over.clear()

    @contextlib.contextmanager
    def suspend_waits(self) -> Iterator[None]:
        """Makes `wait_for_update` return, although the update remains pending."""
        self._is_suspended = True
        try:
            yield
        finally:
            self._is_suspended = False

    def wait_for_update(self) -> None:
        if self._is_over.is_set():
            return
        find_optimized_ids = functools.cache(collect_optimized_ids)
        while not self._is_suspended:
            seconds, poll_time = self._waited_seconds, time.monotonic()
            is_overdue = seconds > min(self._timeout, _UNCERTAIN_UPDATE_TIMEOUT)
            if not self._is_pending(find_optimized_ids, is_overdue):
                self.finish()
            elif seconds > self._timeout:
                raise Error(
                    f"no optimizer has applied the experts' gradients in {self._timeout:g} s; call "
                    "model.eval() in all processes to evaluate before the optimizer's step"
                )
            if self._is_over.wait(_POLL_SECONDS):
                return
            self._waited_seconds += min(time.monotonic() - poll_time, _MAX_POLL_SECONDS)

    def _record_step(self, optimizer: Any, *arguments: object) -> None:
        if self._is_over.is_set():
            return
        # The experts may be served on another stream.
        for device in {each.device for each in self._list_parameters() if each.is_cuda}:
            torch.cuda.current_stream(device).synchronize()
        self._updated_ids = self._updated_ids.union(list_parameter_ids(optimizer))

    def _is_pending(self, find_optimized_ids: Callable[[], set[int]], is_overdue: bool) -> bool:
        updated_ids = self._updated_ids
        parameters = [
            each
            for each in self._list_parameters()
            if each.requires_grad and id(each) not in updated_ids
        ]
        if parameters and not is_overdue:
            optimized_ids = updated_ids | find_optimized_ids()
            if optimized_ids and not optimized_ids.issuperset(map(id, parameters)):
                return True
        for parameter in parameters:
            gradient = parameter.grad
            if gradient is None and self._has_gradients:
                continue
            is_nonzero = gradient is not None and bool(gradient.any())
            if is_overdue and not is_nonzero:
                continue
            is_cleared = self._has_gradients and not is_nonzero
            may_change_manually = not (is_overdue or is_cleared)
            # Momentum and weight decay change a parameter whose gradient is zero.
            if may_change_manually or id(parameter) in find_optimized_ids():
                return True
        return False
