"""Makes gradient clipping and loss scaling decide from the gradients of all processes' experts.

A decision from one process's gradients would make the copies of the shared parameters diverge.
The values travel by `torch.distributed`, as the shared gradients do, so that no fault of the
cluster separates an iteration from its optimizer step. PyTorch has no hooks for these functions.
"""

import enum
import functools
import math
import sys
import weakref
from collections.abc import Callable
from typing import Any

import torch

from hulmesh.errors import InvalidArgument
from hulmesh.transformers._call_once import call_once
from hulmesh.transformers._callers import is_called_by_trainer
from hulmesh.transformers._weights import is_sharded

# An ordered set, so that all processes reduce in the same order.
_enabled: "weakref.WeakKeyDictionary[SharedDecisions, None]" = weakref.WeakKeyDictionary()
_NORM_HINT = "call torch.nn.utils.clip_grad_norm_(model.parameters(), max_norm) in all processes"


class _Purpose(enum.IntEnum):
    EXPERT_NORM = 1
    PARTIAL_EXPERT_NORM = 2
    TOTAL_NORM = 3
    OVERFLOW = 4


class SharedDecisions:
    """The processes of one model. `group` is None without a group at `parallelize`."""

    def __init__(self, model: Any, modules: list[Any], group: Any, size: int) -> None:
        self._model, self._modules, self._group, self._size = model, modules, group, size

    def enable(self) -> None:
        _wrap_functions()
        if (fsdp := sys.modules.get("torch.distributed.fsdp")) is not None:
            _wrap_fsdp_clipping(fsdp.FullyShardedDataParallel)
        _enabled[self] = None

    def disable(self) -> None:
        _enabled.pop(self, None)

    def find_group(self) -> Any:
        """Returns the process group of the model's processes, or None."""
        if not torch.distributed.is_initialized():
            return None
        group = torch.distributed.group.WORLD if self._group is None else self._group
        is_process_group = isinstance(group, torch.distributed.ProcessGroup)
        return group if is_process_group and group.size() == self._size else None

    def list_experts(self) -> list[Any]:
        return [each for module in self._modules for each in module.local_experts.parameters()]

    def has_experts(self, parameters: list[Any]) -> bool:
        ids = set(map(id, parameters))
        return any(each.requires_grad and id(each) in ids for each in self.list_experts())

    def has_parameter(self, parameters: list[Any]) -> bool:
        return not set(map(id, parameters)).isdisjoint(map(id, self._model.parameters()))

    def has_shared_parameter(self, parameters: list[Any]) -> bool:
        expert_ids = set(map(id, self.list_experts()))
        return self.has_parameter([each for each in parameters if id(each) not in expert_ids])

    def gather_values(self, purpose: _Purpose, value: float, parameters: list[Any]) -> list[float]:
        """Returns each process's `value`, which it has computed from `parameters`."""
        if (group := self.find_group()) is None:
            if self.has_experts(parameters):
                raise InvalidArgument(
                    "gradient clipping and GradScaler need the gradients of the other processes' "
                    "experts; initialize torch.distributed before parallelize"
                )
            return [value]
        rows = torch.zeros(self._size, 2, dtype=torch.float64, device=self._model.device)
        rows[group.rank()] = rows.new_tensor([purpose, value])
        torch.distributed.all_reduce(rows, group=group)
        purposes, values = rows.T.tolist()
        if set(purposes) != {purpose} or purpose == _Purpose.PARTIAL_EXPERT_NORM:
            raise InvalidArgument(
                "while experts are trained, all processes make the same calls of clip_grad_norm_ "
                "and GradScaler, and clip_grad_norm_ takes all of a process's experts or none"
            )
        return values


def _find_models(parameters: list[Any]) -> list[SharedDecisions]:
    """Returns the models whose processes all make a call with `parameters`. An empty list stands
    for the experts of a process that has none."""
    models = [each for each in list(_enabled) if not parameters or each.has_parameter(parameters)]
    if not models and not all(each.has_experts(each.list_experts()) for each in list(_enabled)):
        raise InvalidArgument(
            "this process trains no expert, so it cannot tell whether the others add theirs to "
            "these parameters; include a parameter of the parallelized model in all processes, "
            "or use torch.nn.utils.clip_grads_with_norm_ for an unrelated module"
        )
    return models


def _list_parameters(parameters: Any) -> list[Any]:
    return [parameters] if isinstance(parameters, torch.Tensor) else list(parameters)


def _compute_norms(parameters: list[Any], norm_type: float) -> list[float]:
    """Returns the norm of each gradient."""
    norms = [
        torch.linalg.vector_norm(
            each.grad, norm_type, dtype=torch.promote_types(each.grad.dtype, torch.float32)
        )
        for each in parameters
        if each.grad is not None
    ]
    return [(each.full_tensor() if is_sharded(each) else each).item() for each in norms]


def _combine_norms(norms: list[float], norm_type: float) -> float:
    values = torch.tensor(norms or [0], dtype=torch.float64, device="cpu")
    return torch.linalg.vector_norm(values, norm_type).item()


