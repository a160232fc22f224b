"""Tells whether a process in training has changed its experts in a way that its peers cannot see.

A process that skips such a change and the following pass makes the same calls as one that skips
nothing. An optimizer's step belongs to the preceding iteration, an update has an index, and a
conversion has a dtype.
"""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

from hulmesh.transformers._call_once import call_once
from hulmesh.transformers._callers import is_first_in_trainer, is_later_in_generate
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
    """PyTorch does not count writes through `data`. Integer sums depend on no order or device. They
    are wider than their words, since equal changes of signs or exponents would otherwise cancel."""
    words = tensor.detach().reshape(len(tensor), -1).contiguous().view(torch.int16).int()
    return torch.cat([words.sum(axis, dtype=torch.int32) for axis in (0, 1)])


class ExpertChanges:
    """Has the checksums of `experts` after their latest named change."""

    def __init__(self, experts: LocalExperts) -> None:
        # The latest update's index and the later dtypes, since a pass has last trained experts.
        self.names: tuple[object, ...] = ()
        self.is_trained = False  # That pass has trained experts of this process.
        self.has_stepped = False  # Since that pass and that update.
        self._experts = experts
        self._accepts_steps = False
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
        self.is_trained = self._accepts_steps = has_trainable_experts
        self.names, self.has_stepped = (), False

    @contextlib.contextmanager
    def name_update(self, index: int) -> Iterator[None]:
        yield
        self.names, self.has_stepped = (index,), False
        self._update_checksums()

    @contextlib.contextmanager
    def name_conversion(self, dtype: torch.dtype) -> Iterator[None]:
        has_changed = self._has_changed()
        yield
        self.names += (dtype,)
        if not has_changed:
            self._update_checksums()

    def has_unnamed_change(self) -> bool:
        """Precedes a pass. Reads all experts, but only once within a call of `generate`."""
        self._accepts_steps &= not self.has_stepped
        return not is_later_in_generate(f"hulmesh_{id(self)}") and self._has_changed()

    def has_change_before_trainer(self) -> bool:
        """Precedes a pass. Is true only for the first one of a call of `Trainer.train`."""
        return is_first_in_trainer(f"hulmesh_{id(self)}") and self._has_changed()

    def _has_changed(self) -> bool:
        return not all(
            torch.equal(_compute_checksum(parameter), self._checksums[key].to(parameter.device))
            for key, parameter in self._list_parameters()
        )

    def _update_checksums(self) -> None:
        self._checksums = {key: _compute_checksum(each) for key, each in self._list_parameters()}

    def _list_parameters(self) -> list[tuple[tuple[ExpertKey, str], torch.Tensor]]:
        """Returns the tensors that a layer uses, which pruning makes differ from parameters."""
        experts = self._experts._get_experts().items()
        return [((key, name), each) for key, weights in experts for name, each in weights.items()]

    def _record_step(self, optimizer: Any) -> None:
        ids = set(list_parameter_ids(optimizer)) if self._accepts_steps else set()
        for key, parameter in self._list_parameters() if ids else ():
            if id(parameter) in ids:
                self._checksums[key], self.has_stepped = _compute_checksum(parameter), True
