"""Reads the weights of single experts from a safetensors checkpoint or a loaded model."""

import json
import os
import re
import uuid
import weakref
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Protocol

import safetensors
import torch
import transformers
from transformers.conversion_mapping import get_model_conversion_mapping
from transformers.core_model_loading import WeightRenaming

from hulmesh._model_identity import ExpertKey, ExpertWeights, format_key
from hulmesh.errors import Error, InvalidArgument

# The tensors that make up a parameter in checkpoints that store each expert by itself.
_PART_NAMES: dict[str, list[tuple[str, ...]]] = {
    "gate_up_proj": [("gate_proj", "up_proj"), ("w1", "w3")],
    "up_proj": [("up_proj",)],
    "down_proj": [("down_proj",), ("w2",)],
}
_EXPERT_KEY_PATTERN = r"\.experts\."
_INTEGER_DTYPES = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}  # By size.


def has_equal_bits(first: torch.Tensor, second: torch.Tensor) -> bool:
    integer_dtype = _INTEGER_DTYPES[first.element_size()]
    return torch.equal(first.view(integer_dtype), second.view(integer_dtype))


def synchronize_devices(tensors: Iterable[torch.Tensor]) -> None:
    """Waits for all streams of the GPUs of `tensors`."""
    for device in {each.device for each in tensors if each.is_cuda}:
        torch.cuda.synchronize(device)


def copy_weights(weights: ExpertWeights, template: torch.Tensor | None = None) -> ExpertWeights:
    """Returns contiguous copies, with the dtype and device of `template` if there is one. They
    include the pending writes of all streams, and any stream can read them."""
    synchronize_devices(weights.values())
    with torch.inference_mode(False):  # Inference tensors could not be trained.
        copies = {
            name: each.detach().to(
                each if template is None else template,
                copy=True,
                memory_format=torch.contiguous_format,
            )
            for name, each in weights.items()
        }
    synchronize_devices(copies.values())
    return copies


def find_experts_modules(model: torch.nn.Module) -> dict[str, Any]:
    """Returns the modules that use Transformers' registry of expert implementations, by name."""
    return {
        name: module
        for name, module in model.named_modules()
        if hasattr(module, "has_gate") and hasattr(module, "_apply_gate")
    }


def is_sharded(value: object) -> bool:
    """Recognizes a DTensor, whose module takes long to import."""
    return isinstance(value, torch.Tensor) and hasattr(value, "placements")


def get_expert_shapes(module: Any) -> dict[str, torch.Size]:
    """Returns the shapes of the parameters of the experts `module`, also after their removal."""
    shapes = {name: each.shape for name, each in module.named_parameters(recurse=False)}
    return getattr(module, "expert_shapes", shapes)


def get_hidden_size(module: Any) -> int:
    return get_expert_shapes(module)["down_proj"][2 if module.is_transposed else 1]


def remove_expert_weights(module: Any) -> dict[str, torch.Tensor]:
    """Deletes the parameters of `module`, records their shapes and the trainable ones in it, and
    returns them."""
    parameters = dict(module.named_parameters(recurse=False))
    module.expert_shapes = get_expert_shapes(module)
    module.trainable_names = {name for name, each in parameters.items() if each.requires_grad}
    for name in parameters:
        delattr(module, name)
    return parameters


def restore_expert_weights(module: Any, parameters: dict[str, torch.Tensor]) -> None:
    """The inverse of `remove_expert_weights`."""
    del module.expert_shapes, module.trainable_names
    for name, parameter in parameters.items():
        setattr(module, name, parameter)


def load_model_without_experts(checkpoint: str | os.PathLike[str], dtype: torch.dtype) -> Any:
    """Returns the causal language model of a directory. Reads no routed expert."""
    config = transformers.AutoConfig.from_pretrained(checkpoint, local_files_only=True)
    if getattr(config, "quantization_config", None) is not None:
        raise InvalidArgument(f"checkpoint={checkpoint} is quantized; convert it to bfloat16")
    model_class = transformers.MODEL_FOR_CAUSAL_LM_MAPPING[type(config)]

    def initialize_model(self: Any, *arguments: Any, **options: Any) -> None:
        model_class.__init__(self, *arguments, **options)
        # Transformers ties these after it has loaded the weights.
        tied_names = [each for pair in self.all_tied_weights_keys.items() for each in pair]
        for name, module in find_experts_modules(self).items():
            if any(each.startswith(f"{name}.") for each in tied_names):
                raise InvalidArgument(f"{name} has tied weights; load the model and untie them")
            remove_expert_weights(module)
            module._is_hf_initialized = True
        ignored_keys = {*(self._keys_to_ignore_on_load_unexpected or ()), _EXPERT_KEY_PATTERN}
        self._keys_to_ignore_on_load_unexpected = ignored_keys

    # Transformers selects weight conversions and features by the name and module of the class.
    members = {"__init__": initialize_model, "__module__": model_class.__module__}
    loader: Any = type(model_class.__name__, (model_class,), members)
    model = loader.from_pretrained(checkpoint, dtype=dtype, local_files_only=True)
    model.__class__ = model_class
    return model


class WeightSource(Protocol):
    identity: str  # Equal in two processes only if they read the same files in the same way.

    def read_expert(self, layer: int, expert: int) -> ExpertWeights:
        """The result may share memory with the source."""