def _clip_by_total_norm(
    clip_locally: Callable[..., Any],
    parameters: Any,
    max_norm: float,
    norm_type: float = 2.0,
    error_if_nonfinite: bool = False,
    foreach: bool | None = None,
) -> Any:
    """Replaces `clip_grad_norm_`. With an infinite `max_norm`, a program only measures."""
    max_norm, norm_type = float(max_norm), float(norm_type)
    parameters = _list_parameters(parameters)
    is_local = math.isinf(max_norm) and not is_called_by_trainer("_get_grad_norm")
    if is_local or not (models := _find_models(parameters)):
        return clip_locally(parameters, max_norm, norm_type, error_if_nonfinite, foreach)
    if norm_type <= 0:
        raise InvalidArgument(f"norm_type={norm_type} must be positive while experts are trained")
    norms: list[float] = []
    shared = {id(each): each for each in parameters}
    for decisions in models:
        experts = [each for each in decisions.list_experts() if each.grad is not None]
        selected = [shared.pop(id(each)) for each in experts if id(each) in shared]
        is_partial = 0 < len(selected) < len(experts)
        purpose = _Purpose.PARTIAL_EXPERT_NORM if is_partial else _Purpose.EXPERT_NORM
        norm = _combine_norms(_compute_norms(selected, norm_type), norm_type)
        norms += decisions.gather_values(purpose, norm, parameters)
    norm = _combine_norms(norms + _compute_norms(list(shared.values()), norm_type), norm_type)
    if error_if_nonfinite and not math.isfinite(norm):
        raise RuntimeError(f"the total norm of the gradients is {norm}, so they cannot be clipped")
    if not (factor := max_norm / (norm + 1e-6)) >= 1:  # PyTorch's formula, which passes NaN on.
        for each in parameters:
            if each.grad is not None:
                each.grad.mul_(factor)
    return torch.tensor(norm, device=parameters[0].device if parameters else "cpu")


def _clip_by_given_norm(
    clip_locally: Callable[..., Any],
    parameters: Any,
    max_norm: float,
    total_norm: Any,
    foreach: bool | None = None,
) -> Any:
    """Replaces `clip_grads_with_norm_`."""
    parameters = _list_parameters(parameters)
    for decisions in list(_enabled):
        if math.isfinite(max_norm) and decisions.has_shared_parameter(parameters):
            norm = float(total_norm.full_tensor() if is_sharded(total_norm) else total_norm)
            norms = decisions.gather_values(_Purpose.TOTAL_NORM, norm, [])
            if len(set(map(repr, norms))) > 1:
                raise InvalidArgument(
                    f"total_norm differs between processes: {norms}; {_NORM_HINT}"
                )
    return clip_locally(parameters, max_norm, total_norm, foreach)


def _unscale_gradients(
    unscale_locally: Callable[..., Any], scaler: Any, optimizer: Any, *arguments: Any
) -> Any:
    """Replaces the method of GradScaler that returns a flag of overflow for each device."""
    parameters = [each for group in optimizer.param_groups for each in group["params"]]
    models = _find_models(parameters)
    flags = unscale_locally(scaler, optimizer, *arguments)
    if not models:
        return flags
    overflow = float(any(each.item() for each in flags.values()))
    for decisions in models:
        overflow = max(decisions.gather_values(_Purpose.OVERFLOW, overflow, parameters))
    flags = flags or {scaler._scale.device: torch.zeros_like(scaler._scale)}
    return {device: each.fill_(overflow) for device, each in flags.items()}


def _clip_sharded_model(
    clip_locally: Callable[..., Any], wrapper: Any, *arguments: Any, **options: Any
) -> Any:
    """Replaces `FullyShardedDataParallel.clip_grad_norm_`."""
    max_norm = arguments[0] if arguments else options["max_norm"]
    parameters = list(wrapper.parameters())
    if math.isfinite(max_norm) and any(each.has_shared_parameter(parameters) for each in _enabled):
        raise InvalidArgument(
            "FSDP's gradient norm omits the other processes' experts; reduce one norm over all "
            "processes, and pass it to torch.nn.utils.clip_grads_with_norm_"
        )
    return clip_locally(wrapper, *arguments, **options)


def _wrap_function(original: Callable[..., Any], replacement: Callable[..., Any]) -> Any:
    call_eagerly = torch.compiler.disable(replacement)

    @functools.wraps(original)
    def call_function(*arguments: Any, **options: Any) -> Any:
        if not _enabled:
            return original(*arguments, **options)
        return call_eagerly(original, *arguments, **options)

    return call_function


def _replace_body(function: Any, replacement: Callable[..., Any]) -> None:
    """Changes the callee of a decorated `function`, to which programs have bound their names."""
    (cell,) = (each for each in function.__closure__ if each.cell_contents is function.__wrapped__)
    cell.cell_contents = _wrap_function(function.__wrapped__, replacement)


@call_once
def _wrap_fsdp_clipping(wrapper_class: Any) -> None:
    _replace_body(wrapper_class.clip_grad_norm_, _clip_sharded_model)


@call_once
def _wrap_functions() -> None:
    _replace_body(torch.nn.utils.clip_grad_norm_, _clip_by_total_norm)
    if hasattr(torch.nn.utils, "clip_grads_with_norm_"):  # Since PyTorch 2.6.
        _replace_body(torch.nn.utils.clip_grads_with_norm_, _clip_by_given_norm)
    scaler_class: Any = torch.amp.GradScaler
    scaler_class._unscale_grads_ = _wrap_function(scaler_class._unscale_grads_, _unscale_gradients)
