"""Tells whether a process in training has changed its experts in a way that its peers cannot see.

A process that skips such a change and the following pass makes the same calls as one that skips
nothing. An optimizer's step belongs to the preceding iteration, and an update has an index.
"""

import contextlib
import weakref
from collections.abc import Iterator
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

from hulmesh.transformers._call_once import call_once
from hulmesh.transformers._local_experts import LocalExperts
from hulmesh.transformers._stale_optimizers import list_parameter_ids
from hulmesh.transformers._weights import ExpertKey

_open_changes: set["ExpertChanges"] = set()


@call_once
def _register_step_hook() -> None:
    """The hook stays, since its removal would make another thread's running step raise."""

    def record_step(optimizer: Any, *arguments: object) -> None:
        for each in list(_open_changes):
            each._record_step(optimizer)

    register_optimizer_step_post_hook(torch.compiler.disable(record_step))


def _compute_checksum(tensor: torch.Tensor) -> torch.Tensor:
    """PyTorch does not count writes through `data`. Integer sums depend on no order or device, and
    the maxima show a negation, which flips the top bit of an even number of words."""
    words = tensor.detach().reshape(len(tensor), -1).contiguous().view(torch.int16)
    return torch.cat([*(words.sum(axis, dtype=torch.int16) for axis in (0, 1)), words.amax(1)])


class ExpertChanges:
    """Has the checksums of `experts` after their latest named change."""

    def __init__(self, experts: LocalExperts) -> None:
        self.update_index = -1  # Of the latest `name_update`.
        # Since the latest pass that has trained this process's experts.
        self.awaits_step = self.has_stepped = False
        self._experts = experts
        self._accepts_steps = False
        self._cache: Any = lambda: None  # Of the previous pass.
        self._checksums = {
            (key, name): _compute_checksum(tensor)
            for key, weights in experts.store.served.items()
            for name, tensor in weights.items()
        }
        _register_step_hook()
        _open_changes.add(self)

    def close(self) -> None:
        _open_changes.discard(self)

    def record_training_pass(self, has_trainable_experts: bool) -> None:
        self.awaits_step = self._accepts_steps = has_trainable_experts
        self.has_stepped = False

    @contextlib.contextmanager
    def name_update(self, index: int) -> Iterator[None]:
        """An `index` that does not ascend names nothing."""
        yield
        if index > self.update_index:
            self.update_index = index
            self.awaits_step = self.has_stepped = self._accepts_steps = False
            for key, parameter in self._list_parameters():
                self._checksums[key] = _compute_checksum(parameter)

    def has_unnamed_change(self, cache: Any = None) -> bool:
        """Precedes a pass with the key-value `cache`. Reads all experts, unless the pass continues
        the sequences of the previous one."""
        self._accepts_steps &= not self.has_stepped
        if cache is not None and cache is self._cache() and cache.get_seq_length() > 0:
            return False
        has_changed = not all(
            torch.equal(_compute_checksum(parameter), self._checksums[key].to(parameter.device))
            for key, parameter in self._list_parameters()
        )
        is_continuable = hasattr(cache, "get_seq_length") and not has_changed
        self._cache = weakref.ref(cache) if is_continuable else lambda: None
        return has_changed

    def _list_parameters(self) -> list[tuple[tuple[ExpertKey, str], torch.Tensor]]:
        experts = self._experts.get_parameters().items()
        return [((key, name), each) for key, weights in experts for name, each in weights.items()]

    def _record_step(self, optimizer: Any) -> None:
        ids = set(list_parameter_ids(optimizer)) if self._accepts_steps else set()
        for key, parameter in self._list_parameters() if ids else ():
            if id(parameter) in ids:
                self._checksums[key] = _compute_checksum(parameter)
                self.awaits_step, self.has_stepped = False, True
