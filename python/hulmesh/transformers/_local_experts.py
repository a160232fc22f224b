"""The experts that one process of a parallelized model holds."""

import contextlib
import functools
import hashlib
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple, TypeAlias

import torch

from hulmesh.errors import Error, InvalidArgument
from hulmesh.transformers._dropped_parameters import DroppedParameters, read_outer_rows
from hulmesh.transformers._stale_optimizers import StaleOptimizerDetector
from hulmesh.transformers._weights import WeightSource
from hulmesh.transformers._wrappers import ExpertParameters, LayerExperts

ExpertKey: TypeAlias = tuple[int, int]  # The MoE layer and the expert.
CHECK_INTERVAL_FACTOR = 50  # The interval of a repeated check, as a multiple of its duration.


class _Sample(NamedTuple):
    """Has an entry for each of an expert's parameters. A write through `.data` or by a fused
    optimizer changes no version counter."""

    versions: list[int]
    dtypes: list[torch.dtype]
    outer_rows: list[bytes]


def _read_sample(weights: dict[str, Any]) -> _Sample:
    versions = [0 if each.is_inference() else each._version for each in weights.values()]
    tensors = [each.detach() for each in weights.values()]
    return _Sample(versions, [each.dtype for each in tensors], list(map(read_outer_rows, tensors)))


def _compute_checksum(weights: dict[str, Any]) -> bytes:
    """Hashes the row and column sums of the float32 bits, on the device of `weights`."""
    digest = hashlib.sha256()
    for tensor in weights.values():
        bits = torch.atleast_2d(tensor.detach().float()).view(torch.int32)
        digest.update(torch.cat([bits.sum(dim=0), bits.sum(dim=1)]).cpu().numpy().tobytes())
    return digest.digest()


def _find_trainable_names(parameters: ExpertParameters) -> frozenset[str]:
    return frozenset(name for name, each in parameters.get_weights().items() if each.requires_grad)


def _format_key(key: ExpertKey) -> str:
    return f"expert {key[1]} of MoE layer {key[0]}"


