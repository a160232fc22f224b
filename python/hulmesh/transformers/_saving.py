"""Saves and loads the state of a model of which a process has only some experts.

Transformers initializes absent tensors randomly, so a pretrained model's files either have all
experts under their original keys, or have empty tensors there, for which `from_pretrained` raises.
"""

import functools
import inspect
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import torch
import transformers

from hulmesh.errors import InvalidArgument
from hulmesh.transformers._call_once import call_once
from hulmesh.transformers._callers import (
    is_called_by_accelerate,
    is_called_by_trainer,
    is_state_saved_by_library,
    is_strict_load,
)
from hulmesh.transformers._expert_handles import ExpertHandle
from hulmesh.transformers._weights import find_experts_modules

_RANK_STATE_HINT = "call torch.save(model.state_dict(), f'rank-{rank}.pt') in each process"


class _SavingRules(NamedTuple):
    """The attribute `saving_rules` of an experts module."""

    source_paths: set[Path]
    has_peers: bool
    may_have_trained_experts: Callable[[], bool]  # In any process.


def _find_guarded_modules(model: Any, prefix: str = "") -> dict[str, Any]:
    """Returns the parallelized experts modules by the prefix of their keys."""
    return {
        prefix + (name and f"{name}."): module
        for name, module in find_experts_modules(model).items()
        if hasattr(module, "saving_rules")
    }


def _is_expert_key(key: str) -> bool:
    return ".local_experts." in f".{key}"


def _reject_partial_save(module: Any) -> None:
    rules = module.saving_rules
    if rules.has_peers and rules.may_have_trained_experts():
        raise InvalidArgument(
            "Trainer and Accelerate would omit the other processes' trainable experts, or updated "
            f"ones; give Trainer save_strategy='no', and {_RANK_STATE_HINT}"
        )


def _check_state_dict_caller(module: Any, *_: object) -> None:
    if not torch.compiler.is_compiling() and is_state_saved_by_library():
        _reject_partial_save(module)
        if is_called_by_accelerate("save_model"):
            raise InvalidArgument(
                "from_pretrained would initialize the experts randomly for the files of "
                f"Accelerator.save_model; use save_pretrained, or {_RANK_STATE_HINT}"
            )


def _stack_experts(module: Any, prefix: str, state: Mapping[str, Any]) -> dict[str, Any] | None:
    """Returns the original tensors of `module`, or None unless `state` has all of its experts."""
    tensors = {}
    for name, shape in module.expert_shapes.items():
        keys = [f"{prefix}local_experts.{expert}.{name}" for expert in range(shape[0])]
        if any(key not in state for key in keys):
            return None
        tensors[prefix + name] = torch.stack([state[key].detach().cpu() for key in keys])
    return tensors


def _convert_saved_state(model: Any, modules: dict[str, Any], arguments: dict[str, Any]) -> None:
    """Gives the experts their original keys in the `arguments` of `save_pretrained`, or raises."""
    directory, state = arguments["save_directory"], arguments.get("state_dict")
    if any(Path(directory).resolve() in m.saving_rules.source_paths for m in modules.values()):
        raise InvalidArgument(
            f"save_directory={directory} has the checkpoint of this parallelized model, whose "
            "experts save_pretrained would delete"
        )
    # A caller that has removed this process's experts from `state_dict` saves them itself.
    has_removed_experts = (
        state is not None
        and not any(map(_is_expert_key, state))
        and any(len(each.local_experts) > 0 for each in modules.values())
    )
    state = model.state_dict() if state is None else state
    saved = {key: each for key, each in state.items() if not _is_expert_key(key)}
    # Trainer converts no keys when it resumes.
    keeps_keys = is_called_by_trainer("_save_checkpoint")
    for prefix, module in modules.items():
        if all(prefix + name in state for name in module.expert_shapes):
            continue  # The caller has gathered them.
        tensors = None if module.saving_rules.has_peers else _stack_experts(module, prefix, state)
        if tensors is None:
            if not has_removed_experts and not is_called_by_trainer():
                raise InvalidArgument(
                    "save_pretrained would write no experts of other processes, and "
                    f"from_pretrained would initialize those randomly; {_RANK_STATE_HINT}"
                )
            if not has_removed_experts:
                _reject_partial_save(module)
            shapes, keeps_keys = module.expert_shapes.items(), True
            tensors = {prefix + name: torch.empty(shape[0], 0) for name, shape in shapes}
        saved |= tensors
    arguments["state_dict"] = saved
    if keeps_keys:
        arguments["save_original_format"] = False


