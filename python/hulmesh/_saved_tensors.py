"""Lets PyTorch free an autograd graph from within `save_on_cpu` that gets no backward pass.

`save_on_cpu` saves a CPU output itself, so the output and its node refer to each other.
"""

import contextlib
import functools
from collections.abc import Iterator
from contextvars import ContextVar
from typing import Any

import torch
from torch.autograd.graph import save_on_cpu, saved_tensors_hooks

_is_detaching = ContextVar("is_detaching", default=False)


def _make_detaching_hooks(pack_hook: Any, unpack_hook: Any) -> Any:
    return saved_tensors_hooks(
        lambda tensor: pack_hook(tensor if tensor.is_leaf else tensor.detach()), unpack_hook
    )


@functools.cache
def _wrap_save_on_cpu() -> None:
    original_enter = save_on_cpu.__enter__

    def enter_hooks(hooks: Any) -> Any:
        if _is_detaching.get():
            return _make_detaching_hooks(hooks.pack_hook, hooks.unpack_hook).__enter__()
        return original_enter(hooks)

    save_on_cpu.__enter__ = enter_hooks


@contextlib.contextmanager
def detach_saved_tensors() -> Iterator[None]:
    """Affects the current thread's active hooks, and each `save_on_cpu` that it enters."""
    _wrap_save_on_cpu()
    # Old versions of PyTorch do not expose the active hooks.
    get_hooks = getattr(torch._C._autograd, "_top_saved_tensors_default_hooks", None)
    with contextlib.ExitStack() as stack:
        if get_hooks and (active_hooks := get_hooks(False)):
            stack.enter_context(_make_detaching_hooks(*active_hooks))
        stack.callback(_is_detaching.reset, _is_detaching.set(True))
        yield
