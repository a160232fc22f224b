"""Detects an expert function that is random, as with dropout."""

import contextlib
import functools
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from hulmesh._random_gradients import RowFunction, has_random_gradient

# Of the results of two calls of an expert function. It allows for the order of a GPU's additions.
_MAX_RELATIVE_DIFFERENCE = 2**-7
# Of the gradients of two calls with unequal outputs. A rounding error can switch a ReLU's slope.
_MAX_GRADIENT_DIFFERENCE = 2**-4
# A seeded operation is deterministic if it has one of these arguments with the value 0 or False.
_ENABLING_ARGUMENTS = ("train", "training", "dropout", "dropout_p", "p")


class _RandomOperationDetector(TorchDispatchMode):
    """Sees the operations of the current thread only, with any generator."""

    supports_higher_order_operators = True

    def __init__(self, device: Any) -> None:
        super().__init__()
        self._device = device
        self.generator_states: list[torch.Tensor] = []  # Before each random operation.

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        """Keeps a compiled function compiled under this mode."""
        return True

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), options: Any = None
    ) -> Any:
        options = options or {}
        if isinstance(function, torch._ops.HigherOrderOperator):
            if function.name() in ("cond", "while_loop"):  # They accept any function.
                arguments = [
                    functools.partial(self._call_branch, each) if callable(each) else each
                    for each in arguments
                ]
        elif _is_random_operation(function, arguments, options):
            values = (*arguments, *options.values())
            states = [each.get_state() for each in values if isinstance(each, torch.Generator)]
            self.generator_states += states or _read_generator_states(self._device)
        return function(*arguments, **options)

    def _call_branch(self, branch: Any, *arguments: Any) -> Any:
        with self:
            return branch(*arguments)


def _is_random_operation(function: Any, arguments: Any, options: dict[str, Any]) -> bool:
    if torch.Tag.nondeterministic_seeded not in function.tags:
        return False
    values = {each.name: each.default_value for each in function._schema.arguments}
    values |= dict(zip(values, arguments, strict=False)) | options
    return all(
        value for value in map(values.get, _ENABLING_ARGUMENTS) if isinstance(value, int | float)
    )


def _read_generator_states(device: Any) -> list[torch.Tensor]:
    states = [torch.get_rng_state()]
    if device is not None and torch.cuda.is_initialized():
        states.append(torch.cuda.get_rng_state(device))
    return states


@torch.no_grad()
def is_random(
    function: RowFunction, rows: torch.Tensor, outputs: torch.Tensor, device: Any
) -> bool:
    """`outputs` are from an earlier call of `function(rows)`, which runs on the GPU `device`.

    The dropout of a small adapter changes its gradient, but hardly the outputs.
    """
    first, second = (each.double().nan_to_num(0, 0, 0) for each in (outputs, function(rows)))
    if (first - second).norm() > _MAX_RELATIVE_DIFFERENCE * first.norm():
        return True

    def record_generator_states() -> list[bytes]:
        with _RandomOperationDetector(device) as detector:
            function(rows)
        return [each.numpy().tobytes() for each in detector.generator_states]

    # Higher-order operators and `fullgraph` functions may reject the mode.
    with contextlib.suppress(Exception):
        used_states = record_generator_states()
        if used_states and used_states != record_generator_states():
            return True
    tolerance = _MAX_RELATIVE_DIFFERENCE if torch.equal(first, second) else _MAX_GRADIENT_DIFFERENCE
    return has_random_gradient(function, rows, outputs, tolerance)
