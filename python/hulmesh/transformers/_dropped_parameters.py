"""The parameters of experts that have left a process, which the caller may still reference."""

import gc
import sys
import weakref

import torch

from hulmesh.errors import Error
from hulmesh.transformers._wrappers import ExpertParameters


def _select_outer_rows(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.detach()[:: max(tensor.shape[0] - 1, 1)].cpu()


def read_outer_rows(tensor: torch.Tensor) -> bytes:
    """Returns the first and the last row as float32."""
    return _select_outer_rows(tensor).float().numpy().tobytes()


class _DroppedParameter:
    """Holds the storage no longer than the caller holds the parameter."""

    def __init__(self, key: tuple[int, int] | None, parameter: torch.Tensor) -> None:
        self.key = key
        self.is_trainable = parameter.requires_grad
        self._data: torch.Tensor | None = parameter.data
        self._initial_rows = _select_outer_rows(parameter).clone()
        self._was_written = False  # When the caller released it.
        self._reference = weakref.ref(parameter)
        weakref.finalize(parameter, self._release_data).atexit = False

    def is_referenced(self) -> bool:
        return self._data is not None

    def get_parameter(self) -> torch.Tensor | None:
        return self._reference()

    def is_written(self) -> bool:
        if (parameter := self._reference()) is not None:
            self._data = parameter.data  # The caller may have assigned another tensor.
        data = self._data
        return self._was_written if data is None else self._has_other_rows(data)

    def _has_other_rows(self, data: torch.Tensor) -> bool:
        return read_outer_rows(data) != read_outer_rows(self._initial_rows.to(data.dtype))

    def _release_data(self) -> None:
        assert self._data is not None
        self._was_written, self._data = self._has_other_rows(self._data), None


class DroppedParameters:
    """Only one thread at a time may call `add_parameters` or `remove_freed_parameters`."""

    def __init__(self) -> None:
        self._entries: list[_DroppedParameter] = []

    def add_parameters(self, key: tuple[int, int] | None, weights: dict[str, torch.Tensor]) -> None:
        """`key` is the MoE layer and the expert, or None if a write to it needs no report."""
        self._entries += [_DroppedParameter(key, each) for each in weights.values()]

    def remove_freed_parameters(self) -> None:
        self._entries = [e for e in self._entries if e.is_referenced() or e.is_written()]

    def find_written_keys(self) -> set[tuple[int, int]]:
        """Returns the experts whose first or last rows have changed since their drop."""
        return {each.key for each in self._entries if each.key is not None and each.is_written()}

    def check_references(self) -> None:
        """Raises if an optimizer may have parameters of experts that have moved."""
        if self._count_trainable_references():
            self._remove_fsdp_references()
            gc.collect()
            if count := self._count_trainable_references():
                raise Error(
                    f"experts have moved, and {count} of their old parameters are still "
                    "referenced; delete the optimizer and create a new one"
                )

    def _remove_fsdp_references(self) -> None:
        """FullyShardedDataParallel keeps its ignored parameters, and cannot be created anew."""
        if (module := sys.modules.get("torch.distributed.fsdp")) is None:
            return
        for wrapper in gc.get_referrers(module.FullyShardedDataParallel):
            if type(wrapper) is module.FullyShardedDataParallel:
                ignored_parameters = vars(wrapper).get("_ignored_params", set())
                names = getattr(vars(wrapper).get("_exec_order_data"), "param_to_fqn", {})
                for entry in self._entries:
                    ignored_parameters.discard(entry.get_parameter())
                    names.pop(entry.get_parameter(), None)
                ignored_modules = vars(wrapper).get("_ignored_modules", set())
                ignored_modules -= set(filter(self._is_dropped_expert, ignored_modules))

    def _is_dropped_expert(self, module: torch.nn.Module) -> bool:
        if not isinstance(module, ExpertParameters):
            return False
        ids = set(map(id, module.get_weights().values()))
        return any(id(each.get_parameter()) in ids for each in self._entries)

    def _count_trainable_references(self) -> int:
        return sum(each.is_trainable and each.is_referenced() for each in self._entries)
