"""Reads the weights of single experts from a safetensors checkpoint or a loaded model."""

import hashlib
import json
import os
import re
from pathlib import Path
from typing import Any, Protocol, TypeAlias

import safetensors
import torch
import transformers

from hulmesh.errors import InvalidArgument

# By the names of the experts module's parameters, without their first axis.
ExpertWeights: TypeAlias = dict[str, torch.Tensor]

_PARAMETER_NAMES = ("gate_up_proj", "up_proj", "down_proj")
# The tensors that make up a parameter in checkpoints that store each expert by itself.
_PART_NAMES: dict[str, list[tuple[str, ...]]] = {
    "gate_up_proj": [("gate_proj", "up_proj"), ("w1", "w3")],
    "up_proj": [("up_proj",)],
    "down_proj": [("down_proj",), ("w2",)],
}
_EXPERT_KEY_PATTERN = r"\.experts\."


def find_experts_modules(model: torch.nn.Module) -> dict[str, Any]:
    """Returns the modules that use Transformers' registry of expert implementations, by name."""
    return {
        name: module
        for name, module in model.named_modules()
        if hasattr(module, "has_gate") and hasattr(module, "_apply_gate")
    }


def remove_expert_weights(module: Any) -> dict[str, torch.Tensor]:
    """Deletes the parameters of `module`, records their shapes in it, and returns them."""
    parameters = dict(module.named_parameters(recurse=False))
    if unknown_names := [each for each in parameters if not each.startswith(_PARAMETER_NAMES)]:
        raise InvalidArgument(f"{type(module).__name__} has unsupported parameters {unknown_names}")
    module.expert_shapes = {name: parameter.shape for name, parameter in parameters.items()}
    for name in parameters:
        delattr(module, name)
    return parameters


def load_model_without_experts(checkpoint: str | os.PathLike[str]) -> Any:
    """Returns the BF16 causal language model of a directory. Reads no routed expert."""
    config = transformers.AutoConfig.from_pretrained(checkpoint, local_files_only=True)
    if getattr(config, "quantization_config", None) is not None:
        raise InvalidArgument(f"checkpoint={checkpoint} is quantized; convert it to bfloat16")
    model_class = transformers.MODEL_FOR_CAUSAL_LM_MAPPING[type(config)]

    def initialize_model(self: Any, *arguments: Any, **options: Any) -> None:
        model_class.__init__(self, *arguments, **options)
        for module in find_experts_modules(self).values():
            remove_expert_weights(module)
            module._is_hf_initialized = True
        ignored_keys = {*(self._keys_to_ignore_on_load_unexpected or ()), _EXPERT_KEY_PATTERN}
        self._keys_to_ignore_on_load_unexpected = ignored_keys

    # Transformers selects weight conversions and features by the name and module of the class.
    members = {"__init__": initialize_model, "__module__": model_class.__module__}
    loader: Any = type(model_class.__name__, (model_class,), members)
    model = loader.from_pretrained(checkpoint, dtype=torch.bfloat16, local_files_only=True)
    model.__class__ = model_class
    return model


class WeightSource(Protocol):
    def read_expert(self, layer: int, expert: int) -> ExpertWeights: ...

    def read_sample(self, layer: int, expert: int) -> torch.Tensor:
        """Returns the first row of the expert's down projection."""


class ModelWeights:
    """The parameters that `remove_expert_weights` has taken from each layer."""

    def __init__(self, layers: list[dict[str, torch.Tensor]]) -> None:
        self._layers = layers

    def read_expert(self, layer: int, expert: int) -> ExpertWeights:
        return {name: each.detach()[expert].clone() for name, each in self._layers[layer].items()}

    def read_sample(self, layer: int, expert: int) -> torch.Tensor:
        return self._layers[layer]["down_proj"].detach()[expert, 0]


class CheckpointWeights:
    """A directory of safetensors files, with a tensor for each expert or one for all of a layer."""

    def __init__(
        self, directory: str | os.PathLike[str], modules: dict[str, Any], dtype: torch.dtype
    ) -> None:
        self._directory = Path(directory)
        self._dtype = dtype
        self._shapes = [module.expert_shapes for module in modules.values()]
        paths = [self._directory / "model.safetensors"]
        if (index_path := self._directory / "model.safetensors.index.json").exists():
            names = set(json.loads(index_path.read_bytes())["weight_map"].values())
            paths = [self._directory / name for name in names]
        if missing_paths := [path for path in paths if not path.exists()]:
            raise InvalidArgument(f"the checkpoint has no file {missing_paths[0]}")
        files: list[Any] = [safetensors.safe_open(path, "pt") for path in paths]
        # By the name of the decoder layer, since checkpoints name its MoE block in several ways.
        self._tensors: dict[tuple[str, str], Any] = {}
        for file in files:
            keys: list[str] = file.keys()
            for key in keys:
                if match := re.fullmatch(rf"(.*)\.\w+{_EXPERT_KEY_PATTERN}(.*)", key):
                    self._tensors[match[1].removeprefix("model."), match[2]] = (file, key)
        self._prefixes = [name.rsplit(".", 2)[0].removeprefix("model.") for name in modules]

    def read_expert(self, layer: int, expert: int) -> ExpertWeights:
        weights = {}
        for name, shape in self._shapes[layer].items():
            weights[name] = torch.cat(self._read_parts(layer, expert, name, slice(None)))
            if weights[name].shape != shape[1:]:
                raise InvalidArgument(
                    f"{name} of expert {expert} of {self._prefixes[layer]} has shape "
                    f"{list(weights[name].shape)} in {self._directory}; expected {list(shape[1:])}"
                )
        return weights

    def read_sample(self, layer: int, expert: int) -> torch.Tensor:
        return self._read_parts(layer, expert, "down_proj", slice(1))[0][0]

    def _read_parts(self, layer: int, expert: int, name: str, rows: slice) -> list[torch.Tensor]:
        prefix = self._prefixes[layer]
        if (prefix, name) in self._tensors:
            return [self._read_tensor(prefix, name, (expert, rows))]
        for part_names in _PART_NAMES.get(name, []):
            keys = [f"{expert}.{part_name}.weight" for part_name in part_names]
            if all((prefix, key) in self._tensors for key in keys):
                return [self._read_tensor(prefix, key, rows) for key in keys]
        raise InvalidArgument(f"{self._directory} has no {name} for expert {expert} of {prefix}")

    def _read_tensor(self, prefix: str, name: str, index: Any) -> torch.Tensor:
        file, key = self._tensors[prefix, name]
        tensor = file.get_slice(key)[index]
        if not tensor.is_floating_point() or tensor.element_size() == 1:
            raise InvalidArgument(f"{key} is quantized to {tensor.dtype}; convert it to bfloat16")
        return tensor.to(self._dtype)


def compute_model_id(model_type: str, source: WeightSource, shape: tuple[int, int]) -> str:
    """Hashes one row of each expert. `shape` has the counts of layers and experts."""
    digest = hashlib.sha256()
    for layer in range(shape[0]):
        for expert in range(shape[1]):
            digest.update(source.read_sample(layer, expert).float().cpu().numpy().tobytes())
    return f"{model_type}-{digest.hexdigest()[:16]}"
