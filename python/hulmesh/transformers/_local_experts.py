"""The experts that one process of a parallelized model holds."""

import contextlib
import functools
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import torch

from hulmesh._torch_support import needs_gradient
from hulmesh.errors import Error, InvalidArgument
from hulmesh.transformers._expert_function import run_grouped_experts
from hulmesh.transformers._expert_handles import ExpertStore, create_handle
from hulmesh.transformers._expert_modules import ExpertParameters, LayerExperts
from hulmesh.transformers._versions import Version, VersionedWeights
from hulmesh.transformers._weights import (
    ExpertKey,
    ExpertWeights,
    copy_weights,
    format_key,
    has_equal_bits,
)


def _can_represent(target: torch.dtype, source: torch.dtype) -> bool:
    return torch.promote_types(source, target) == target


def _divide_gradient(parameter: torch.Tensor, divisor: int) -> torch.Tensor:
    """Returns a view, so that other uses of `parameter`, such as a penalty, keep their gradient."""
    if divisor == 1 or not needs_gradient((parameter,)):
        return parameter
    view = parameter.view_as(parameter)
    view.register_hook(lambda gradient: None if gradient is None else gradient / divisor)
    return view


class LocalExperts:
    """Loads and drops the experts of `modules` as the placement changes. Thread-safe.

    `experts` arguments have one list for each row of the placement. `dtypes` has one entry a layer.
    """

    def __init__(
        self,
        modules: list[Any],
        weights: VersionedWeights,
        device: torch.device,
        dtypes: list[torch.dtype],
    ) -> None:
        self.modules = modules
        self.weights = weights
        self.store = ExpertStore()
        self.has_handles = True
        self._lock = threading.RLock()
        self._is_held = False
        # For each layer, an empty tensor with the dtype and the device of its experts.
        self._templates = [torch.empty(0, dtype=each, device=device) for each in dtypes]
        self._assigned_keys: set[ExpertKey] = set()
        # Dropped experts without a file, of which this process may have the only copy.
        self._retained: dict[ExpertKey, ExpertWeights] = {}
        self._initial_experts: list[ExpertParameters | None] = []
        for layer, module in enumerate(modules):
            module.local_experts = LayerExperts(functools.partial(self._convert_layer, layer))

    def list_keys(self, experts: list[list[int]]) -> list[ExpertKey]:
        layers = range(len(self.modules))
        keys = ((layer, int(each)) for layer in layers for each in experts[layer % len(experts)])
        return list(dict.fromkeys(keys))

    def get_parameters(self) -> dict[ExpertKey, dict[str, Any]]:
        return {key: each.get_weights() for key, each in self._get_experts().items()}

    def is_trainable(self, layer: int) -> bool:
        return any(each.requires_grad for each in self.modules[layer].local_experts.parameters())

    def run_experts(
        self,
        layer: int,
        experts: list[int],
        row_counts: list[int],
        rows: torch.Tensor,
        gradient_divisor: int = 1,
    ) -> torch.Tensor:
        served = self.store.served
        if absent_experts := [each for each in experts if (layer, each) not in served]:
            raise Error(
                f"this process lacks experts {absent_experts} of MoE layer {layer}; apply the "
                "previous placement"
            )
        if self.has_handles:
            weights = [served[layer, each] for each in experts]
        else:
            modules = (self.modules[layer].local_experts[str(each)] for each in experts)
            weights = [
                {name: _divide_gradient(each, gradient_divisor) for name, each in module.items()}
                for module in modules
            ]
        return run_grouped_experts(self.modules[layer], weights, rows, row_counts)

    def preload_experts(self, experts: list[list[int]]) -> None:
        """The next drop removes those of `experts` that are not assigned."""
        self._add_experts(self.list_keys(experts))

    def load_experts(self, rank: int, experts: list[list[int]]) -> None:
        """Skips an expert without a file, since a failed load for an installed placement would also
        block the placement that removes it. `approve_placement` rejects a prepared one."""
        with self._lock:
            keys = self.list_keys(experts)
            self._add_experts(k for k in keys if self.weights.can_read(k) or k in self._retained)
            self._assigned_keys.update(keys)

    def approve_placement(self, rank: int, experts: list[list[int]]) -> None:
        self.preload_experts(experts)

    def drop_experts(self, rank: int, experts: list[list[int]]) -> None:
        with self._lock:
            self._assigned_keys.difference_update(self.list_keys(experts))
            self._drop_unassigned_experts()

    def record_initial_placement(self, experts: list[list[int]]) -> None:
        """Orders the parameters like `experts`, since an optimizer's state is saved by index."""
        with self._lock:
            self._drop_unassigned_experts()
            held, keys = self._get_experts(), self.list_keys(experts)
            self._set_experts({key: held[key] for key in keys if key in held} | held)
            self._initial_experts = [held.get(key) for key in keys]

    def has_moved(self, experts: list[list[int]]) -> bool:
        """Returns whether `experts` have other parameters than at `record_initial_placement`."""
        held, keys = self._get_experts(), self.list_keys(experts)
        if absent_keys := [key for key in keys if key not in held]:
            raise Error(f"this process has not loaded {format_key(absent_keys[0])}")
        return [held[key] for key in keys] != self._initial_experts

    def list_initial_parameters(self) -> list[Any]:
        return [each for expert in self._initial_experts if expert for each in expert.parameters()]

    @contextlib.contextmanager
    def hold_experts(self) -> Iterator[None]:
        """Rejects loads and postpones drops."""
        with self._lock:
            if self._is_held:
                raise InvalidArgument("update_experts() or begin_training() is already in progress")
            self._is_held = True
        try:
            yield
        finally:
            with self._lock:
                self._is_held, self.store.staged = False, None
                self._drop_unassigned_experts()

    def take_staged_experts(self) -> dict[ExpertKey, ExpertWeights]:
        """Closes the open update, and returns the experts that it has changed."""
        staged, self.store.staged, changed = self.store.staged or {}, None, {}
        while staged:
            key, weights = staged.popitem()
            weights = copy_weights(weights)  # A collective that was not awaited may still write.
            served = self.store.served[key]
            if not all(has_equal_bits(each, served[name]) for name, each in weights.items()):
                changed[key] = weights
        return changed

    def commit_version(self, version: Version, changed: dict[ExpertKey, ExpertWeights]) -> None:
        with self._lock:
            old_digests = self.weights.version.digests
            self._retained = {
                key: weights
                for key, weights in self._retained.items()
                if old_digests.get(key) == version.digests.get(key)
            }
            self.store.served, self.weights.version = self.store.served | changed, version

    def fix_placement(self, experts: list[list[int]]) -> None:
        """Keeps exactly `experts`. No worker may be connected."""
        with self._lock:
            held, keys = self._get_experts(), self.list_keys(experts)
            self._set_experts({key: held[key] for key in keys})
            self.store.served = {key: self.store.served[key] for key in keys}
            self.store.is_private, self._retained = True, {}

    def replace_handles(self) -> None:
        """Follows `fix_placement`. May be repeated after an exception."""
        for key, expert in self._get_experts().items():
            expert.replace_handles(self.store.served[key])
            for name, parameter in expert._parameters.items():
                self.store.release_views(key, name, parameter.detach(), is_replaced=False)
            self.store.served[key] = expert._parameters  # A conversion frees the old tensors.
        for module in self.modules:
            module.local_experts.convert_experts = None
        self.has_handles = False

    def check_conversion(self, convert_tensor: Callable[[Any], Any]) -> None:
        for layer in range(len(self.modules)) if self.has_handles else ():
            self._convert_template(layer, convert_tensor)

    def _convert_template(self, layer: int, convert_tensor: Callable[[Any], Any]) -> torch.Tensor:
        source = self._templates[layer]
        target = convert_tensor(torch.empty_like(source))
        if self.store.is_private or target.dtype == source.dtype:
            return target
        if self.weights.has_directory:
            raise InvalidArgument(
                f"after a conversion from {source.dtype}, parallelize could not restore the "
                f"versions in version_directory; pass dtype={target.dtype} to parallelize"
            )
        if not _can_represent(target.dtype, source.dtype):
            raise InvalidArgument(
                f"a conversion from {source.dtype} would round experts that are being served; pass "
                f"dtype={target.dtype} to parallelize"
            )
        return target

    def _convert_layer(self, layer: int, convert_tensor: Callable[[Any], Any]) -> None:
        with self._lock:
            source, target = self._templates[layer], self._convert_template(layer, convert_tensor)
            if (source.dtype, source.device) == (target.dtype, target.device):
                return
            if self._is_held:
                raise InvalidArgument("experts cannot be converted within update_experts()")
            served = self.store.served
            converted = {
                key: copy_weights(served[key], target) for key in served if key[0] == layer
            }
            self.store.served, self._templates[layer] = served | converted, target
            for handle in self.modules[layer].local_experts.parameters():
                handle.refresh_source()

    def _add_experts(self, candidates: Iterable[ExpertKey]) -> None:
        """Adds all that are missing, or none."""
        with self._lock:
            keys = [key for key in candidates if key not in self.store.served]
            if keys and (self._is_held or self.store.is_private):
                raise Error("experts cannot move during update_experts() or begin_training()")
            self.store.served = self.store.served | {key: self._read_expert(key) for key in keys}
            self._set_experts(self._get_experts() | {key: self._create_expert(key) for key in keys})
            for key in keys:
                self._retained.pop(key, None)

    def _read_expert(self, key: ExpertKey) -> ExpertWeights:
        weights = self._retained.get(key) or self.weights.read_expert(key)
        template, dtype = self._templates[key[0]], weights["down_proj"].dtype
        if not _can_represent(template.dtype, dtype):
            raise InvalidArgument(
                f"{format_key(key)} was updated as {dtype}, which this process would round to "
                f"{template.dtype}; use one dtype in all processes"
            )
        return copy_weights(weights, template)

    def _create_expert(self, key: ExpertKey) -> ExpertParameters:
        """Takes `requires_grad` from another expert of the layer. `begin_training` does not rely on
        that for a moved one."""
        module, handles = self.modules[key[0]], {}
        other = next(iter(module.local_experts.values()), None)
        for name in module.expert_shapes:
            flag = name in module.trainable_names if other is None else other[name].requires_grad
            handles[name] = torch.nn.Parameter(create_handle(self.store, key, name), flag)
        return ExpertParameters(handles)

    def _get_experts(self) -> dict[ExpertKey, ExpertParameters]:
        return {
            (layer, int(name)): expert
            for layer, module in enumerate(self.modules)
            for name, expert in module.local_experts.items()
        }

    def _set_experts(self, experts: dict[ExpertKey, ExpertParameters]) -> None:
        """Uses new dictionaries, since another thread may be iterating over the parameters."""
        layers: list[dict[str, ExpertParameters]] = [{} for _ in self.modules]
        for (layer, id_), expert in experts.items():
            layers[layer][str(id_)] = expert
        for module, children in zip(self.modules, layers, strict=True):
            module.local_experts._modules = children

    def _drop_unassigned_experts(self) -> None:
        if self._is_held or self.store.is_private:
            return
        served = self.store.served
        for key in served.keys() - self._assigned_keys:
            if not self.weights.can_read(key):
                self._retained[key] = served[key]
        self._set_experts(self._select_assigned(self._get_experts().items()))
        self.store.served = self._select_assigned(served.items())

    def _select_assigned(self, items: Iterable[tuple[ExpertKey, Any]]) -> dict[ExpertKey, Any]:
        return {key: value for key, value in items if key in self._assigned_keys}
