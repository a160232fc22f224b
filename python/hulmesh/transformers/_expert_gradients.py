"""Gives the gradients of a process's experts the scale that a wrapper gives all others."""

import functools
import weakref
from typing import Any

import torch
from torch.utils.hooks import unserializable_hook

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


def _list_fsdp_groups(module: Any) -> list[tuple[int, ...]]:
    """Returns the ranks of each group over which `module` averages gradients as a unit of FSDP."""
    from torch.distributed.fsdp import FullyShardedDataParallel

    if hasattr(type(module), "_get_fsdp_state"):
        state = module._get_fsdp_state()
        groups = getattr(state, "_fsdp_param_groups", None) or [state._fsdp_param_group]
        meshes = [each.mesh_info.mesh for each in groups if each is not None]
    elif not isinstance(module, FullyShardedDataParallel):
        return []
    elif getattr(module, "_inter_node_pg", None) is None:
        return [tuple(torch.distributed.get_process_group_ranks(module.process_group))]
    else:  # Hybrid sharding, of which only a mesh names all ranks.
        meshes = [] if module._device_mesh is None else [module._device_mesh]
    return [tuple(each.mesh.flatten().tolist()) for each in meshes]


class ExpertGradients:
    """A backward pass yields sums over the `size` processes of `group`, which may be None."""

    def __init__(self, model: Any, modules: list[Any], group: Any, size: int) -> None:
        self.model = model
        self.averages: bool | None = None  # The argument of `begin_training`.
        self.averaged_ranks: list[int] | None = None  # Those of DistributedDataParallel.
        self.decisions = SharedDecisions(model, modules, group, size)
        self._modules = modules
        self._size = size
        self._divisor = 1
        self._hook = unserializable_hook(functools.partial(ExpertGradients._scale_gradient, self))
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
        groups = set() if ranks is None else {tuple(ranks)}
        if is_sharded:
            modules = (*list_calling_modules(), *self.model.modules())
            groups.update(group for each in modules for group in _list_fsdp_groups(each))
            groups = groups or {tuple(range(torch.distributed.get_world_size()))}
        trainer = find_trainer()
        for group in sorted(groups):
            self._check_wrapper(list(group), trainer is not None)
        if self._size == 1:
            return
        if is_sharded and trainer is not None and trainer.args.max_grad_norm:
            raise InvalidArgument(
                "with FSDP, Trainer's gradient norm omits the other processes' experts; give it "
                "max_grad_norm=0"
            )
        self.decisions.enable()
        averages = bool(groups) if self.averages is None else self.averages
        self._divisor = self._size if averages else 1
        for module in self._modules if averages else ():
            for each in module.local_experts.parameters():
                if each.requires_grad and self._hook not in (each._backward_hooks or {}).values():
                    each.register_hook(self._hook)

    def _check_wrapper(self, ranks: list[int], has_trainer: bool) -> None:
        group = self.decisions.find_group()
        if len(ranks) != self._size or (
            group is not None
            and set(ranks) != set(torch.distributed.get_process_group_ranks(group))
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

    def _scale_gradient(self, gradient: torch.Tensor | None) -> torch.Tensor | None:
        return None if gradient is None else gradient / self._divisor
