"""Behavior under PyTorch's compiler and autograd. Importing this module does not import PyTorch."""

import functools
import sys
from collections.abc import Callable, Iterable
from typing import Any, TypeVar, cast

from hulmesh._arrays import Array, is_tensor
from hulmesh.errors import Error

_Function = TypeVar("_Function", bound=Callable[..., Any])
_eager_methods: list[Callable[..., Any]] = []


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


def select_gradient_inputs(values: Iterable[Any]) -> list[Array]:
    """Returns the tensors in the nested tuples `values` for which autograd is recording."""
    torch = sys.modules.get("torch")
    if torch is None or not torch.is_grad_enabled():
        return []
    inputs = []
    for value in values:
        if isinstance(value, tuple | list):
            inputs += select_gradient_inputs(value)
        elif is_tensor(value) and value.requires_grad:
            inputs.append(value)
    return inputs


@functools.cache
def _define_backward_error() -> Any:
    import torch

    class BackwardError(torch.autograd.Function):
        @staticmethod
        def forward(context: Any, outputs: list[Array], *inputs: Array) -> Array:
            return outputs[0].detach()

        @staticmethod
        def backward(context: Any, gradient: Array) -> None:
            raise Error(
                "backward reached the output of a Hulmesh call, which has no gradient; detach "
                "its inputs or call it under torch.no_grad()"
            )

    return BackwardError


def attach_backward_error(output: Any, inputs: list[Array]) -> Any:
    """Returns `output`, a tensor or a tuple of them, such that `backward` through it raises."""
    if not inputs:
        return output
    if isinstance(output, tuple):
        return tuple(attach_backward_error(part, inputs) for part in output)
    if not is_tensor(output) or not output.is_floating_point():
        return output
    import torch

    with torch.enable_grad():  # The mode at the call counts, not that at the use of its result.
        return _define_backward_error().apply([output], *inputs)
