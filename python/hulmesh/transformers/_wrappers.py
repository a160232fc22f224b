"""Keeps PyTorch's wrappers and PEFT from taking a process's experts for ordinary parameters.

The processes have different experts of equal shapes, which a wrapper would take for replicas or
shards of one tensor. The model no longer has the experts' original parameters, so whatever names
them would be ignored.
"""

import copy
import functools
import inspect
import sys
import traceback
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any

import torch
from torch._dynamo.eval_frame import skip_code
from torch.optim.optimizer import register_optimizer_step_pre_hook

from hulmesh.errors import InvalidArgument
from hulmesh.transformers._expert_handles import ExpertHandle
from hulmesh.transformers._expert_modules import find_expert_ids
from hulmesh.transformers._stale_optimizers import list_parameter_ids
from hulmesh.transformers._weights import find_experts_modules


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


def _check_state_dict(module: Any, state_dict: Mapping[str, Any], prefix: str, *_: object) -> None:
    """A hook of `load_state_dict`, which with `strict=False` ignores the keys that this rejects."""
    prefixes = tuple(prefix + (name and f"{name}.") for name in find_experts_modules(module))
    known_keys = {name for name, _ in module.named_buffers(prefix.removesuffix("."))}
    for key in state_dict:
        if (
            key.startswith(prefixes)
            and ".local_experts." not in f".{key}"
            and key not in known_keys
        ):
            raise InvalidArgument(
                f"{key} cannot be loaded, since the experts are spread over the processes; load "
                "it, and merge an adapter, before parallelize"
            )
    for name, experts_module in find_experts_modules(module).items():
        _check_expert_keys(experts_module, state_dict, prefix + (name and f"{name}."))


def _is_called_by_trainer() -> bool:
    """Unlike other callers, Transformers' Trainer takes the state of rank 0 for the whole model."""
    frames = traceback.walk_stack(sys._getframe())
    return any(frame.f_globals.get("__name__") == "transformers.trainer" for frame, _ in frames)


def find_trainer_step() -> int | None:
    """Returns the count of optimizer steps of the Trainer that is the caller, if there is one."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        is_trainer = frame.f_globals.get("__name__") == "transformers.trainer"
        if is_trainer and hasattr(trainer := frame.f_locals.get("self"), "state"):
            return trainer.state.global_step
    return None


def _check_expert_keys(module: Any, state_dict: Mapping[str, Any], prefix: str) -> None:
    """Raises if Trainer loads another process's experts in place of trainable local ones."""
    parameters = dict(module.local_experts.named_parameters(f"{prefix}local_experts"))
    keys = {key for key in state_dict if key.startswith(f"{prefix}local_experts.")}
    other_keys = keys - parameters.keys()
    missing_keys = {key for key, each in parameters.items() if each.requires_grad} - keys
    if other_keys and missing_keys and _is_called_by_trainer():
        raise InvalidArgument(
            f"the state has {min(other_keys)}, but not {min(missing_keys)} of this process; load "
            "the state that this rank has saved with the same placement"
        )


def _has_removed_experts(model: Any, state_dict: Mapping[str, Any] | None) -> bool:
    """A caller that has removed the experts of `model` from `state_dict` saves them itself."""
    if state_dict is None or any(".local_experts." in key for key in state_dict):
        return False
    return any(len(module.local_experts) > 0 for module in find_experts_modules(model).values())


def guard_saving(
    model: Any, source_directories: Iterable[Path], omits_trained_experts: Callable[[], bool]
) -> None:
    """Makes `model.save_pretrained`, which writes no other process's experts, raise if that would
    lose them."""
    save_model = model.save_pretrained
    protected_paths = {each.resolve() for each in source_directories if each.is_dir()}

    @functools.wraps(save_model)
    def check_and_save_model(*arguments: Any, **options: Any) -> Any:
        if getattr(model, "_hf_peft_config_loaded", False):  # It writes only the adapter.
            return save_model(*arguments, **options)
        call = inspect.signature(save_model).bind(*arguments, **options)
        directory, state_dict = call.arguments["save_directory"], call.arguments.get("state_dict")
        if Path(directory).resolve() in protected_paths:
            raise InvalidArgument(
                f"save_directory={directory} has the checkpoint of this parallelized model, whose "
                "experts save_pretrained would delete"
            )
        if (
            _is_called_by_trainer()
            and not _has_removed_experts(model, state_dict)
            and omits_trained_experts()
        ):
            raise InvalidArgument(
                "Trainer would omit the other processes' trainable experts; give it "
                "save_strategy='no', and save get_expert_parameters() in each process"
            )
        entries = (model.state_dict() if state_dict is None else state_dict).items()
        call.arguments["state_dict"] = {
            key: each.copy_values() if isinstance(each, ExpertHandle) else each
            for key, each in entries
        }
        return save_model(*call.args, **call.kwargs)

    model.save_pretrained = check_and_save_model


def _is_strict_load() -> bool:
    """PyTorch passes `strict=True` to every hook, and reports missing keys after the last."""
    code = torch.nn.Module.load_state_dict.__code__
    frames = traceback.walk_stack(sys._getframe())
    return next((frame.f_locals["strict"] for frame, _ in frames if frame.f_code is code), False)


def guard_loading(model: Any, update_experts: Callable[[], Any]) -> None:
    """Makes `load_state_dict` of `model`, or of a wrapper, an update if it is given experts."""

    def load_experts(
        module: Any, state_dict: dict[str, Any], prefix: str, metadata: dict[str, Any], *_: object
    ) -> None:
        if not any(key.startswith(prefix) and ".local_experts." in key for key in state_dict):
            return
        is_strict = _is_strict_load()
        with update_experts():
            for key, handle in module.named_parameters(prefix.removesuffix(".")):
                value = state_dict.get(key)
                if isinstance(handle, ExpertHandle) and value is None and is_strict:
                    raise InvalidArgument(
                        f"the state lacks {key} of this process; load the state that this rank "
                        "has saved with the same placement"
                    )
                if not isinstance(handle, ExpertHandle) or not isinstance(value, torch.Tensor):
                    continue
                if metadata.get("assign_to_params_buffers") or value.shape != handle.shape:
                    handle.data = value  # Rejects another shape or dtype.
                else:
                    handle.detach().copy_(value.detach())
                state_dict[key] = handle  # PyTorch's copy of the dictionary. Its load is a no-op.

    for module in (model, *find_experts_modules(model).values()):
        module.register_load_state_dict_pre_hook(_check_state_dict)
    model.register_load_state_dict_pre_hook(load_experts)


def guard_conversion(model: Any, check_conversion: Callable[[Callable[[Any], Any]], None]) -> None:
    """Makes `model.to` raise before it has rounded any parameter, if the experts reject it."""
    convert_model = model._apply

    def check_and_convert_model(fn: Callable[[Any], Any], recurse: bool = True) -> Any:
        check_conversion(fn)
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