class ModelWeights:
    """The parameters that `remove_expert_weights` has taken from each layer."""

    def __init__(self, layers: list[ExpertWeights], dtypes: list[torch.dtype]) -> None:
        self.identity = uuid.uuid4().hex
        self._layers, self._dtypes = layers, dtypes
        synchronize_devices(each for weights in layers for each in weights.values())

    def read_expert(self, layer: int, expert: int) -> ExpertWeights:
        items = self._layers[layer].items()
        return {name: each.detach()[expert].to(self._dtypes[layer]) for name, each in items}


class _TensorFile:
    """A safetensors file. It is mapped, so a later write in place would change its tensors."""

    def __init__(self, path: Path) -> None:
        if not path.is_file():
            raise InvalidArgument(f"the checkpoint has no file {path}")
        self._path = path
        self._descriptor = os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor).atexit = False
        self._version = self._read_version()
        status = os.fstat(self._descriptor)
        self.identity = (status.st_ino, status.st_ctime_ns, *self._version)
        self._file: Any = safetensors.safe_open(path, "pt")
        self.keys: list[str] = self._file.keys()

    def read_tensor(self, key: str, index: Any, dtype: torch.dtype) -> torch.Tensor:
        self._check_version()
        tensor = self._file.get_slice(key)[index]
        if not tensor.is_floating_point() or tensor.element_size() == 1:
            raise InvalidArgument(f"{key} is quantized to {tensor.dtype}; convert it to bfloat16")
        tensor = tensor.to(dtype, copy=True)
        self._check_version()
        return tensor

    def _read_version(self) -> tuple[int, int]:
        status = os.fstat(self._descriptor)
        return status.st_size, status.st_mtime_ns

    def _check_version(self) -> None:
        if self._read_version() != self._version:
            raise Error(f"{self._path} has been modified since the model was loaded from it")


def _open_files(directory: Path, config: Any) -> list[_TensorFile]:
    """Selects the files as `from_pretrained` does."""
    path = directory / "model.safetensors"
    index_path = directory / "model.safetensors.index.json"
    if (name := getattr(config, "transformers_weights", None)) is not None:
        path = directory / name
    elif not path.is_file() and index_path.is_file():
        path = index_path
    if not path.name.endswith(".index.json"):
        return [_TensorFile(path)]
    names = set(json.loads(path.read_bytes())["weight_map"].values())
    return [_TensorFile(directory / name) for name in sorted(names)]


class CheckpointWeights:
    """A directory of safetensors files, with a tensor for each expert or one for all of a layer."""

    def __init__(
        self, directory: str | os.PathLike[str], model: Any, dtypes: list[torch.dtype]
    ) -> None:
        modules = find_experts_modules(model)
        self._directory = Path(directory)
        self._dtypes = dtypes
        self._shapes = [module.expert_shapes for module in modules.values()]
        base_prefix = f"{model.base_model_prefix}."
        self._prefixes = [name.removeprefix(base_prefix) for name in modules]
        transforms = get_model_conversion_mapping(model)
        renamings = [each for each in transforms if isinstance(each, WeightRenaming)]
        # By the name of the experts module and the rest of the key, after Transformers' renaming.
        self._tensors: dict[tuple[str, str], tuple[_TensorFile, str]] = {}
        files = _open_files(self._directory, model.config)
        self.identity = repr(([each.identity for each in files], self._prefixes, dtypes))
        for file in files:
            for key in file.keys:
                name = key
                for renaming in renamings:
                    name = renaming.rename_source_key(name)[0]
                match = re.fullmatch(r"(.*\.experts)\.(.*)", name.removeprefix(base_prefix))
                if match is None or match[1] not in self._prefixes:
                    continue
                if (match[1], match[2]) in self._tensors:
                    other_key = self._tensors[match[1], match[2]][1]
                    raise InvalidArgument(f"{directory} has {name} twice: {other_key} and {key}")
                self._tensors[match[1], match[2]] = (file, key)

    def read_expert(self, layer: int, expert: int) -> ExpertWeights:
        weights = {}
        for name, shape in self._shapes[layer].items():
            parts = self._read_parts(layer, expert, name)
            weights[name] = parts[0] if len(parts) == 1 else torch.cat(parts)
            if weights[name].shape != shape[1:]:
                raise InvalidArgument(
                    f"{name} of expert {expert} of {self._prefixes[layer]} has shape "
                    f"{list(weights[name].shape)} in {self._directory}; expected {list(shape[1:])}"
                )
        return weights

    def _read_parts(self, layer: int, expert: int, name: str) -> list[torch.Tensor]:
        prefix = self._prefixes[layer]
        if (prefix, name) in self._tensors:
            return [self._read_tensor(layer, name, expert)]
        for part_names in _PART_NAMES.get(name, []):
            keys = [f"{expert}.{part_name}.weight" for part_name in part_names]
            if all((prefix, key) in self._tensors for key in keys):
                return [self._read_tensor(layer, key, slice(None)) for key in keys]
        raise InvalidArgument(f"{self._directory} has no {name} for expert {expert} of {prefix}")

    def _read_tensor(self, layer: int, name: str, index: Any) -> torch.Tensor:
        file, key = self._tensors[self._prefixes[layer], name]
        return file.read_tensor(key, index, self._dtypes[layer])


def check_equal_experts(
    model: WeightSource, checkpoint: WeightSource, keys: list[ExpertKey]
) -> None:
    for key in keys:
        stored = checkpoint.read_expert(*key)
        for name, tensor in model.read_expert(*key).items():
            if not has_equal_bits(tensor.cpu(), stored[name]):
                raise InvalidArgument(
                    f"{name} of {format_key(key)} differs between model and checkpoint; omit "
                    "checkpoint, or save the model and pass that directory"
                )
