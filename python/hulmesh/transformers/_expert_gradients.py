"""Gives the gradients of a process's experts the scale that a wrapper gives all others."""

import math
import weakref
from typing import Any, NamedTuple

import torch

from hulmesh.errors import InvalidArgument
from hulmesh.transformers._callers import find_trainer, list_calling_modules
from hulmesh.transformers._gradient_decisions import SharedDecisions

_all_models: "weakref.WeakSet[ExpertGradients]" = weakref.WeakSet()


def record_averaging_group(parameters: list[Any], group: Any) -> None:
    """A wrapper averages the gradients of `parameters` over the process group `group`."""
    ids = set(map(id, parameters))
    for each in list(_all_models):
        if not ids.isdisjoint(map(id, each.model.parameters())):
            each.averaged_ranks = torch.distributed.get_process_group_ranks(group)


def find_shared_expert_ids() -> set[int]:
    """Returns the ids of the trainable experts' parameters of all models with other processes."""
    return {
        id(parameter)
        for each in list(_all_models)
        if each._size > 1
        for module in each._modules
        for parameter in module.local_experts.parameters()
        if parameter.requires_grad
    }


class _AveragingGroup(NamedTuple):
    ranks: tuple[int, ...]  # Of a grid, only the row and the column of this process may be known.
    size: int


def _describe_grid(*axes: list[int]) -> _AveragingGroup:
    ranks = {rank for axis in axes for rank in axis}
    return _AveragingGroup(tuple(sorted(ranks)), math.prod(map(len, axes)))


def _list_fsdp_groups(module: Any) -> list[_AveragingGroup]:
    """Returns each group over which `module` averages gradients as a unit of FSDP."""
    from torch.distributed.fsdp import FullyShardedDataParallel

    if hasattr(type(module), "_get_fsdp_state"):
        state = module._get_fsdp_state()
        groups = getattr(state, "_fsdp_param_groups", None) or [state._fsdp_param_group]
        meshes = [each.mesh_info.mesh for each in groups if each is not None]
        return [_describe_grid(each.mesh.flatten().tolist()) for each in meshes]
    if not isinstance(module, FullyShardedDataParallel):
        return []
    # Hybrid sharding has both axes.
    groups = (module.process_group, getattr(module, "_inter_node_pg", None))
    axes = [each for each in groups if each is not None]
    return [_describe_grid(*map(torch.distributed.get_process_group_ranks, axes))]


class ExpertGradients:
    """A backward pass yields sums over the `size` processes of `group`, which may be None."""

    def __init__(self, model: Any, modules: list[Any], group: Any, size: int) -> None:
        self.model = model
        self.averages: bool | None = None  # The argument of `begin_training`.
        self.averaged_ranks: list[int] | None = None  # Those of DistributedDataParallel.
        self.divisor = 1  # Of the gradients that come through the layers.
        self.decisions = SharedDecisions(model, modules, group, size)
        self._modules = modules
        self._size = size
        _all_models.add(self)

    def prepare_pass(self) -> None:
        """Precedes the first MoE layer of a pass in which any process trains experts."""
        is_sharded = any(hasattr(each, "_is_fsdp_managed_module") for each in self.model.modules())
        ranks = self.averaged_ranks
        wrapper = torch.nn.parallel.DistributedDataParallel._get_active_ddp_module()
        is_wrapped = wrapper is not None and self.model in wrapper.modules()
        if ranks is None and is_wrapped and max(self._size, wrapper.process_group.size()) > 1:
            raise InvalidArgument(
                "DistributedDataParallel has wrapped the model with its original experts; call "
                "parallelize first"
            )
        groups = set() if ranks is None else {_describe_grid(ranks)}
        if is_sharded:
            modules = (*list_calling_modules(), *self.model.modules())
            groups.update(group for each in modules for group in _list_fsdp_groups(each))
            groups = groups or {_describe_grid(list(range(torch.distributed.get_world_size())))}
        trainer = find_trainer()
        for group in sorted(groups):
            self._check_wrapper(group, trainer is not None)
        if self._size == 1:
            return
        if is_sharded and trainer is not None and trainer.args.max_grad_norm:
            raise InvalidArgument(
                "with FSDP, Trainer's gradient norm omits the other processes' experts; give it "
                "max_grad_norm=0"
            )
        self.decisions.enable()
        averages = bool(groups) if self.averages is None else self.averages
        self.divisor = self._size if averages else 1

    def _check_wrapper(self, averaging: _AveragingGroup, has_trainer: bool) -> None:
        group, ranks = self.decisions.find_group(), list(averaging.ranks)
        if averaging.size != self._size or (
            group is not None
            and not set(ranks) <= set(torch.distributed.get_process_group_ranks(group))
        ):
            raise InvalidArgument(
                f"the model's wrapper averages gradients over ranks {ranks}, which are not the "
                f"{self._size} processes that share its experts, so copies of an expert would "
                "diverge; pass one group to parallelize and to the wrapper, or freeze the experts"
            )
        # A default would divide twice in a program that divides the gradients itself.
        if self._size > 1 and self.averages is None and not has_trainer:
            raise InvalidArgument(
                "the model's wrapper averages gradients, but those of the experts are sums; call "
                "expert_parallelism.begin_training(average_gradients=True), or pass False if the "
                f"program divides them by {self._size} or adds up the other gradients"
            )
