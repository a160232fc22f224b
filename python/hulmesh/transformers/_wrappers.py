"""Keeps PyTorch's wrappers and PEFT from taking a process's experts for ordinary parameters.

The processes have different experts of equal shapes, which a wrapper would take for replicas or
shards of one tensor. The model no longer has the experts' original parameters, so whatever names
them would be ignored.
"""

import collections
import copy
import functools
import inspect
import itertools
import sys
import traceback
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NoReturn

import torch
from torch._dynamo.eval_frame import skip_code
from torch.optim.optimizer import register_optimizer_step_pre_hook

from hulmesh._updates import list_parameter_ids
from hulmesh.errors import InvalidArgument
from hulmesh.transformers._weights import find_experts_modules, is_sharded


def _reject_sharding(name: str) -> NoReturn:
    raise InvalidArgument(
        f"{name} belongs to an expert of this process alone, and cannot be sharded or removed; "
        "pass the parameters of get_expert_parameters() to FSDP as ignored ones"
    )


class _SortedParameters(collections.UserDict[str, Any]):
    """Iterates alphabetically, as saved optimizer states expect. `data` has the insertion order.
    `on_access` precedes each read or assignment of a parameter, except through `data`."""

    on_access: Callable[[], None] | None = None

    def __getitem__(self, name: str) -> Any:
        self._report_access()
        return self.data[name]

    def __setitem__(self, name: str, value: Any) -> None:
        self._report_access()
        self.data[name] = value

    def __getstate__(self) -> dict[str, Any]:
        """Omits `on_access`. A pickled tensor can share its memory with another process."""
        self._report_access()
        return {"data": self.data}

    @torch.compiler.assume_constant_result  # The compiler calls it once, and does not trace it.
    def _report_access(self) -> None:
        if self.on_access is not None:
            self.on_access()

    def __iter__(self) -> Iterator[str]:
        return iter(sorted(self.data))


class ExpertParameters(torch.nn.ParameterDict):
    """The parameters of one expert. FSDP sets or deletes attributes to shard them."""

    def __init__(self) -> None:
        super().__init__()
        self.__dict__["_parameters"] = _SortedParameters()
        _all_experts.add(self)

    def get_weights(self) -> dict[str, Any]:
        """Returns the dictionary that stores the parameters, in insertion order."""
        return self.__dict__["_parameters"].data

    def set_access_callback(self, on_access: Callable[[], None]) -> None:
        """`on_access` precedes each access to the parameters, except through `get_weights`."""
        self.__dict__["_parameters"].on_access = on_access

    def __setattr__(self, name: str, value: Any) -> None:
        if is_sharded(value):
            _reject_sharding(name)
        super().__setattr__(name, value)

    def __delattr__(self, name: str) -> None:
        if name in self._parameters:
            _reject_sharding(name)
        super().__delattr__(name)

    def set_deepspeed_parallelism(self, *arguments: object, **options: object) -> NoReturn:
        """DeepSpeed calls this for each module before it broadcasts the parameters of rank 0."""
        raise InvalidArgument("DeepSpeed would take the processes' different experts for replicas")


class _ObservedParameters(dict[str, Any]):
    """PyTorch calls `items` for a module's own parameters before it lists those of its children."""

    def __init__(self, on_traversal: Callable[[], None] = lambda: None) -> None:
        super().__init__()
        self._on_traversal = on_traversal
        self.traversal_count = 0

    def __reduce__(self) -> tuple[Any, ...]:
        """Omits `on_traversal`, since no placement changes a copy."""
        return type(self), (), None, None, iter(super().items())

    def report_traversal(self) -> None:
        if not torch.compiler.is_compiling():
            self._on_traversal()
            self.traversal_count += 1

    def items(self) -> Any:
        self.report_traversal()
        return super().items()


class LayerExperts(torch.nn.ModuleDict):
    """A process's experts of one layer. A traversal of their parameters or modules first calls
    `on_traversal`. `hidden_experts` are no submodules, but follow conversions such as `to`. So do
    `dtypes`, by parameter name, which outlast the experts."""

    _parameters: _ObservedParameters

    def __init__(self, on_traversal: Callable[[], None]) -> None:
        super().__init__()
        self.__dict__["_parameters"] = _ObservedParameters(on_traversal)
        self.hidden_experts: list[ExpertParameters] = []
        self.dtypes: dict[str, torch.dtype] = {}

    def update_dtypes(self) -> None:
        for expert in itertools.islice(self.values(), 1):
            assert isinstance(expert, ExpertParameters)
            self.dtypes = {name: each.dtype for name, each in expert.get_weights().items()}

    def named_modules(self, *arguments: Any, **options: Any) -> Iterator[Any]:
        modules = super().named_modules(*arguments, **options)
        traversal_count = self._parameters.traversal_count
        yield from itertools.islice(modules, 1)
        # `named_parameters` has reported its traversal when it got this module.
        if self._parameters.traversal_count == traversal_count:
            self._parameters.report_traversal()
        yield from modules

    def apply(self, fn: Callable[[torch.nn.Module], None]) -> Any:
        self._parameters.report_traversal()
        return super().apply(fn)

    def _apply(self, fn: Callable[[Any], Any], recurse: bool = True) -> Any:
        # The base class would report a second traversal of this layer.
        self._parameters.report_traversal()
        for expert in [*self.hidden_experts, *self.children()] if recurse else ():
            expert._apply(fn)
        for name, dtype in self.dtypes.items() if recurse else ():
            self.dtypes[name] = fn(torch.empty(0, dtype=dtype, device="cpu")).dtype
        return self

    def _replicate_for_data_parallel(self) -> Any:
        replica = super()._replicate_for_data_parallel()
        replica._parameters = _ObservedParameters()  # The base class assigns a plain dictionary.
        return replica


_all_experts: weakref.WeakSet[ExpertParameters] = weakref.WeakSet()


def _find_expert_ids() -> set[int]:
    return {id(each) for expert in list(_all_experts) for each in expert.get_weights().values()}


def _exclude_experts_from_replication(wrapper: Any, name: str, module: Any) -> None:
    """DistributedDataParallel gets its module before it broadcasts the parameters of rank 0."""
    if name != "module" or not isinstance(wrapper, torch.nn.parallel.DistributedDataParallel):
        return
    expert_ids = _find_expert_ids()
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
    if not _find_expert_ids().isdisjoint(list_parameter_ids(optimizer)):
        raise InvalidArgument(
            f"{name} would take the processes' different experts for replicas; pass the "
            "parameters of get_expert_parameters() to a separate, local optimizer"
        )


register_optimizer_step_pre_hook(_reject_synchronizing_optimizer)


def check_state_dict(module: Any, state_dict: Mapping[str, Any], prefix: str, *_: object) -> None:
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
        values = inspect.signature(save_model).bind(*arguments, **options).arguments
        directory, state_dict = values["save_directory"], values.get("state_dict")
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
        return save_model(*arguments, **options)

    model.save_pretrained = check_and_save_model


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