class LocalExperts:
    """Loads and drops experts as the placement changes, as long as they equal those of `source`.

    `weights` has the dictionaries in which PyTorch keeps the parameters, so that it shows replaced
    ones too. Experts can move only if `is_source_kept`. `on_traversal(layer)` precedes each
    traversal of a layer's experts through the model, and `on_access()` each access to a parameter.
    """

    def __init__(
        self, model: Any, modules: list[Any], source: WeightSource, is_source_kept: bool
    ) -> None:
        self.weights: dict[ExpertKey, dict[str, Any]] = {}
        self.source = source
        self.is_source_kept = is_source_kept
        self._model = model
        self._modules = modules
        self._source_dtype = model.dtype
        self._lock = threading.RLock()
        self._checksums: dict[ExpertKey, bytes] = {}
        self._samples: dict[ExpertKey, _Sample] = {}  # From when the expert was unchanged.
        self._checksum_times: dict[ExpertKey, float] = {}  # When each comparison is due again.
        self._assigned_keys: set[ExpertKey] = set()
        # Changed experts that the placement has taken away, and those that it has added since.
        self._kept_keys: set[ExpertKey] = set()
        self._outdated_keys: set[ExpertKey] = set()
        self.dropped = DroppedParameters()
        self.stale_optimizers = StaleOptimizerDetector(model)
        self._slot_indexes: dict[ExpertKey, int] = {}
        # Those that an installed placement has assigned. The others were loaded for a prepared one.
        self.installed_keys: set[ExpertKey] = set()
        self.on_traversal: Callable[[int], None] = lambda layer: None
        self.on_access: Callable[[], None] = lambda: None
        self._layer_experts: list[dict[int, ExpertParameters]] = [{} for _ in modules]
        self._hidden_keys: set[ExpertKey] = set()  # The model's parameters omit them.
        # By layer, the trainable names that previous hosts gave to a fully trainable process.
        self._inherited_names: dict[int, set[str]] = {}
        for layer, module in enumerate(modules):
            module.local_experts = LayerExperts(functools.partial(self._report_traversal, layer))
            module.local_experts.dtypes = dict.fromkeys(module.expert_shapes, self._source_dtype)

    def list_parameters(self) -> list[torch.nn.Parameter]:
        return [each for weights in list(self.weights.values()) for each in weights.values()]

    def is_trainable(self) -> bool:
        return any(
            each.requires_grad
            for key, weights in list(self.weights.items())
            if key not in self._hidden_keys or key not in self.installed_keys
            for each in weights.values()
        )

    def preload_experts(self, experts: list[list[int]]) -> None:
        """Reads `experts` before the cluster assigns them; see `drop_unassigned_experts`."""
        self.set_slot_order(experts)
        self._read_experts(self.list_keys(experts))

    def set_slot_order(
        self, experts: list[list[int]], required_keys: Iterable[ExpertKey] = ()
    ) -> None:
        """Orders the parameters like `experts`, since an optimizer's state is saved by index.
        Hides the other held experts and `required_keys`, except changed ones that may have served.
        """
        with self._lock:
            self._slot_indexes = {key: index for index, key in enumerate(self.list_keys(experts))}
            unlisted_keys = {*self.weights, *required_keys} - self._slot_indexes.keys()
            self._hidden_keys = {
                key
                for key in unlisted_keys - self._kept_keys
                if key not in self.installed_keys or not self.has_sampled_change([key])
            }
            for layer in range(len(self._modules)):
                self._replace_experts(layer)
            self._replace_weights(self.weights)

    def read_trainable_masks(self) -> list[int | None]:
        """Returns one bit for each parameter name of each layer, or None if it has no expert."""
        masks: list[int | None] = []
        with self._lock:
            for layer, module in enumerate(self._modules):
                self._update_trainable_names(layer)
                flags = (name in module.trainable_names for name in module.expert_shapes)
                mask = sum(flag << index for index, flag in enumerate(flags))
                masks.append(mask if self._layer_experts[layer] else None)
        return masks

    def set_trainable_mask(self, layer: int, mask: int) -> None:
        """Sets the flags of the first expert of `layer`; see `read_trainable_masks`."""
        names = enumerate(self._modules[layer].expert_shapes)
        self._modules[layer].trainable_names = {name for index, name in names if mask >> index & 1}
        self._inherited_names.pop(layer, None)

    def record_inherited_flags(self, layer: int) -> None:
        self._inherited_names[layer] = set(self._modules[layer].trainable_names)

    def reset_inherited_flags(self, layer: int) -> None:
        """Makes the next expert of `layer` trainable again, unless the caller has set any flag."""
        module = self._modules[layer]
        is_inherited = self._inherited_names.get(layer) == module.trainable_names
        if is_inherited and all(each.requires_grad for each in self._model.parameters()):
            module.trainable_names = set(module.expert_shapes)

    def is_fully_trainable(self, layer: int) -> bool:
        """Returns whether a new expert of `layer` and all parameters require gradients."""
        module = self._modules[layer]
        flags = {name in module.trainable_names for name in module.expert_shapes}
        return flags | {each.requires_grad for each in self._model.parameters()} == {True}

    def is_fully_frozen(self) -> bool:
        with contextlib.suppress(RuntimeError):  # FSDP replaces parameters during a pass.
            return not any(each.requires_grad for each in self._model.parameters())
        return False

    def drop_unassigned_experts(self) -> None:
        with self._lock:
            for key in self.weights.keys() - self._assigned_keys:
                self._remove_expert(key)

    def check_against_model(self, model_weights: WeightSource) -> None:
        for key, weights in self.weights.items():
            for name, tensor in model_weights.read_expert(*key).items():
                if not torch.equal(tensor.to(weights[name]), weights[name]):
                    raise InvalidArgument(
                        f"{name} of {_format_key(key)} differs between model and checkpoint; omit "
                        "checkpoint, or save the model and pass that directory"
                    )

    def load_experts(self, rank: int, experts: list[list[int]]) -> None:
        with self._lock:
            keys = self.list_keys(experts)
            new_keys = [key for key in keys if key not in self.weights]
            # A process that keeps experts serves nothing, and a failed load would block the
            # placement that returns them.
            is_outdated = bool(self._kept_keys)
            if new_keys and self.is_source_kept and not is_outdated:
                self._reject_changed_experts(self.weights)
            self._read_experts(new_keys)
            self._assigned_keys.update(keys)
            self._outdated_keys.update(new_keys if is_outdated else ())
            self._kept_keys.difference_update(keys)

    def get_assigned_keys(self) -> set[ExpertKey]:
        return set(self._assigned_keys)

    def has_unassigned_changes(self) -> bool:
        return bool(self._kept_keys)

    def has_change(self, keys: Iterable[ExpertKey]) -> bool:
        """Returns whether one of `keys` is held, and differs from the checkpoint."""
        with self._lock:
            return any(self._is_changed(key) for key in keys if key in self.weights)

    def has_sampled_change(self, keys: Iterable[ExpertKey]) -> bool:
        """Like `has_change`, but reads only the experts whose `_Sample` differs, and does not wait
        for a load."""
        for key in keys:
            sample, weights = self._samples.get(key), self.weights.get(key)
            if sample is None or weights is None or sample == (new_sample := _read_sample(weights)):
                continue
            if sample.dtypes == new_sample.dtypes and sample.outer_rows != new_sample.outer_rows:
                return True
            with contextlib.suppress(KeyError):  # Another thread may drop the expert.
                if self._is_changed(key):
                    return True
                self._samples[key] = new_sample
        return False

    def has_unsampled_change(self, keys: Iterable[ExpertKey]) -> bool:
        """Like `has_change`, but skips the experts whose check is not due, and does not wait for a
        load. `keys` must be in use."""
        checksum_times = self._checksum_times
        for key in keys:
            if (start_time := time.monotonic()) < checksum_times.get(key, start_time):
                continue
            if key in self._checksums and self._is_changed(key):
                return True
            total_duration = (time.monotonic() - start_time) * len(self.weights)
            checksum_times[key] = start_time + CHECK_INTERVAL_FACTOR * total_duration
        return False

    def request_checksums(self) -> None:
        """Makes the check of `has_unsampled_change` due for all experts."""
        self._checksum_times = {}

    def check_unchanged(self) -> None:
        with self._lock:
            self._reject_changed_experts(self.weights)

    def check_trainable_names(self) -> None:
        """Raises if a moved expert would not keep its `requires_grad`."""
        with self._lock:
            for layer, module in enumerate(self._modules):
                if len(set(map(_find_trainable_names, module.local_experts.values()))) > 1:
                    raise Error(
                        f"the experts of MoE layer {layer} differ in requires_grad, so experts "
                        "cannot move"
                    )

    def check_optimizers(self) -> None:
        """Raises if an optimizer may have the experts of an earlier placement."""
        self.dropped.check_references()
        self.stale_optimizers.check_optimizers(dict(self.weights))

    def check_lost_experts(self, experts: list[list[int]]) -> None:
        """Raises if a placement with `experts` takes a changed expert from this process."""
        with self._lock:
            lost_keys = self._assigned_keys - self._outdated_keys - set(self.list_keys(experts))
            self._reject_changed_experts(sorted(lost_keys))

    def drop_experts(self, rank: int, experts: list[list[int]]) -> None:
        """Keeps a changed expert, since this process may have its only copy, unless it was loaded
        for a placement that has been abandoned."""
        with self._lock:
            for key in self.weights.keys() & self.list_keys(experts):
                self._assigned_keys.discard(key)
                may_have_served = key in self.installed_keys and key not in self._outdated_keys
                if may_have_served and self._is_changed(key):
                    self._kept_keys.add(key)
                    self._hidden_keys.discard(key)
                    self._replace_experts(key[0])
                else:
                    self._remove_expert(key)
            self.dropped.remove_freed_parameters()

    def check_placement(self) -> None:
        """Raises while other weights than this process's may be served."""
        if self._kept_keys or self._outdated_keys:
            raise Error(
                "the placement has changed although this process's experts differ from the "
                "checkpoint; get_expert_parameters() still has them. Apply the previous placement, "
                f"in which this process has (MoE layer, expert) {sorted(self._kept_keys)}"
            )

    def list_keys(self, experts: list[list[int]]) -> list[ExpertKey]:
        layers = range(len(self._modules))
        keys = ((layer, int(each)) for layer in layers for each in experts[layer % len(experts)])
        return list(dict.fromkeys(keys))

    def _reject_changed_experts(self, keys: Iterable[ExpertKey]) -> None:
        for key in filter(self._is_changed, keys):
            raise Error(f"{_format_key(key)} differs from the checkpoint, so experts cannot move")

    def _is_changed(self, key: ExpertKey) -> bool:
        # Another thread may be in `model.to`.
        weights = {name: each.detach() for name, each in self.weights[key].items()}
        if _compute_checksum(weights) == self._checksums[key]:
            return False
        try:  # A conversion to a narrower dtype changes the checksum too.
            stored = self.source.read_expert(*key)
        except Error:
            return True
        return not all(torch.equal(stored[name].to(each), each) for name, each in weights.items())

    def _read_experts(self, keys: Iterable[ExpertKey]) -> None:
        """Adds all experts of `keys`, on the model's current device, or none."""
        device = self._model.device
        tensors = {
            key: {
                name: tensor.to(device, self._select_dtype(key[0], name))
                for name, tensor in self.source.read_expert(*key).items()
            }
            for key in keys
        }
        added_weights: dict[ExpertKey, dict[str, Any]] = {}
        for (layer, expert), weights in tensors.items():
            module = self._modules[layer]
            self._update_trainable_names(layer)
            parameters = ExpertParameters()
            for name, tensor in weights.items():
                parameters[name] = torch.nn.Parameter(tensor, name in module.trainable_names)
            if self.is_source_kept:
                self._checksums[layer, expert] = _compute_checksum(weights)
                self._samples[layer, expert] = _read_sample(parameters.get_weights())
            parameters.set_access_callback(self._report_access)
            self._layer_experts[layer][expert] = parameters
            self._replace_experts(layer)
            added_weights[layer, expert] = parameters.get_weights()
        self._replace_weights(self.weights | added_weights)

    def _select_dtype(self, layer: int, name: str) -> torch.dtype | None:
        """Returns the dtype of a new expert's parameter `name`, or None for that of `source`."""
        experts = self._modules[layer].local_experts
        experts.update_dtypes()
        if len(experts) > 0 or experts.dtypes[name] != self._source_dtype:
            return experts.dtypes[name]
        # A layer without experts misses a conversion through `.data`. A narrower dtype of the model
        # may be the temporary one of FSDP's mixed precision.
        dtype = self._model.dtype
        return dtype if dtype.itemsize > self._source_dtype.itemsize else None

    def _get_sort_key(self, key: ExpertKey) -> tuple[int, int]:
        return key[0], self._slot_indexes.get(key, len(self._slot_indexes))

    def _replace_weights(self, weights: dict[ExpertKey, dict[str, Any]]) -> None:
        self.weights = {key: weights[key] for key in sorted(weights, key=self._get_sort_key)}

    def _replace_experts(self, layer: int) -> None:
        """Uses a new dictionary, since another thread may be iterating over the parameters."""
        self._update_trainable_names(layer)
        module, experts = self._modules[layer], self._layer_experts[layer]
        ids = sorted(experts, key=lambda expert: self._get_sort_key((layer, expert)))
        listed = {str(id_): experts[id_] for id_ in ids if (layer, id_) not in self._hidden_keys}
        module.local_experts.update_dtypes()
        module.local_experts._modules = listed
        module.local_experts.hidden_experts = [
            experts[id_] for id_ in ids if str(id_) not in listed
        ]

    def _report_traversal(self, layer: int) -> None:
        self.on_traversal(layer)

    def _report_access(self) -> None:
        self.on_access()

    def _remove_expert(self, key: ExpertKey) -> None:
        reported_key = key if key in self.installed_keys else None
        self.dropped.add_parameters(reported_key, self.weights.pop(key))
        del self._layer_experts[key[0]][key[1]]
        self._replace_experts(key[0])
        self.installed_keys.discard(key)
        self._checksums.pop(key, None)
        self._samples.pop(key, None)
        self._outdated_keys.discard(key)

    def _update_trainable_names(self, layer: int) -> None:
        """A new or hidden expert is frozen as the caller has frozen the others of its layer."""
        module = self._modules[layer]
        if held := list(module.local_experts.values()):
            old_names = module.trainable_names
            module.trainable_names = set().union(*map(_find_trainable_names, held))
            for name in module.trainable_names.symmetric_difference(old_names):
                for parameters in module.local_experts.hidden_experts:
                    parameters[name].requires_grad_(name in module.trainable_names)
