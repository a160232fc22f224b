"""The model loader of `--load-format hulmesh`, and the engine options that it accepts."""

import dataclasses
from typing import Any

import torch
import vllm
from torch.utils.serialization import config as serialization_config
from vllm.model_executor.model_loader import DefaultModelLoader

from hulmesh.errors import InvalidArgument

# The plug-in relies on internal interfaces, which change between minor releases.
_VLLM_RELEASE = "0.36"
# Of the sections of vLLM's configuration that are absent by default, those that leave the experts'
# weights and passes as they are.
_SUPPORTED_SECTIONS = (
    "diffusion_config",
    "ec_events_config",
    "ec_transfer_config",
    "engram_config",
    "kv_events_config",
    "kv_transfer_config",
    "model_config",
    "quant_config",
    "reasoning_config",
    "watermark_config",
)


@dataclasses.dataclass(frozen=True)
class EngineOptions:
    """The keys of `--model-loader-extra-config`.

    With `new_cluster`, the first engine to know the model's sizes starts the cluster. It has
    further keyword arguments of `start_model_cluster`.
    """

    state_dir: str
    rank: int
    new_cluster: dict[str, int] | None = None


def check_engine_config(config: Any) -> None:
    """Rejects the options under which experts would be skipped, changed or held by every engine."""
    parallel = config.parallel_config
    problems = {
        f"--dtype {config.model_config.dtype}; pass --dtype bfloat16": (
            config.model_config.dtype != torch.bfloat16
        ),
        "compiled or captured passes; pass --enforce-eager": not config.model_config.enforce_eager,
        f"an engine of {parallel.world_size_across_dp} workers; start one engine for each": (
            parallel.world_size_across_dp > 1
        ),
        "--enable-sleep-mode": config.model_config.enable_sleep_mode,
        "--enable-dbo or --ubatch-size": parallel.use_ubatching,
        f"--safetensors-load-strategy {config.load_config.safetensors_load_strategy}": (
            config.load_config.safetensors_load_strategy not in (None, "lazy", "prefetch")
        ),
    }
    for field in dataclasses.fields(config):
        if field.default is None and field.name not in _SUPPORTED_SECTIONS:
            flag = "enable-lora" if field.name == "lora_config" else field.name.replace("_", "-")
            problems[f"--{flag}"] = getattr(config, field.name) is not None
    if messages := [message for message, is_present in problems.items() if is_present]:
        raise InvalidArgument(f"--load-format hulmesh does not support {', nor '.join(messages)}")


class ModelLoader(DefaultModelLoader):
    def __init__(self, load_config: Any) -> None:
        if not vllm.__version__.startswith(f"{_VLLM_RELEASE}."):
            raise InvalidArgument(
                f"--load-format hulmesh needs vLLM {_VLLM_RELEASE}; found {vllm.__version__}"
            )
        values = load_config.model_loader_extra_config
        try:
            self._options = EngineOptions(**values)
        except TypeError:
            raise InvalidArgument(
                f"--model-loader-extra-config is {values}; expected the keys state_dir and rank"
            ) from None
        super().__init__(
            dataclasses.replace(load_config, load_format="auto", model_loader_extra_config={})
        )

    def load_model(self, vllm_config: Any, model_config: Any, prefix: str = "") -> Any:
        # Every vLLM process imports this module, also one of another release.
        from hulmesh.vllm._engine import Engine
        from hulmesh.vllm._layers import replace_layers
        from hulmesh.vllm._worker_calls import find_worker

        check_engine_config(vllm_config)
        engine = Engine(vllm_config, self._options)
        # By default, only safetensors are mapped.
        with replace_layers(), serialization_config.patch("load.mmap", True):
            model = super().load_model(vllm_config, model_config, prefix)
        engine.attach_model(model, find_worker())
        model.hulmesh_engine = engine
        return model
