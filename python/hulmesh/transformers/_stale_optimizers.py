"""Finds an optimizer that lacks the experts that its process has got since its creation."""

import gc
import weakref
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import torch

from hulmesh._updates import collect_optimized_ids, find_optimizers, list_parameter_ids
from hulmesh.errors import Error

_Weights = dict[tuple[int, int], dict[str, Any]]  # By MoE layer and expert.


class _Move(NamedTuple):
    gained_keys: set[tuple[int, int]]
    had_experts: bool
    optimizers: weakref.WeakSet[Any]  # Those that existed at the switch.


class StaleOptimizerDetector:
    """One thread may call `record_move` while another calls `check_optimizers`."""

    def __init__(self, model: Any) -> None:
        self._model = model
        self._moves: list[_Move] = []

    def record_move(self, gained_keys: set[tuple[int, int]], had_experts: bool) -> None:
        if gained_keys and (optimizers := weakref.WeakSet(find_optimizers())):
            self._moves.append(_Move(gained_keys, had_experts, optimizers))

    def check_optimizers(self, weights: _Weights) -> None:
        """`weights` has the process's experts."""
        while self._moves:
            if self._find_omitted_key(self._moves[0], weights):
                gc.collect()
                if key := self._find_omitted_key(self._moves[0], weights):
                    raise Error(
                        f"expert {key[1]} of MoE layer {key[0]} has moved to a process after the "
                        "creation of its optimizer; delete the optimizer and create a new one"
                    )
            del self._moves[0]

    def _find_omitted_key(self, move: _Move, weights: _Weights) -> tuple[int, int] | None:
        # An optimizer that has none of the earlier experts is not meant for the gained ones.
        expert_parameters = (each for values in weights.values() for each in values.values())
        ids = set(map(id, expert_parameters if move.had_experts else self._model.parameters()))
        if all(ids.isdisjoint(list_parameter_ids(each)) for each in move.optimizers):
            return None
        optimized_ids = collect_optimized_ids()
        for key in sorted(move.gained_keys & weights.keys()):
            trainable_ids = {id(each) for each in weights[key].values() if each.requires_grad}
            if trainable_ids - optimized_ids:
                return key
        return None


def find_expert_optimizers(modules: Iterable[Any]) -> list[Any]:
    """Returns the optimizers with a parameter of `modules`, but no wrappers without step hooks."""
    ids = {id(each) for module in modules for each in module.parameters()}
    optimizers = [each for each in find_optimizers() if "_optimizer_step_pre_hooks" in vars(each)]
    return [each for each in optimizers if not ids.isdisjoint(list_parameter_ids(each))]


def guard_steps(optimizer: Any, get_weights: Callable[[], _Weights]) -> None:
    """`optimizer` has the original parameters, which `parallelize` has replaced. Its steps raise
    while an expert with a gradient is in no optimizer."""
    optimized_ids: set[int] = set()

    def check_step(optimizer: Any, *arguments: object) -> None:
        weights = list(get_weights().values())
        ids = {id(each) for values in weights for each in values.values() if each.grad is not None}
        if ids - optimized_ids:
            # After `gc.freeze`, the search of the heap omits `optimizer`.
            optimized_ids.update(list_parameter_ids(optimizer), collect_optimized_ids())
        if ids - optimized_ids:
            raise Error(
                "this optimizer was created before parallelize, and cannot update the experts; "
                "create a new one"
            )

    optimizer.register_step_pre_hook(torch.compiler.disable(check_step))
    # The gradients of a step's `closure` do not exist before that step.
    optimizer.register_step_post_hook(torch.compiler.disable(check_step))
