"""Keeps PyTorch's wrappers and PEFT from taking a process's experts for ordinary parameters.

The processes have different experts of equal shapes, which a wrapper would take for replicas or
shards of one tensor. The model no longer has the experts' original parameters, so whatever names
them would be ignored.
"""

import copy
import functools
import sys
import traceback
from collections.abc import Callable
from typing import Any

import torch
from torch._dynamo.eval_frame import skip_code
from torch.optim.optimizer import register_optimizer_step_pre_hook

from hulmesh.errors import InvalidArgument
from hulmesh.transformers._callers import is_state_saved_by_library
from hulmesh.transformers._expert_gradients import find_shared_expert_ids, record_averaging_group
from hulmesh.transformers._expert_modules import find_expert_ids
from hulmesh.transformers._stale_optimizers import list_parameter_ids


def _exclude_experts_from_replication(wrapper: Any, name: str, module: Any) -> None:
    """DistributedDataParallel gets its module before it broadcasts the parameters of rank 0."""
    if name != "module" or not isinstance(wrapper, torch.nn.parallel.DistributedDataParallel):
        return
    expert_ids = find_expert_ids()
    for full_name, parameter in module.named_parameters():
        if id(parameter) in expert_ids:
            # Its reducer puts a dot before the name of a parameter of `module` itself.
            wrapper.parameters_to_ignore.update((full_name, f".{full_name}"))
    parameters = [each for each in wrapper._module_parameters if id(each) not in expert_ids]
    if not any(each.requires_grad for each in parameters):
        raise InvalidArgument(
            "DistributedDataParallel is not needed, since only experts are trainable, and their "
            "gradients are already sums over all processes"
        )
    wrapper._module_parameters = parameters
    record_averaging_group(parameters, wrapper.process_group)


# The compiler fails on the hook's frame if `wrapper` is one of its own, unfinished modules. Unlike
# torch.compiler.disable, this does not split the graph of a function that creates modules.
skip_code(_exclude_experts_from_replication.__code__)
torch.nn.modules.module.register_module_module_registration_hook(_exclude_experts_from_replication)


def _reject_synchronizing_optimizer(optimizer: Any, *arguments: object) -> None:
    """Raises before a step that would broadcast or average the processes' different experts."""
    if (module := sys.modules.get("torch.distributed.optim")) is None:
        return
    # The step of PostLocalSGDOptimizer runs no hooks; only that of its inner optimizer does.
    averaging_code = module.PostLocalSGDOptimizer.step.__code__
    if isinstance(optimizer, module.ZeroRedundancyOptimizer):
        name = "ZeroRedundancyOptimizer"
    elif torch.compiler.is_compiling():  # The compiler cannot trace the call stack.
        return
    elif any(frame.f_code is averaging_code for frame, _ in traceback.walk_stack(None)):
        name = "PostLocalSGDOptimizer"
    else:
        return
    if not find_expert_ids().isdisjoint(list_parameter_ids(optimizer)):
        raise InvalidArgument(
            f"{name} would take the processes' different experts for replicas; pass the "
            "parameters of get_expert_parameters() to a separate, local optimizer"
        )


register_optimizer_step_pre_hook(_reject_synchronizing_optimizer)


def _guard_optimizer_state() -> None:
    """Wraps the method of the class, since a compiled step cannot register a hook, and a loaded
    optimizer has a state before its first step."""
    get_state = torch.optim.Optimizer.state_dict

    @functools.wraps(get_state)
    def check_and_get_state(optimizer: Any) -> Any:
        is_saved = not torch.compiler.is_compiling() and is_state_saved_by_library()
        if is_saved and not find_shared_expert_ids().isdisjoint(list_parameter_ids(optimizer)):
            raise InvalidArgument(
                "Trainer and Accelerate would restore rank 0's optimizer state for the experts of "
                "all processes; call torch.save(optimizer.state_dict(), f'optimizer-{rank}.pt') in "
                "each"
            )
        return get_state(optimizer)

    torch.optim.Optimizer.state_dict = check_and_get_state


_guard_optimizer_state()


def guard_conversion(model: Any, open_scope: Callable[[Callable[[Any], Any]], Any]) -> None:
    """Runs `model.to` within `open_scope(fn)`, which can raise before any parameter is rounded."""
    convert_model = model._apply

    def check_and_convert_model(fn: Callable[[Any], Any], recurse: bool = True) -> Any:
        with open_scope(fn):
            return convert_model(fn, recurse)

    model._apply = check_and_convert_model


def check_original_parameters(name: str, module: Any) -> None:
    """Raises if a removed parameter of the experts `module` is set, as by `functional_call`."""
    for parameter_name in module.expert_shapes:
        if getattr(module, parameter_name, None) is not None:
            raise InvalidArgument(
                f"{name}.{parameter_name} was assigned or passed to functional_call, but the "
                "experts are spread over the processes; set it before parallelize"
            )


def mark_merged_adapters(model: Any) -> dict[str, Any]:
    """Returns `merged_adapters` for `check_adapters`. A later adapter may have the same name and
    configuration object, so `model` gets copies of those configurations."""
    configs = getattr(model, "peft_config", {})
    copies = {
        adapter: copy.copy(config)
        for adapter, config in configs.items()
        if getattr(config, "target_parameters", None)
    }
    configs.update(copies)
    return copies


def check_adapters(model: Any, name: str, module: Any, merged_adapters: dict[str, Any]) -> None:
    """Raises if a PEFT adapter of `model` targets a parameter of the experts `module`."""
    for adapter, config in getattr(model, "peft_config", {}).items():
        if merged_adapters.get(adapter) is config:
            continue
        for target in getattr(config, "target_parameters", None) or ():
            if any(f".{name}.{each}".endswith(f".{target}") for each in module.expert_shapes):
                raise InvalidArgument(
                    f"adapter {adapter!r} targets {target}, but the experts are spread over the "
                    "processes; merge it before parallelize"
                )
