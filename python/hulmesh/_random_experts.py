"""Detects an expert function that is random, as with dropout."""

from collections.abc import Callable
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode

# Of the outputs of two calls of an expert function. It allows for the order of a GPU's additions.
_MAX_RELATIVE_DIFFERENCE = 2**-7


class _RandomOperationDetector(TorchDispatchMode):
    """Sees the operations of the current thread only, with any generator."""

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
        if torch.Tag.nondeterministic_seeded in function.tags:
            values = (*arguments, *options.values())
            states = [each.get_state() for each in values if isinstance(each, torch.Generator)]
            self.generator_states += states or _read_generator_states(self._device)
        return function(*arguments, **options)


def _read_generator_states(device: Any) -> list[torch.Tensor]:
    states = [torch.get_rng_state()]
    if device is not None and torch.cuda.is_initialized():
        states.append(torch.cuda.get_rng_state(device))
    return states


@torch.no_grad()
def is_random(
    compute_outputs: Callable[[], torch.Tensor], outputs: torch.Tensor, device: Any
) -> bool:
    """`outputs` are from an earlier call of `compute_outputs`, which runs on the GPU `device`.

    The dropout of a small adapter changes its gradient, but hardly the outputs.
    """
    states = _read_generator_states(device)
    first, second = (each.double().nan_to_num(0, 0, 0) for each in (outputs, compute_outputs()))
    if (first - second).norm() > _MAX_RELATIVE_DIFFERENCE * first.norm():
        return True
    has_new_state = not all(map(torch.equal, states, _read_generator_states(device)))

    def record_generator_states() -> list[bytes]:
        with _RandomOperationDetector(device) as detector:
            compute_outputs()
        return [each.numpy().tobytes() for each in detector.generator_states]

    # Other threads use the default generators too, and the function may have its own.
    try:
        used_states = record_generator_states()
        return bool(used_states) and used_states != record_generator_states()
    except RuntimeError:  # Higher-order operators and `fullgraph` functions may reject the mode.
        return has_new_state
