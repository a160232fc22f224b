"""Tensors without storage that stand for served expert weights, of which no caller gets an alias.

PyTorch has no read-only tensors, and a write to a copy would be lost without an error.
"""

import dataclasses
from typing import Any, NoReturn, Self

import torch
from torch.utils._pytree import tree_leaves, tree_map, tree_map_only

from hulmesh.errors import InvalidArgument
from hulmesh.transformers._weights import (
    ExpertKey,
    ExpertWeights,
    copy_weights,
    format_key,
    has_equal_bits,
)

# These reach a tensor's memory without an operator.
_ALIASING_METHODS = {
    getattr(torch.Tensor, name, None)
    for name in (
        *("__array__", "__dlpack__", "_typed_storage", "apply_", "const_data_ptr", "data_ptr"),
        *("map2_", "map_", "numpy", "share_memory_", "storage", "untyped_storage"),
    )
}
# These take only a dtype and a backend from their tensor, without an operator.
_FACTORY_METHODS = {torch.Tensor.new, torch.Tensor.new_tensor}
_COPY_OPERATORS = (torch.ops.aten.clone.default, torch.ops.aten._to_copy.default)
HANDLE_ATTRIBUTES = ("_source", "_is_in_model")


@dataclasses.dataclass
class _Binding:
    """The views of a parameter follow the store until they get a `tensor` of their own."""

    tensor: torch.Tensor | None = None
    is_replaced: bool = False  # A write would not reach the parameter.


class ExpertStore:
    """`served` has the experts of a process. Its tensors are never written, only replaced.

    `staged` has the written experts while an update is open. Once `is_private` is set, no worker
    reads `served`, and the handles access it directly.
    """

    def __init__(self) -> None:
        self.served: dict[ExpertKey, ExpertWeights] = {}
        self.staged: dict[ExpertKey, ExpertWeights] | None = None
        self.is_private = False
        self._bindings: dict[tuple[ExpertKey, str], _Binding] = {}

    def get_binding(self, key: ExpertKey, name: str) -> _Binding:
        return self._bindings.setdefault((key, name), _Binding())

    def release_views(
        self, key: ExpertKey, name: str, tensor: torch.Tensor, is_replaced: bool
    ) -> None:
        """Makes all existing handles of a parameter views of `tensor`."""
        binding = self._bindings.pop((key, name), _Binding())
        binding.tensor, binding.is_replaced = tensor, is_replaced

    def get_tensor(self, key: ExpertKey, name: str, is_write: bool) -> torch.Tensor:
        staged, weights = self.staged, self.served.get(key)
        if weights is None:
            raise InvalidArgument(f"{format_key(key)} has moved to another process")
        if self.is_private:
            return weights[name].detach()
        if staged is None:
            if is_write:
                _reject_write(key, name)
            return weights[name]
        if is_write and key not in staged:
            staged.setdefault(key, copy_weights(weights))  # Another thread may have been first.
        return staged.get(key, weights)[name]


def _reject_write(key: ExpertKey, name: str) -> NoReturn:
    raise InvalidArgument(
        f"{name} of {format_key(key)} is being served; write it within "
        "`with model.expert_parallelism.update_experts()` in all processes, or after "
        "begin_training()"
    )


