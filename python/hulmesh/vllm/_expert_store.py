"""The experts that one engine serves."""

import operator
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import torch
from vllm.config import set_current_vllm_config
from vllm.forward_context import override_forward_context
from vllm.utils.torch_utils import set_default_torch_dtype

from hulmesh._model_identity import (
    HASHING_THREAD_COUNT,
    ExpertWeights,
    compute_digest,
    derive_model_id,
    verify_digest,
)
from hulmesh.vllm._layers import LocalExperts, RemoteExperts
from hulmesh.vllm._mapped_tensors import copy_mapped_tensor


class ExpertStore:
    """Has a worker's functions, which hold `kernel_lock` while they call vLLM.

    `experts` arguments have one list for each row of the placement.
    """

    def __init__(
        self, config: Any, layers: list[RemoteExperts], kernel_lock: "threading.RLock"
    ) -> None:
        self._config = config
        self._layers = layers
        self._kernel_lock = kernel_lock
        self._assigned: list[set[int]] = [set() for _ in layers]
        self._loaded: list[LocalExperts | None] = [None] * len(layers)
        weights = {
            (index, expert): tensors
            for index, layer in enumerate(layers)
            for expert, tensors in enumerate(layer.checkpoint_weights)
        }
        with ThreadPoolExecutor(HASHING_THREAD_COUNT) as pool:
            digests = pool.map(compute_digest, weights.values())
            self._digests = dict(zip(weights, digests, strict=True))
        model = config.model_config.hf_config
        functions = [layer.function_description for layer in layers]
        description = repr([functions, getattr(model, "quantization_config", None)])
        self.model_id = derive_model_id(model.model_type, self._digests, description)

    def preload_experts(self, experts: list[list[int]]) -> None:
        """The next load or drop removes those of `experts` that are not assigned."""
        for layer, each in enumerate(self._expand_rows(experts)):
            self._replace_layer(layer, each)

    def load_experts(self, rank: int, experts: list[list[int]]) -> None:
        assigned = list(map(operator.or_, self._assigned, self._expand_rows(experts)))
        for layer, each in enumerate(assigned):
            self._replace_layer(layer, each)
        self._assigned = assigned

    def drop_experts(self, rank: int, experts: list[list[int]]) -> None:
        self._assigned = list(map(operator.sub, self._assigned, self._expand_rows(experts)))
        for layer, each in enumerate(self._assigned):
            self._replace_layer(layer, each)

    def run_experts(self, layer: int, experts: list[int], row_counts: list[int], rows: Any) -> Any:
        # The context, which masks padding rows, describes the engine's own batch.
        with self._kernel_lock, torch.inference_mode(), override_forward_context(None):
            local_experts = self._loaded[layer]
            assert local_experts is not None
            return local_experts.run_experts(experts, row_counts, rows)

    def warm_up_kernel(self, layer: int, rows: Any) -> None:
        """Lets vLLM's profile see the memory that a batch of `rows` needs."""
        if (local_experts := self._loaded[layer]) is not None:
            self.run_experts(layer, [min(local_experts.indexes)], [len(rows)], rows)

    def _expand_rows(self, experts: list[list[int]]) -> list[set[int]]:
        return [set(experts[layer % len(experts)]) for layer in range(len(self._layers))]

    def _replace_layer(self, layer: int, experts: set[int]) -> None:
        """Kernels convert a layer's experts together, so a change reads them all again."""
        current = self._loaded[layer]
        if experts == (set() if current is None else current.indexes.keys()):
            return
        weights = {expert: self._read_expert(layer, expert) for expert in sorted(experts)}
        with (
            self._kernel_lock,
            set_current_vllm_config(self._config),
            set_default_torch_dtype(torch.bfloat16),
        ):
            module = self._layers[layer]
            self._loaded[layer] = module.create_local_experts(weights) if weights else None

    def _read_expert(self, layer: int, expert: int) -> ExpertWeights:
        """The checkpoint is mapped, so a write to its files changes the tensors."""
        tensors = self._layers[layer].checkpoint_weights[expert]
        copies = {name: copy_mapped_tensor(tensor) for name, tensor in tensors.items()}
        verify_digest((layer, expert), copies, self._digests[layer, expert])
        return copies
