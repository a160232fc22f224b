"""The replacement of vLLM's expert layer, and the kernels of the experts that an engine holds."""

import array
import contextlib
import copy
from collections.abc import Callable, Iterator
from typing import Any

import torch
from vllm.model_executor.custom_op import op_registry_oot
from vllm.model_executor.layers.fused_moe.expert_map_manager import ExpertMapManager
from vllm.model_executor.layers.fused_moe.fused_moe_method_base import FusedMoEMethodBase
from vllm.model_executor.layers.fused_moe.routed_experts import RoutedExperts
from vllm.model_executor.models.transformers.moe import TransformersRoutedExperts

from hulmesh._model_identity import ExpertWeights
from hulmesh.errors import InvalidArgument
from hulmesh.vllm._mapped_tensors import count_unmapped_bytes
from hulmesh.vllm._worker_calls import reject_call

# A model's loader may convert small tensors, such as scales, which then stay in memory.
_MAX_UNMAPPED_FRACTION = 0.25

# The attributes of a layer that determine an expert's function, beside its weights.
_FUNCTION_ATTRIBUTES = (
    "activation",
    "swiglu_limit",
    "swiglu_alpha",
    "swiglu_beta",
    "activation_situ_beta",
    "activation_situ_linear_beta",
    "qat_activation_key",
)
_MODULE_DICTIONARY_NAMES = {
    name for name, value in vars(torch.nn.Module()).items() if isinstance(value, dict)
}
# These concern the checkpoint's names, several workers, or no pass at all.
_UNCHECKED_ATTRIBUTES = {
    "_initial_attributes",
    "_is_mixtral_format",
    "moe_config.skip_final_all_reduce",
    "training",
}


class _ExchangeMethod(FusedMoEMethodBase):
    """Tells vLLM that the layer has no kernel, so that vLLM routes and runs the shared experts."""

    def create_weights(self, *arguments: Any, **options: Any) -> None:
        raise AssertionError("the quantization method has created the parameters")

    def get_fused_moe_quant_config(self, layer: Any) -> None:
        return None


class _KernelLayer(RoutedExperts):
    """vLLM's own layer. It replaces layers by the name of their class."""


class LocalExperts:
    """Some experts of one layer, in the format of the kernel that vLLM has selected. Immutable."""

    def __init__(self, kernel_layer: _KernelLayer, experts: list[int]) -> None:
        self.indexes = {expert: index for index, expert in enumerate(experts)}
        self._kernel_layer = kernel_layer

    def __del__(self) -> None:
        # Each parameter refers to its layer through `weight_loader`. The garbage collector would
        # break that cycle late, or never if vLLM has frozen it.
        self._kernel_layer.__dict__.clear()

    def run_experts(self, experts: list[int], row_counts: list[int], rows: Any) -> Any:
        """Returns unweighted outputs: each row is a token with one expert of weight 1."""
        layer = self._kernel_layer
        # Each call of PyTorch costs tens of microseconds, since the weights evict its code.
        pairs = zip(experts, row_counts, strict=True)
        values = [self.indexes[each] for each, count in pairs for _ in range(count)]
        indexes = torch.frombuffer(array.array("i", values), dtype=torch.int32).view(-1, 1)
        indexes = indexes.to(rows.device, layer.quant_method.topk_indices_dtype)
        weights = torch.ones_like(indexes, dtype=torch.float32)
        # vLLM sizes the kernels' workspace for one batch, and other engines can send more.
        size = layer.moe_config.max_num_tokens
        if len(values) <= size:
            return layer.forward_modular(rows, weights, indexes).clone()
        batches = zip(rows.split(size), weights.split(size), indexes.split(size), strict=True)
        return torch.cat([layer.forward_modular(*batch) for batch in batches])


