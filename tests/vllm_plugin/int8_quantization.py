"""A vLLM quantization method for the tests, since vLLM's own need AMX or a GPU.

Experts are INT8 with a scale for each row. They are converted for the BF16 kernel after loading.
"""

import torch
from vllm.model_executor.layers.fused_moe.routed_experts import RoutedExperts
from vllm.model_executor.layers.fused_moe.unquantized_fused_moe_method import (
    UnquantizedFusedMoEMethod,
)
from vllm.model_executor.layers.linear import LinearBase, UnquantizedLinearMethod
from vllm.model_executor.layers.quantization import register_quantization_config
from vllm.model_executor.layers.quantization.base_config import QuantizationConfig
from vllm.model_executor.utils import set_weight_attrs

WEIGHT_NAMES = ("w13_weight", "w2_weight")


class Int8Method(UnquantizedFusedMoEMethod):
    def create_weights(self, layer, params_dtype, weight_loader, **options):
        super().create_weights(
            layer, params_dtype=torch.int8, weight_loader=weight_loader, **options
        )
        for name in WEIGHT_NAMES:
            scale = torch.nn.Parameter(torch.empty(*getattr(layer, name).shape[:2], 1), False)
            set_weight_attrs(scale, {"weight_loader": weight_loader, "quant_method": "channel"})
            layer.register_parameter(f"{name}_scale", scale)

    def process_weights_after_loading(self, layer):
        for name in WEIGHT_NAMES:
            weight = getattr(layer, name)
            weight.data = weight.data * getattr(layer, f"{name}_scale")
        super().process_weights_after_loading(layer)


class Int8Config(QuantizationConfig):
    def get_name(self):
        return "test_int8"

    def get_supported_act_dtypes(self):
        return [torch.bfloat16]

    @classmethod
    def get_min_capability(cls):
        return 0

    @staticmethod
    def get_config_filenames():
        return []

    @classmethod
    def from_config(cls, config):
        return cls()

    def get_quant_method(self, layer, prefix):
        if isinstance(layer, RoutedExperts):
            return Int8Method(layer.moe_config)
        return UnquantizedLinearMethod() if isinstance(layer, LinearBase) else None


def register_plugin():
    register_quantization_config("test_int8")(Int8Config)