class ExpertHandle(torch.Tensor):
    """A read returns a copy, a view returns another handle, and a write needs an open update."""

    _source: "_Source"
    _is_in_model = False  # It is an expert's parameter, and no view of one.

    def __new__(cls, source: "_Source", view: torch.Tensor) -> Self:
        # `other.data = handle` would give `other` a null pointer. It raises for the meta backend,
        # so the handle has that one, and reports its device through `__torch_dispatch__`.
        handle = torch.Tensor._make_wrapper_subclass(
            cls,
            view.shape,
            view.stride(),
            view.storage_offset(),
            dtype=view.dtype,
            device="meta",
            dispatch_device=True,
        )
        torch._C._set_throw_on_mutable_data_ptr(handle)  # For `to_dlpack` and C++ extensions.
        handle._source = source
        return handle

    def __init__(self, source: "_Source", view: torch.Tensor) -> None:
        super().__init__()

    @classmethod
    def __torch_function__(
        cls, function: Any, types: Any, arguments: Any = (), options: Any = None
    ) -> Any:
        if function in _ALIASING_METHODS:
            leaves = tree_leaves((arguments, options))
            next(each for each in leaves if isinstance(each, cls))._reject_alias()
        if function in _FACTORY_METHODS and isinstance(arguments[0], cls):
            arguments = (arguments[0].new_empty(0), *arguments[1:])
        with torch._C.DisableTorchFunctionSubclass():
            return function(*arguments, **(options or {}))

    @classmethod
    def __torch_dispatch__(  # type: ignore[override]
        cls, function: Any, types: Any, arguments: Any = (), options: Any = None
    ) -> Any:
        if function is torch.ops.prim.device.default:
            return arguments[0]._source.device
        if function is torch.ops.aten.detach.default:  # `state_dict()` and `.data` need no values.
            return arguments[0]._create_view(arguments[0])
        if function is torch.ops.aten.copy_.default and cls.is_same_view(*arguments[:2]):
            return arguments[0]
        options, schema = options or {}, function._schema
        values = dict(zip((each.name for each in schema.arguments), arguments)) | options  # noqa: B905
        handles = {id(each): each for each in tree_leaves(values) if isinstance(each, cls)}
        if torch.Tag.inplace_view in function.tags or schema.name == "aten::set_":
            next(iter(handles.values()))._reject_alias()
        # A collective declares no write, and may write after it returns.
        written_ids = set(handles)
        if function.namespace != "c10d":
            aliased = (each for each in schema.arguments if each.alias_info is not None)
            written = [values.get(each.name) for each in aliased if each.alias_info.is_write]
            written_ids &= set(map(id, tree_leaves(written)))
        # An operator with such an operand writes nothing, and raises nothing.
        if written_ids and any(getattr(each, "is_meta", False) for each in tree_leaves(values)):
            source = handles[min(written_ids)]._source
            raise InvalidArgument(f"{function} writes to {source}, with an operand on device=meta")
        # A write stages its expert, so the written views come first.
        written_views = {id_: handles[id_]._resolve_view(True) for id_ in written_ids}
        views = {id_: handles[id_]._resolve_view(False) for id_ in handles.keys() - written_ids}
        # Other schemas omit writes too, as that of `batch_norm` does, so a reader gets a copy,
        # unless it must see the operator's writes.
        is_reader = function.is_view or function in _COPY_OPERATORS
        storages = {each.untyped_storage().data_ptr() for each in written_views.values()}
        copied_ids = {
            id_
            for id_, each in views.items()
            if not is_reader and each.untyped_storage().data_ptr() not in storages
        }
        views |= written_views
        operands = views | {id_: views[id_].clone() for id_ in copied_ids}
        arguments, options = tree_map_only(
            cls, lambda each: operands[id(each)], (arguments, options)
        )
        outputs = function(*arguments, **options)
        for id_ in copied_ids:
            if not has_equal_bits(views[id_], operands[id_]):
                raise InvalidArgument(f"{function} writes to {handles[id_]._source}; clone() it")

        def wrap_alias(output: Any) -> Any:
            for id_ in (*written_ids, *handles) if isinstance(output, torch.Tensor) else ():
                if torch._C._is_alias_of(output, operands[id_]):
                    handle = handles[id_]
                    if id_ in written_ids:
                        return handle
                    # A handle has only a dtype, a shape, strides and an offset.
                    if id_ in copied_ids or output.is_conj() or output.is_neg() or output.is_nested:
                        handle._reject_alias()
                    return handle._create_view(output)
            return output

        return tree_map(wrap_alias, outputs)

    def _create_view(self, view: torch.Tensor) -> Self:
        with torch.inference_mode(self.is_inference()):
            return type(self)(self._source, view)

    def _resolve_view(self, is_write: bool) -> torch.Tensor:
        storage = self._source.get_tensor(is_write).untyped_storage()
        view = torch.empty(0, dtype=self.dtype, device=self._source.device)
        return view.set_(storage, self.storage_offset(), self.shape, self.stride())

    def _reject_alias(self) -> NoReturn:
        raise InvalidArgument(
            f"{self._source} is being served, so its memory is not accessible; clone() it first"
        )

    @property  # type: ignore[override]
    def data(self) -> torch.Tensor:
        return self.detach()

    @data.setter
    def data(self, value: torch.Tensor) -> None:
        """Copies `value`. As in PyTorch, earlier views keep the replaced values."""
        if self.is_same_view(value):
            return
        if not self._is_in_model:
            raise InvalidArgument(
                f"an assignment to the data of a view of {self._source} would not change the "
                "expert; use copy_()"
            )
        if (value.shape, value.dtype) != (self.shape, self.dtype):
            raise InvalidArgument(
                f"{self._source} has shape={list(self.shape)} and dtype={self.dtype}, and cannot "
                f"take {list(value.shape)} and {value.dtype}; only parallelize(dtype=) converts it"
            )
        source, replaced_values = self._source, self.detach().clone()
        self.detach().copy_(value.detach())
        source.store.release_views(source.key, source.name, replaced_values, is_replaced=True)
        self._source = _Source(source.store, source.key, source.name)

    def is_same_view(self, other: object) -> bool:
        def describe_view(each: Any) -> tuple[Any, ...]:
            return each._source, each.shape, each.stride(), each.storage_offset(), each.dtype

        are_handles = isinstance(self, ExpertHandle) and isinstance(other, ExpertHandle)
        return are_handles and describe_view(self) == describe_view(other)

    def refresh_source(self) -> None:
        """Follows a conversion of the expert to another dtype or device."""
        source = self._source
        replacement = create_handle(source.store, source.key, source.name)
        torch.Tensor.data.__set__(self, replacement)  # type: ignore[attr-defined]
        self._source = replacement._source

    def copy_values(self) -> torch.Tensor:
        """Returns an ordinary tensor or parameter."""
        values = self.detach().clone()
        if isinstance(self, torch.nn.Parameter):
            return torch.nn.Parameter(values, self.requires_grad)
        return values

    def tolist(self) -> Any:
        return self.copy_values().tolist()

    def __format__(self, format_spec: str) -> str:
        return format(self.item(), format_spec) if self.dim() == 0 else repr(self)

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self.copy_values().__reduce_ex__(protocol)

    def __copy__(self) -> torch.Tensor:
        return self.detach()

    def __deepcopy__(self, memo: Any) -> torch.Tensor:
        return self.copy_values()

    def __repr__(self) -> str:  # type: ignore[override]
        return f"ExpertHandle({self._source}, shape={list(self.shape)}, dtype={self.dtype})"


