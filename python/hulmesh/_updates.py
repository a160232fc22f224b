"""Delays a worker's expert calls from a backward pass until the update of its experts.

A faster process may already be in its next forward pass, which must not get the old weights.
"""

import gc
import logging
import threading
import time
from collections.abc import Callable
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

_POLL_SECONDS = 0.005

_logger = logging.getLogger("hulmesh")


def _list_parameter_ids(optimizer: Any) -> list[int]:
    groups = getattr(optimizer, "param_groups", ())  # Absent during its construction.
    return [id(each) for group in groups for each in group["params"]]


def _find_optimized_ids() -> set[int]:
    """PyTorch has no list of its optimizers, and no hook for their construction."""
    optimizers = (o for o in gc.get_objects() if issubclass(type(o), torch.optim.Optimizer))
    return {each for optimizer in optimizers for each in _list_parameter_ids(optimizer)}


class PendingUpdate:
    """An update is pending while one of `list_parameters()` has a gradient that no optimizer has
    applied and that is not cleared, until `finish` or for `timeout` seconds.

    With `ignores_unoptimized`, an optimizer's step shows that the parameters of no optimizer stay
    unchanged.
    """

    def __init__(
        self,
        list_parameters: Callable[[], list[Any]],
        timeout: float,
        ignores_unoptimized: bool = False,
    ) -> None:
        self._ignores_unoptimized = ignores_unoptimized
        self._list_parameters = list_parameters
        self._timeout = timeout
        self._is_over = threading.Event()
        self._is_over.set()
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
        self._is_over.clear()

    def wait_for_update(self) -> None:
        if self._is_over.is_set():
            return
        deadline = time.monotonic() + self._timeout
        optimized_ids = None
        while ids := self._list_pending_ids():
            if self._ignores_unoptimized and self._updated_ids and optimized_ids is None:
                optimized_ids = _find_optimized_ids()
            if optimized_ids is not None and optimized_ids.isdisjoint(ids):
                break
            if time.monotonic() > deadline:
                _logger.warning(
                    "an expert call has waited %g s for the update after a backward pass, and now "
                    "runs without it",
                    self._timeout,
                )
                break
            if self._is_over.wait(_POLL_SECONDS):
                return
        self.finish()

    def _record_step(self, optimizer: Any, *arguments: object) -> None:
        if self._is_over.is_set():
            return
        # The experts may be served on another stream.
        for device in {each.device for each in self._list_parameters() if each.is_cuda}:
            torch.cuda.current_stream(device).synchronize()
        self._updated_ids = self._updated_ids.union(_list_parameter_ids(optimizer))

    def _list_pending_ids(self) -> list[int]:
        updated_ids = self._updated_ids
        return [
            id(each)
            for each in self._list_parameters()
            if each.requires_grad and id(each) not in updated_ids and self._has_gradient(each)
        ]

    def _has_gradient(self, parameter: torch.Tensor) -> bool:
        gradient = parameter.grad
        return not self._has_gradients or (gradient is not None and bool(gradient.any()))
