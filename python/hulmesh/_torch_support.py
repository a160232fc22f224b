"""Behavior under PyTorch's compiler and autograd. Importing this module does not import PyTorch."""

import functools
import sys
from collections.abc import Callable, Iterable
from typing import Any, TypeVar, cast

_Function = TypeVar("_Function", bound=Callable[..., Any])
_eager_methods: list[Callable[..., Any]] = []
_imported_torch: Any = None


def run_eagerly(method: _Function) -> _Function:
    """A decorator that keeps `torch.compile` from tracing `method` and its callees."""

    @functools.wraps(method)
    def call_method(*arguments: Any, **options: Any) -> Any:
        # Importing the compiler takes a second, and only a program that uses it has done so.
        if "torch._dynamo" not in sys.modules:
            return method(*arguments, **options)
        return sys.modules["torch"].compiler.disable(_replace_methods)(method, arguments, options)

    _eager_methods.append(method)
    return cast(_Function, call_method)


def _replace_methods(method: Any, arguments: tuple[Any, ...], options: dict[str, Any]) -> Any:
    """Replaces the wrappers of `run_eagerly`, which the compiler traces, and calls `method`."""
    for each in _eager_methods:
        owner = getattr(sys.modules[each.__module__], each.__qualname__.partition(".")[0])
        setattr(owner, each.__name__, sys.modules["torch"].compiler.disable(each))
    _eager_methods.clear()
    return method(*arguments, **options)


def get_imported_torch() -> Any:
    """Returns the module `torch`, or None until its import has ended, in whichever thread."""
    global _imported_torch
    if _imported_torch is None:
        torch = sys.modules.get("torch")
        if not getattr(getattr(torch, "__spec__", None), "_initializing", False):
            _imported_torch = torch
    return _imported_torch


def is_recording_gradients() -> bool:
    torch = get_imported_torch()
    return torch is not None and torch.is_grad_enabled()


def is_checkpoint_error(error: BaseException) -> bool:
    return isinstance(
        error, getattr(sys.modules.get("torch.utils.checkpoint"), "CheckpointError", ())
    )


def is_tracing() -> bool:
    """Returns whether `torch.jit.trace` or `make_fx` is recording this thread's operations."""
    if (torch := get_imported_torch()) is None:
        return False
    proxy_key = torch._C._TorchDispatchModeKey.PROXY
    # `torch.jit.trace` records an autograd function, which disables forward-mode gradients, as a
    # call of its Python code. Inference mode disables them too.
    if torch.jit.is_tracing():
        return torch._C._is_fwd_grad_enabled() or torch.is_inference_mode_enabled()
    if torch._C._get_dispatch_mode(proxy_key) is not None:
        return True
    # All threads share the modes of `pre_dispatch=True`, but not its dispatch key.
    return (
        torch._C._dispatch_tls_is_dispatch_key_included(torch._C.DispatchKey.PreDispatch)
        and torch._ops._get_dispatch_mode_pre_dispatch(proxy_key) is not None
    )


def needs_gradient(values: Iterable[Any]) -> bool:
    """Returns whether autograd is recording for a tensor in the nested tuples `values`."""
    return is_recording_gradients() and any(
        needs_gradient(value)
        if isinstance(value, tuple | list)
        else getattr(value, "requires_grad", False)
        for value in values
    )