@call_once
def _wrap_save_pretrained() -> None:
    """Wraps the method of the class, which also saves the models within and around a model."""
    save_model = transformers.PreTrainedModel.save_pretrained

    @functools.wraps(save_model)
    def convert_and_save_model(model: Any, *arguments: Any, **options: Any) -> Any:
        modules = _find_guarded_modules(model)
        if not modules or getattr(model, "_hf_peft_config_loaded", False):  # Only the adapter.
            return save_model(model, *arguments, **options)
        call = inspect.signature(save_model).bind(model, *arguments, **options)
        _convert_saved_state(model, modules, call.arguments)
        return save_model(*call.args, **call.kwargs)

    transformers.PreTrainedModel.save_pretrained = convert_and_save_model


def guard_saving(
    model: Any,
    source_directories: Iterable[Path],
    has_peers: bool,
    may_have_trained_experts: Callable[[], bool],
) -> None:
    """Makes `save_pretrained`, Trainer and Accelerate raise where they would lose experts."""
    source_paths = {each.resolve() for each in source_directories if each.is_dir()}
    for module in find_experts_modules(model).values():
        module.saving_rules = _SavingRules(source_paths, has_peers, may_have_trained_experts)
        module.register_state_dict_pre_hook(_check_state_dict_caller)
    _wrap_save_pretrained()


def _split_saved_experts(module: Any, state_dict: dict[str, Any], prefix: str) -> None:
    """The inverse of `_convert_saved_state`, for the experts `module`."""
    for name, shape in module.expert_shapes.items():
        saved_shape = getattr(state_dict.get(prefix + name), "shape", None)
        if saved_shape == (shape[0], 0):
            del state_dict[prefix + name]
        elif saved_shape == shape and is_called_by_trainer():
            tensor = state_dict.pop(prefix + name)
            for expert in module.local_experts:
                state_dict[f"{prefix}local_experts.{expert}.{name}"] = tensor[int(expert)]


def _check_state_dict(module: Any, state_dict: dict[str, Any], prefix: str, *_: object) -> None:
    """A hook of `load_state_dict`, which with `strict=False` ignores the keys that this rejects."""
    modules = _find_guarded_modules(module, prefix)
    for experts_prefix, experts_module in modules.items():
        _split_saved_experts(experts_module, state_dict, experts_prefix)
    known_keys = {name for name, _ in module.named_buffers(prefix.removesuffix("."))}
    for key in state_dict:
        if key.startswith(tuple(modules)) and not _is_expert_key(key) and key not in known_keys:
            raise InvalidArgument(
                f"{key} cannot be loaded, since the experts are spread over the processes; load "
                "it, and merge an adapter, before parallelize"
            )
    for experts_prefix, experts_module in modules.items():
        _check_expert_keys(experts_module, state_dict, experts_prefix)


def _check_expert_keys(module: Any, state_dict: Mapping[str, Any], prefix: str) -> None:
    """Raises if Trainer loads another process's experts in place of trainable local ones."""
    parameters = dict(module.local_experts.named_parameters(f"{prefix}local_experts"))
    keys = {key for key in state_dict if key.startswith(f"{prefix}local_experts.")}
    other_keys = keys - parameters.keys()
    missing_keys = {key for key, each in parameters.items() if each.requires_grad} - keys
    if other_keys and missing_keys and is_called_by_trainer():
        raise InvalidArgument(
            f"the state has {min(other_keys)}, but not {min(missing_keys)} of this process; load "
            "the state that this rank has saved with the same placement"
        )


def guard_loading(model: Any, update_experts: Callable[[], Any]) -> None:
    """Makes `load_state_dict` of `model`, or of a wrapper, an update if it is given experts."""

    def load_experts(
        module: Any, state_dict: dict[str, Any], prefix: str, metadata: dict[str, Any], *_: object
    ) -> None:
        if not any(key.startswith(prefix) and ".local_experts." in key for key in state_dict):
            return
        is_strict = is_strict_load()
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
