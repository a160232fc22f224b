"""Makes reentrant checkpoints non-reentrant, since they hide their part of an autograd graph."""

import contextlib
import functools
from collections.abc import Iterable, Iterator
from contextvars import ContextVar
from typing import Any

from torch.utils.checkpoint import CheckpointFunction, checkpoint

_is_converting = ContextVar("is_converting", default=False)


def has_reentrant_checkpoint(nodes: Iterable[Any]) -> bool:
    return any(getattr(node, "_forward_cls", None) is CheckpointFunction for node in nodes)


@functools.cache
def _wrap_checkpoint_function() -> None:
    original_apply = CheckpointFunction.apply.__func__

    def apply_checkpoint(cls: type, *arguments: Any, **options: Any) -> Any:
        if cls is not CheckpointFunction or not _is_converting.get():
            return original_apply(cls, *arguments, **options)
        function, keeps_state, *inputs = arguments
        return checkpoint(function, *inputs, use_reentrant=False, preserve_rng_state=keeps_state)

    CheckpointFunction.apply = classmethod(apply_checkpoint)


@contextlib.contextmanager
def convert_reentrant_checkpoints() -> Iterator[None]:
    """Affects the current thread only."""
    _wrap_checkpoint_function()
    token = _is_converting.set(True)
    try:
        yield
    finally:
        _is_converting.reset(token)
