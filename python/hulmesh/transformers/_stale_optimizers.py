"""Finds an optimizer that lacks the experts that its process has got since its creation."""

import gc
from collections.abc import Callable, Iterable
from typing import Any

import torch

from hulmesh.errors import Error


def list_parameter_ids(optimizer: Any) -> list[int]:
    groups = getattr(optimizer, "param_groups", ())  # Absent during its construction.
    return [id(each) for group in groups for each in group["params"]]


def _find_optimizers() -> list[Any]:
    """PyTorch has no list of its optimizers, and no hook for their construction."""
    classes = [torch.optim.Optimizer]
    for each_class in classes:
        classes += each_class.__subclasses__()
    # `gc.get_objects` would also reference other threads' unfinished tuples, which then raise.
    return [each for each in gc.get_referrers(*classes) if type(each) in classes]


def collect_optimized_ids() -> set[int]:
    """Returns the ids of all optimizers' parameters."""
    return {each for optimizer in _find_optimizers() for each in list_parameter_ids(optimizer)}


def find_parameter_optimizers(parameters: Iterable[Any]) -> list[Any]:
    """Returns the optimizers with one of `parameters`, but no wrappers without step hooks."""
    ids = set(map(id, parameters))
    optimizers = [each for each in _find_optimizers() if "_optimizer_step_pre_hooks" in vars(each)]
    return [each for each in optimizers if not ids.isdisjoint(list_parameter_ids(each))]


def guard_steps(optimizer: Any, get_weights: Callable[[], dict[Any, Any]], event: str) -> None:
    """`optimizer` was created before `event`, which has replaced parameters. Its steps raise while
    an expert with a gradient is in no optimizer."""
    optimized_ids: set[int] = set()

    def check_step(optimizer: Any, *arguments: object) -> None:
        weights = list(get_weights().values())
        ids = {id(each) for values in weights for each in values.values() if each.grad is not None}
        if ids - optimized_ids:
            # After `gc.freeze`, the search of the heap omits `optimizer`.
            optimized_ids.update(list_parameter_ids(optimizer), collect_optimized_ids())
        if ids - optimized_ids:
            raise Error(
                f"this optimizer was created before {event}, and cannot update the experts; "
                "create a new one"
            )

    optimizer.register_step_pre_hook(torch.compiler.disable(check_step))
    # The gradients of a step's `closure` do not exist before that step.
    optimizer.register_step_post_hook(torch.compiler.disable(check_step))
