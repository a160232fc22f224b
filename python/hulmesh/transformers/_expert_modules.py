"""The PyTorch modules through which a model shows the experts of its process."""

import collections
import weakref
from collections.abc import Callable
from typing import Any, NoReturn

import torch

from hulmesh._arrays import reject_tangent
from hulmesh.errors import InvalidArgument
from hulmesh.transformers._expert_handles import HANDLE_ATTRIBUTES, ExpertHandle
from hulmesh.transformers._weights import ExpertWeights, is_sharded

_all_experts: "weakref.WeakSet[ExpertParameters]" = weakref.WeakSet()


def find_expert_ids() -> set[int]:
    """Returns the ids of the expert parameters of all models in this process."""
    return {id(each) for expert in list(_all_experts) for each in expert.parameters()}


def _reject_sharding(name: str) -> NoReturn:
    raise InvalidArgument(
        f"{name} belongs to an expert of this process alone, and cannot be sharded or removed; "
        "pass the parameters of get_expert_parameters() to FSDP as ignored ones"
    )


def _reject_earlier_graph(gradients: object) -> NoReturn:
    raise InvalidArgument(
        "this autograd graph has used an expert's parameter before the first training pass; call "
        "expert_parallelism.begin_training() first"
    )


class _FixedParameters(dict[str, Any]):
    """Rejects a replacement, which would not reach the served weights. A copy is unrestricted."""

    def __setitem__(self, name: str, value: Any) -> None:
        reject_tangent(value)
        current = self.get(name)
        # `functional_call` with the model's own `state_dict()` changes nothing.
        is_detached = isinstance(current, ExpertHandle) and current.is_same_view(value)
        if value is not current and not (is_detached and not value.requires_grad):
            raise InvalidArgument(
                f"{name} of an expert cannot be replaced; write its values within "
                "`with model.expert_parallelism.update_experts()` in all processes"
            )

    def update(self, *arguments: Any, **options: Any) -> None:
        for name, value in dict(*arguments, **options).items():
            self[name] = value

    def __reduce__(self) -> tuple[Any, ...]:
        return collections.OrderedDict, (), None, None, iter(self.items())


class ExpertParameters(torch.nn.ParameterDict):
    """The parameters of one expert: handles until `replace_handles`. `parameters()` lists them
    alphabetically, as saved optimizer states expect."""

    def __init__(self, handles: dict[str, torch.nn.Parameter]) -> None:
        super().__init__()
        self._keys = dict.fromkeys(handles)
        fixed = self.__dict__["_parameters"] = _FixedParameters(sorted(handles.items()))
        # A caller's `swap_tensors` would lose its write. It raises for a weakly referenced tensor.
        fixed.__dict__.update({name: weakref.ref(each) for name, each in handles.items()})
        for handle in handles.values():
            vars(handle)["_is_in_model"] = True
        _all_experts.add(self)

    def get_weights(self) -> dict[str, Any]:
        """Returns the parameters in the order of the original module."""
        return _FixedParameters({name: self._parameters[name] for name in self._keys})

    def replace_handles(self, weights: ExpertWeights) -> None:
        """Makes each handle an ordinary parameter with the tensor of `weights`. It keeps its
        identity, which optimizers hold, and its attributes, gradient and hooks."""
        self._parameters.__dict__.clear()
        for name, handle in self._parameters.items():
            if not isinstance(handle, ExpertHandle):
                continue
            parameter = torch.nn.Parameter(weights[name], handle.requires_grad)
            parameter.grad = handle.grad
            attributes = vars(handle).items()
            vars(parameter).update(
                (key, each) for key, each in attributes if key not in HANDLE_ATTRIBUTES
            )
            if handle.requires_grad and handle._use_count() > 1:  # An autograd graph may have it.
                node = torch.autograd.graph.get_gradient_edge(handle).node
                node.register_prehook(_reject_earlier_graph)
                del node  # It would count as a reference.
            try:
                torch.utils.swap_tensors(handle, parameter)
            except RuntimeError as error:
                raise InvalidArgument(
                    f"{handle!r} cannot become trainable while a view, an autograd graph or a weak "
                    "reference holds it; call expert_parallelism.begin_training() before those"
                ) from error
            for attribute in ("_backward_hooks", "_post_accumulate_grad_hooks"):
                if (hooks := getattr(handle, attribute)) is not None:
                    setattr(handle, attribute, hooks)  # Registers them with the new tensor.
        self.__dict__["_parameters"] = dict(self._parameters)

    def register_parameter(self, name: str, param: Any) -> None:
        """Receives assignments, as those of `load_state_dict(assign=True)`."""
        if isinstance(handle := self._parameters.get(name), ExpertHandle) and param is not None:
            handle.data = param
        else:
            super().register_parameter(name, param)

    def _apply(self, fn: Callable[[Any], Any], recurse: bool = True) -> Any:
        if not isinstance(self._parameters, _FixedParameters):
            return super()._apply(fn, recurse)
        raise InvalidArgument("one served expert cannot be converted; pass dtype= to parallelize")

    def __setattr__(self, name: str, value: Any) -> None:
        """FSDP sets or deletes attributes to shard them."""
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


class LayerExperts(torch.nn.ModuleDict):
    """A process's experts of one layer. While they are handles, `convert_experts(fn)` performs
    conversions such as `to`."""

    def __init__(self, convert_experts: Callable[[Callable[[Any], Any]], None]) -> None:
        super().__init__()
        self.convert_experts: Callable[[Callable[[Any], Any]], None] | None = convert_experts

    def __getstate__(self) -> dict[str, Any]:
        """A copy has ordinary parameters."""
        return super().__getstate__() | {"convert_experts": None}

    def _apply(self, fn: Callable[[Any], Any], recurse: bool = True) -> Any:
        if self.convert_experts is None or not recurse:
            return super()._apply(fn, recurse)
        self.convert_experts(fn)
        return self