class RemoteExperts(RoutedExperts):
    """A layer whose parameters have no experts, and whose passes call `exchange_tokens`.

    It keeps the tensors that vLLM loads into it, which are views of the mapped checkpoint. So any
    expert can be loaded later, with the model's own naming rules and quantization method.
    """

    quant_method: Any
    exchange_tokens: Callable[[Any, Any, Any], Any]  # Takes x, topk_idx and topk_weights.

    def __init__(
        self, layer_name: str, params_dtype: Any, moe_config: Any, quant_config: Any, **options: Any
    ) -> None:
        moe_config.require_decomposed_backend = True  # Excludes the kernels that also route.
        original_config = copy.copy(moe_config)
        moe_config.num_local_experts = 0
        super().__init__(layer_name, params_dtype, moe_config, quant_config, **options)
        self._check_support()
        self._original_config = original_config
        self._options = options | {"e_score_correction_bias": None, "hash_indices_table": None}
        self.function_description = [type(self.quant_method).__name__]
        self.function_description += [str(getattr(moe_config, n)) for n in _FUNCTION_ATTRIBUTES]
        del self.quant_method  # It may be a submodule, which only a module could replace.
        self.quant_method = _ExchangeMethod(moe_config)
        self.checkpoint_weights: list[ExpertWeights] = [{} for _ in range(self.global_num_experts)]
        # By the keys of `checkpoint_weights`: the parameter's name, `weight_name` and `shard_id`.
        self._loader_arguments: dict[str, tuple[str, str, str]] = {}
        self._initial_attributes = self._list_attributes()

    def _list_attributes(self) -> dict[str, Any]:
        """Includes the parameters, buffers, submodules and hooks, and the configuration."""
        attributes = {f"moe_config.{name}": each for name, each in vars(self.moe_config).items()}
        for name, value in vars(self).items():
            if name in _MODULE_DICTIONARY_NAMES:
                attributes |= {f"{name}.{key}": each for key, each in value.items()}
            else:
                attributes[name] = value
        return attributes

    def _check_support(self) -> None:
        names = [name for name, _ in self.named_parameters(recurse=False)]
        problems = {
            "weights the experts' inputs": self.apply_router_weight_on_input,
            "has fused shared experts": self.expert_map_manager.num_fused_shared_experts > 0,
            "is quantized while it loads; use a quantized checkpoint": (
                getattr(self.quant_method, "uses_meta_device", False)
            ),
            # vLLM merges the scales of a layer, so outputs would depend on the placement.
            "has static activation scales": any("input_" in name for name in names),
            "has only a kernel that also routes": self.quant_method.is_monolithic,
        }
        for message, is_present in problems.items():
            if is_present:
                raise InvalidArgument(f"Hulmesh cannot serve {self.layer_name}, which {message}")

    def weight_loader(
        self,
        param: Any,
        loaded_weight: Any,
        weight_name: str,
        shard_id: str,
        expert_id: int,
        return_success: bool = False,
    ) -> bool | None:
        if hasattr(self, "exchange_tokens"):
            reject_call("weight_loader")
        (name,) = (name for name, each in self._parameters.items() if each is param)
        key = f"{name}.{shard_id}"
        self.checkpoint_weights[expert_id][key] = loaded_weight
        self._loader_arguments[key] = (name, weight_name, shard_id)
        return True if return_success else None

    weight_loader.supports_moe_loading = True  # type: ignore[attr-defined]

    def _save_to_state_dict(self, *arguments: Any) -> None:
        if hasattr(self, "exchange_tokens"):
            reject_call("state_dict")
        super()._save_to_state_dict(*arguments)

    def check_attributes(self) -> None:
        """A kernel layer is vLLM's own class with this layer's arguments and `weight_loader` calls.
        So it computes what this layer would, unless the model has changed anything else."""
        initial, current = self._initial_attributes, self._list_attributes()
        changed_names = initial.keys() ^ current.keys()
        changed_names |= {name for name in current if initial.get(name) is not current[name]}
        if changed_names := changed_names - _UNCHECKED_ATTRIBUTES:
            raise InvalidArgument(
                f"Hulmesh cannot serve {self.layer_name}, whose {sorted(changed_names)} the model "
                "changes after its construction"
            )

    def check_weights(self) -> None:
        """Also rejects a model whose loader writes parameters without `weight_loader`."""
        for expert, weights in enumerate(self.checkpoint_weights):
            if not weights or weights.keys() != self._loader_arguments.keys():
                raise InvalidArgument(
                    f"vLLM has loaded the tensors {sorted(weights)} for expert {expert} of "
                    f"{self.layer_name}, and {sorted(self._loader_arguments)} for all experts"
                )
        tensors = [each for weights in self.checkpoint_weights for each in weights.values()]
        byte_count = count_unmapped_bytes(tensors)
        if byte_count > _MAX_UNMAPPED_FRACTION * sum(each.nbytes for each in tensors):
            raise InvalidArgument(
                f"vLLM has copied {byte_count} bytes of the experts of {self.layer_name} from the "
                "checkpoint, which every engine would keep; use safetensors in the model's layout"
            )

    def create_local_experts(self, weights: dict[int, ExpertWeights]) -> LocalExperts:
        """`weights` has copies of some `checkpoint_weights`, by expert."""
        config = copy.copy(self._original_config)
        config.num_experts = config.num_local_experts = config.num_logical_experts = len(weights)
        config.experts_per_token = 1
        manager = ExpertMapManager(
            max_num_batched_tokens=config.max_num_tokens,
            top_k=1,
            global_num_experts=len(weights),
            num_redundant_experts=0,
            num_expert_group=None,
            moe_parallel_config=config.moe_parallel_config,
            placement_strategy="linear",
            enable_eplb=False,
        )
        options = self._options | {"expert_map_manager": manager}
        with torch.device(config.device):
            layer = _KernelLayer(
                self.layer_name, self.params_dtype, config, self.quant_config, **options
            )
        for index, tensors in enumerate(weights.values()):
            for key, tensor in tensors.items():
                name, weight_name, shard_id = self._loader_arguments[key]
                parameter = getattr(layer, name)
                parameter.weight_loader(parameter, tensor, weight_name, shard_id, index)
        layer.quant_method.process_weights_after_loading(layer)
        layer._ensure_moe_quant_config_init()
        return LocalExperts(layer, list(weights))

    def forward_modular(self, x: Any, topk_weights: Any, topk_ids: Any, **shared: Any) -> Any:
        return self.exchange_tokens(x, topk_ids, topk_weights)


class _RemoteTransformersExperts(RemoteExperts, TransformersRoutedExperts):
    """For vLLM's Transformers back end, whose layer differs only in the names that it loads."""


@contextlib.contextmanager
def replace_layers() -> Iterator[None]:
    """The models that vLLM creates in the block have RemoteExperts."""
    with contextlib.ExitStack() as cleanup:
        for original, replacement in (
            (RoutedExperts, RemoteExperts),
            (TransformersRoutedExperts, _RemoteTransformersExperts),
        ):
            original.register_oot(replacement)
            cleanup.callback(op_registry_oot.pop, original.__name__)
        yield