class _Source:
    """One parameter of an expert, in the dtype and on the device that a handle's view assumes."""

    def __init__(self, store: ExpertStore, key: ExpertKey, name: str) -> None:
        self.store, self.key, self.name = store, key, name
        self._binding, tensor = store.get_binding(key, name), store.served[key][name]
        self.dtype, self.device, self.shape = tensor.dtype, tensor.device, tensor.shape

    def get_tensor(self, is_write: bool) -> torch.Tensor:
        if is_write and self._binding.is_replaced:
            raise InvalidArgument(
                f"{self} has been assigned since this view was taken, so a write would not reach "
                "it; take a new view of the parameter"
            )
        if (tensor := self._binding.tensor) is None:
            tensor = self.store.get_tensor(self.key, self.name, is_write)
        layout = (tensor.dtype, tensor.device, tensor.shape, tensor.storage_offset())
        if layout != (self.dtype, self.device, self.shape, 0) or not tensor.is_contiguous():
            raise InvalidArgument(f"{self} has been converted since this view was taken")
        return tensor

    def __str__(self) -> str:
        return f"{self.name} of {format_key(self.key)}"


def create_handle(store: ExpertStore, key: ExpertKey, name: str) -> ExpertHandle:
    return ExpertHandle(_Source(store, key, name), store.served[key][name])
