"""Detects an expert function that is random, as with dropout."""

from collections.abc import Callable
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode

# Of the outputs of two calls of an expert function. It allows for the order of a GPU's additions.
_MAX_RELATIVE_DIFFERENCE = 2**-7


class _RandomOperationDetector(TorchDispatchMode):
    """Sees the operations of the current thread only, with any generator."""

    has_random_operation = False

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), options: Any = None
    ) -> Any:
        self.has_random_operation |= torch.Tag.nondeterministic_seeded in function.tags
        return function(*arguments, **(options or {}))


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
    if not has_new_state and torch.equal(first, second):
        return False
    # Other threads use the default generators too, and the order of additions may vary.
    try:
        with _RandomOperationDetector() as detector:
            compute_outputs()
    except RuntimeError:  # A function that is compiled with `fullgraph` rejects the mode.
        return has_new_state
    return detector.has_random_operation
